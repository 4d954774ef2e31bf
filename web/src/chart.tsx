// A few lines over time. The legend shows the latest values, or those under the pointer.

import { useState } from "preact/hooks";
import type { Sample } from "./api.js";
import { clock } from "./words.js";

interface Props {
  title: string;
  samples: Sample[];
  series: { name: string; of(sample: Sample): number | null }[];
  /** Moments to draw a line at. */
  marks?: { time: string; text: string }[];
  show(value: number): string;
  /** For the lines of the grid. */
  label?(value: number): string;
  /** So that a spike does not flatten all the rest. */
  logarithmic?: boolean;
}

/** It widens as there is more to show. */
const SPANS_S = [60, 120, 300];

/** The values of the grid's lines, from the bottom up. */
function ticksFor(values: number[], logarithmic: boolean): number[] {
  const most = Math.max(...values, logarithmic ? 100 : 2);
  if (logarithmic) return Array.from({ length: Math.ceil(Math.log10(most)) + 1 }, (_, power) => 10 ** power);
  const unit = 10 ** Math.floor(Math.log10(most / 2));
  const step = unit * ([1, 2, 3, 4, 5].find((multiple) => 2 * multiple * unit >= most) ?? 10);
  return [0, step, 2 * step];
}

export function Chart({ title, samples, series, marks = [], show, label = show, logarithmic = false }: Props) {
  const [pointer, setPointer] = useState<number | null>(null);
  const ageOf = (sample: { time: string }) => (Date.parse(samples.at(-1)?.time ?? "") - Date.parse(sample.time)) / 1000;
  const span = SPANS_S.find((span) => !samples[0] || ageOf(samples[0]) <= span) ?? Math.max(...SPANS_S);
  const visible = samples.filter((sample) => ageOf(sample) <= span);
  const values = series.flatMap(({ of }) => visible.map((sample) => of(sample) ?? 0));
  const ticks = ticksFor(values, logarithmic);

  // Both in percent.
  const scale = logarithmic ? (value: number) => Math.log10(Math.max(value, 1)) : (value: number) => value;
  const x = (sample: { time: string }) => 100 - (100 * ageOf(sample)) / span;
  const y = (value: number) => 100 - (100 * scale(value)) / scale(Math.max(...ticks));
  const line = (of: Props["series"][number]["of"]) =>
    visible.map((sample, index) => {
      const [value, before] = [of(sample), visible[index - 1]];
      const follows = before && of(before) !== null;
      return value === null ? "" : `${follows ? "L" : "M"}${x(sample).toFixed(2)} ${y(value).toFixed(2)}h0`;
    });

  const pointed = pointer === null ? undefined : visible.find((sample) => x(sample) >= pointer - 50 / span);
  const shown = pointed ?? visible.at(-1);
  const point = (event: PointerEvent) => {
    const { left, width } = (event.currentTarget as Element).getBoundingClientRect();
    setPointer((100 * (event.clientX - left)) / width);
  };
  return (
    <section class="panel chart" aria-label={title}>
      <h2>{title}</h2>
      <dl>
        {series.map(({ name, of }, index) => {
          const value = shown ? of(shown) : null;
          return (
            <div key={name} class={`series-${index}`}>
              <dt>{name}</dt>
              <dd>{value === null ? "–" : show(value)}</dd>
            </div>
          );
        })}
      </dl>
      <div class="plot" onPointerMove={point} onPointerLeave={() => setPointer(null)}>
        {ticks.map((tick) => (
          <div key={tick} class="tick" style={{ top: `${y(tick)}%` }}>
            <span>{label(tick)}</span>
          </div>
        ))}
        <svg viewBox="0 0 100 100" preserveAspectRatio="none" role="img" aria-label={`${title}, over time`}>
          {series
            .map(({ name, of }, index) => <path key={name} class={`series-${index}`} d={line(of).join("")} />)
            .reverse()}
          {marks
            .filter((mark) => x(mark) >= 0)
            .map((mark) => (
              <path key={mark.time + mark.text} class="mark" d={`M${Math.min(x(mark), 100)} 0v100`}>
                <title>{mark.text}</title>
              </path>
            ))}
          {pointed && <path class="pointer" d={`M${x(pointed)} 0v100`} />}
        </svg>
      </div>
      <p class="axis">
        <span>{span / 60} min ago</span>
        <span>{pointed ? clock(pointed.time) : "now"}</span>
      </p>
    </section>
  );
}
