// Which gateway a gate asks, and when it turns to the next. docs/gates.md has the policy.

import { Unknown } from "./errors.js";

/** That, a far spare and a change of leader fit in 500 ms. */
const LEAST_DELAY_MS = 150;
/** A hedge that is due looks so often for a gateway that owes no answer. */
const LOOK_EVERY_MS = 10;
/** A gateway closes an idle connection after 120 s. */
const NEWS_AFTER_MS = 45_000;
/** At random, so that a gateway which is back is not met by all its gates at once. */
const untilNextLook = () => 5_000 + Math.random() * 10_000;

/** Tries at one gateway, until it succeeds or `isOver()`. It calls `failed` after each failure, and says if no gateway should be asked again. */
export type Lane<T> = (nth: number, failed: (isLast: boolean) => void, isOver: () => boolean) => Promise<T>;

export class Spares {
  /** For each gateway, whether the latest news of it is good. */
  readonly #isWell: boolean[];
  /** For each gateway, how many fares it has yet to answer. */
  readonly #owed: number[];
  /** Of silence, before the next gateway is asked as well. It is twice the longest that has been borne lately. */
  #delayMs = LEAST_DELAY_MS;

  constructor(count: number) {
    this.#isWell = Array(count).fill(true);
    this.#owed = Array(count).fill(0);
  }

  /** Those that are well come first. */
  get inTurn(): number[] {
    return [...this.#isWell.keys()].sort((a, b) => Number(this.#isWell[b]) - Number(this.#isWell[a]));
  }

  #ease(): void {
    this.#delayMs = Math.max(LEAST_DELAY_MS, (this.#delayMs * 15) / 16);
  }

  #hasBorne(silenceMs: number): void {
    this.#delayMs = Math.max(this.#delayMs, 2 * Math.min(this.#delayMs, silenceMs));
  }

  /**
   * Returns the first success. A lane that loses goes on to the end of its request, so that its connection stays open. Until
   * then its gateway gets no hedge, which would have to dial. No further gateway is asked after the `deadline`.
   */
  race<T>(lane: Lane<T>, deadline = Number.POSITIVE_INFINITY): Promise<T> {
    const [waiting, failures] = [this.inTurn, [] as Unknown[]];
    let [running, isOver, timer] = [0, false, undefined as ReturnType<typeof setTimeout> | undefined];
    const mayGoOn = () => !isOver && waiting.length > 0 && performance.now() < deadline;
    this.#ease();
    return new Promise((succeed, fail) => {
      const hedge = () => {
        if (!mayGoOn()) return;
        const place = waiting.findIndex((it) => this.#owed[it] === 0);
        if (place >= 0) start(place);
        else timer = setTimeout(hedge, LOOK_EVERY_MS);
      };
      const start = (place: number) => {
        const nth = waiting.splice(place, 1)[0] as number;
        let silentSince = waiting.length > 0 ? performance.now() : undefined;
        const endSilence = () => {
          if (silentSince !== undefined) this.#hasBorne(performance.now() - silentSince);
          silentSince = undefined;
          clearTimeout(timer);
        };
        const late = () => {
          endSilence();
          if (!mayGoOn()) return;
          this.#isWell[nth] = false;
          hedge();
        };
        const failed = (isLast: boolean) => {
          endSilence();
          this.#isWell[nth] = false;
          isOver ||= isLast;
          if (mayGoOn()) start(0);
        };
        const won = (result: T) => {
          // What comes after the end is no news: a gateway that wakes answers an old fare of each of its gates.
          if (!isOver) this.#isWell[nth] = true;
          isOver = true;
          endSilence();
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
        (this.#owed[nth] as number)++;
        if (waiting.length > 0) timer = setTimeout(late, this.#delayMs);
        lane(nth, failed, () => isOver)
          .finally(() => (this.#owed[nth] as number)--)
          .then(won, lost);
      };
      start(0);
    });
  }

  /** Runs `errand` with each gateway now and every minute, or sooner if it is not well, until the result is called. */
  keepWarm(errand: (nth: number) => Promise<unknown>): () => void {
    let isStopped = false;
    const look = async (nth: number, dueInMs: number) => {
      if (isStopped) return;
      const isDue = dueInMs <= 0 || !this.#isWell[nth];
      if (isDue) {
        this.#ease();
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
