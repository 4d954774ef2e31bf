// Which gateway a gate asks, and when it turns to the next. docs/gates.md has the policy.

import { Unknown } from "./errors.js";

/** Of silence, before the next gateway is asked as well. That, a far spare and a change of leader fit in 500 ms. */
const SPARE_AFTER_MS = 150;
/** A gateway closes an idle connection after 120 s. */
const NEWS_AFTER_MS = 45_000;
/** At random, so that a gateway which is back is not met by all its gates at once. */
const untilNextLook = () => 5_000 + Math.random() * 10_000;

/** Tries at one gateway, until it succeeds or `isOver()`. It calls `failed` after each failure, and says if no gateway should be asked again. */
export type Lane<T> = (nth: number, failed: (isLast: boolean) => void, isOver: () => boolean) => Promise<T>;

export class Spares {
  /** For each gateway, whether the latest news of it is good. */
  readonly #isWell: boolean[];

  constructor(count: number) {
    this.#isWell = Array(count).fill(true);
  }

  /** Those that are well come first. */
  get inTurn(): number[] {
    return [...this.#isWell.keys()].sort((a, b) => Number(this.#isWell[b]) - Number(this.#isWell[a]));
  }

  /** Returns the first success. A lane that loses goes on to the end of its request, so that its connection stays open. */
  race<T>(lane: Lane<T>): Promise<T> {
    const [waiting, failures] = [this.inTurn, [] as Unknown[]];
    let [running, isOver, timer] = [0, false, undefined as ReturnType<typeof setTimeout> | undefined];
    return new Promise((succeed, fail) => {
      const startNext = () => {
        clearTimeout(timer);
        const nth = isOver ? undefined : waiting.shift();
        if (nth === undefined) return;
        const failed = (isLast: boolean) => {
          this.#isWell[nth] = false;
          isOver ||= isLast;
          startNext();
        };
        const won = (result: T) => {
          // What comes after the end is no news: a gateway that wakes answers an old fare of each of its gates.
          if (!isOver) this.#isWell[nth] = true;
          isOver = true;
          clearTimeout(timer);
          succeed(result);
        };
        const lost = (error: unknown) => {
          if (error instanceof Unknown) failures.push(error);
          else {
            isOver = true;
            fail(error);
          }
          if (--running === 0) fail(failures.find((it) => it.reason === "unauthorized") ?? failures[0]);
        };
        running++;
        if (waiting.length > 0) timer = setTimeout(failed, SPARE_AFTER_MS, false);
        lane(nth, failed, () => isOver).then(won, lost);
      };
      startNext();
    });
  }

  /** Runs `errand` with each gateway now and every minute, or sooner if it is not well, until the result is called. */
  keepWarm(errand: (nth: number) => Promise<unknown>): () => void {
    let isStopped = false;
    const look = async (nth: number, dueInMs: number) => {
      if (isStopped) return;
      const isDue = dueInMs <= 0 || !this.#isWell[nth];
      if (isDue) {
        this.#isWell[nth] = await errand(nth).then(
          () => true,
          () => false,
        );
      }
      lookIn(untilNextLook(), nth, isDue ? NEWS_AFTER_MS : dueInMs);
    };
    // It keeps no program from ending.
    const lookIn = (ms: number, nth: number, dueInMs: number): void =>
      Object(setTimeout(look, ms, nth, dueInMs - ms)).unref?.();
    for (const nth of this.#isWell.keys()) lookIn(0, nth, 0);
    return () => {
      isStopped = true;
    };
  }
}
