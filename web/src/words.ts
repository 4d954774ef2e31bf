// Numbers, times and names, as people read them.

const GROUPED = new Intl.NumberFormat("en");

/** Text goes through `BigInt`, since amounts and heights may not fit a double. */
export const grouped = (number: number | bigint | string) =>
  GROUPED.format(typeof number === "string" ? BigInt(number) : number);

export const counted = (count: number, noun: string) => `${grouped(count)} ${noun}${count === 1 ? "" : "s"}`;

export const millis = (ms: number) => `${ms < 10 ? ms.toFixed(1) : grouped(Math.round(ms))} ms`;

export const clock = (time: string | number) => new Date(time).toLocaleTimeString("en-GB");

export const dated = (micros: bigint) =>
  new Date(Number(micros / 1000n)).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });

export const provenBy = ({ shard, time }: { shard: number; time: bigint }) =>
  `proven by shard ${shard} at ${clock(Number(time / 1000n))}`;

export const shortened = (text: string, keep = 12) => `${text.slice(0, keep)}…`;

export const titleOf = (shard: string) => (shard === "gov" ? "Governance" : `Shard ${shard}`);

export const sentence = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);
