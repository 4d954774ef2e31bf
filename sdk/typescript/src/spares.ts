// Which gateway a gate asks first, and when it asks the next as well. docs/gates.md has the policy. It is hedge.rs in Rust,
// and both run the `hedges` of cases.json.

import { Unknown } from "./errors.js";

/** No rider notices a shorter wait. */
const LEAST_DELAY_MS = 50;
/** Most fares that wait for a new leader are through by then. Their hedges would swamp the gateways that a lost site leaves. */
const CHANGE_OF_LEADER_MS = 150;
const WAITS_KEPT = 8;
/** It counts as a gateway's first two waits. */
const GUESSED_WAIT_MS = 75;
/** Waits that are older say little, so the delay is then at most the second. That and a far spare fit in 500 ms. */
const [STALE_AFTER_MS, STALE_DELAY_MS] = [15_000, 300];
/** A gateway that answers so soon after the winner has lost by chance: both were waiting for the shard. */
const TIE_MS = 30;
/** One stall of a fifth of a second comes to that. */
const LEAST_STALLED_PERCENT = 5;
/** A gate's only address may be a proxy's, which would give a hedge to another gateway. That takes a handshake, so it is late. */
const SAME_ADDRESS_AFTER_MS = 250;
/** A hedge that is due looks so often for a gateway that owes no answer. */
const LOOK_EVERY_MS = 10;
/** A gateway closes an idle connection after 120 s. */
const NEWS_AFTER_MS = 45_000;
/** At random, so that a gateway which is back is not met by all its gates at once. */
const untilNextLook = () => 5_000 + Math.random() * 10_000;

/** A fare's turn at one gateway. */
export interface Turn {
  nth: number;
  /** How long the fare has waited, while this is a hedge that has not failed. */
  hedgedAfterMs: number | undefined;
  /** After each failure. It says if no gateway should be asked again. */
  failed(isLast: boolean): void;
  isOver(): boolean;
}

/** Tries at one gateway, until it succeeds or the race is over. */
export type Lane<T> = (turn: Turn) => Promise<T>;

/** What a lane throws if its gateway would take the hedge only after such a wait. */
export class Declined {
  constructor(readonly afterMs: number) {}
}

class Standing {
  /** Whether the latest news of it is bad. */
  hasFailed = false;
  stalledPercent = 0;
  /** How many fares it has yet to answer. */
  owed = 0;
  /** What its latest fares took, the newest first. */
  waitsMs = [GUESSED_WAIT_MS, GUESSED_WAIT_MS];
  lastAnswered = Number.POSITIVE_INFINITY;

  recordWait(waitMs: number, now: number): void {
    this.waitsMs = [waitMs, ...this.waitsMs].slice(0, WAITS_KEPT);
    this.lastAnswered = now;
  }

  /**
   * Two or three times the second longest of its latest waits. So one slow fare leaves it as it is, and two raise it. Two
   * quick fares bring it down to four times theirs.
   */
  delayMs(now: number): number {
    const [, second = 0] = [...this.waitsMs].sort((a, b) => b - a);
    const usual = Math.max(2 * second, Math.min(CHANGE_OF_LEADER_MS, 3 * second));
    const delay = Math.min(usual, 4 * Math.max(...this.waitsMs.slice(0, 2)));
    return Math.max(LEAST_DELAY_MS, now > this.lastAnswered + STALE_AFTER_MS ? Math.min(delay, STALE_DELAY_MS) : delay);
  }
}

export class Spares {
  /** One for each connection: that is one for each gateway, or two for an only one. */
  readonly #lines: Standing[];

  constructor(private readonly count: number) {
    this.#lines = Array.from({ length: Math.max(count, 2) }, () => new Standing());
  }

  #line(nth: number): Standing {
    return this.#lines[nth] as Standing;
  }

  /** Last come those that have failed, and before them those that stall over twice as much as another. */
  get inTurn(): number[] {
    const well = this.#lines.filter((it) => !it.hasFailed).map((it) => it.stalledPercent);
    const least = well.length > 0 ? Math.min(...well) : 0;
    const stalls = (percent: number) => percent >= LEAST_STALLED_PERCENT && Math.floor(percent / 2) > least;
    const rank = (nth: number) =>
      2 * Number(this.#line(nth).hasFailed) + Number(stalls(this.#line(nth).stalledPercent));
    return [...Array(this.count).keys()].sort((a, b) => rank(a) - rank(b));
  }

  /** After a request for news. */
  setWell(nth: number, isWell: boolean): void {
    this.#line(nth).hasFailed = !isWell;
  }

  /** From the header `Stalled`. */
  setStalled(nth: number, percent: number): void {
    this.#line(nth).stalledPercent = percent;
  }

  /**
   * Returns the first success. A lane that loses goes on to the end of its request, so that its connection stays open. Until
   * then its gateway gets no hedge, which would have to dial. No further gateway is asked after the `deadline`.
   */
  race<T>(lane: Lane<T>, deadline = Number.POSITIVE_INFINITY): Promise<T> {
    const [began, failures] = [performance.now(), [] as Unknown[]];
    // A further request to one that owes an answer would have to dial.
    const rank = (nth: number) => 2 * Number(this.#line(nth).hasFailed) + Number(this.#line(nth).owed > 0);
    /** The lines that may yet be asked, in turn, each with the time before which it takes no hedge. */
    const waiting = this.inTurn.sort((a, b) => rank(a) - rank(b)).map((line) => ({ line, from: began }));
    if (this.count === 1) waiting.push({ line: 1, from: began + SAME_ADDRESS_AFTER_MS });
    /** Those that have been asked and are silent, the earliest first. After a win, those that the winner overtook. */
    let silent: number[] = [];
    let [running, isOver, wonAt] = [0, false, Number.NEGATIVE_INFINITY];
    let timer: ReturnType<typeof setTimeout> | undefined;
    return new Promise((succeed, fail) => {
      const next = () => {
        clearTimeout(timer);
        const [now, isNeedless] = [performance.now(), silent.length === 0 && this.count === 1];
        if (isOver || waiting.length === 0 || isNeedless || now >= deadline) return;
        const place = silent.length === 0 ? 0 : waiting.findIndex((it) => now >= it.from && !this.#line(it.line).owed);
        if (place >= 0) return start(place);
        timer = setTimeout(next, Math.max(LOOK_EVERY_MS, Math.min(...waiting.map((it) => it.from)) - now));
      };
      const start = (place: number) => {
        const [{ line }] = waiting.splice(place, 1) as [{ line: number; from: number }];
        const [standing, askedAt] = [this.#line(line), performance.now()];
        const endSilence = () => {
          const place = silent.indexOf(line);
          silent = silent.filter((it) => it !== line);
          turn.hedgedAfterMs = undefined;
          return place;
        };
        const failed = (isLast: boolean) => {
          endSilence();
          this.setWell(line, false);
          isOver ||= isLast;
          next();
        };
        const won = (result: T) => {
          const [place, now] = [endSilence(), performance.now()];
          succeed(result);
          if (!isOver) {
            if (place >= 0) silent.length = place;
            for (const overtaken of silent) this.setWell(overtaken, false);
            [isOver, wonAt] = [true, now];
            clearTimeout(timer);
          } else if (place < 0 || now > wonAt + TIE_MS) {
            // It is no news: a gateway that wakes answers an old fare of each of its gates.
            return;
          }
          this.setWell(line, true);
          standing.recordWait(now - askedAt, now);
        };
        const lost = (error: unknown) => {
          if (error instanceof Declined) {
            endSilence();
            // By at least half as much again, so that no gateway can keep a gate asking.
            const now = performance.now();
            const afterMs = Math.min(Math.max(error.afterMs, 1.5 * (now - began)), deadline - began);
            waiting.push({ line, from: began + afterMs });
            // With this fare's own wait, that raises the delay at once.
            for (const slow of silent) this.#line(slow).recordWait(afterMs / 2, now);
            next();
          } else if (error instanceof Unknown) failures.push(error);
          else {
            isOver = true;
            fail(error);
          }
          if (--running > 0) return;
          clearTimeout(timer);
          fail(failures.find((it) => it.reason === "unauthorized") ?? failures[0]);
        };
        const hedgedAfterMs = silent.length > 0 ? askedAt - began : undefined;
        const turn: Turn = { nth: line % this.count, hedgedAfterMs, failed, isOver: () => isOver };
        silent.push(line);
        running++;
        standing.owed++;
        if (waiting.length > 0) timer = setTimeout(next, standing.delayMs(askedAt));
        lane(turn)
          .finally(() => standing.owed--)
          .then(won, lost);
      };
      start(0);
    });
  }

  /** Runs `errand` with each gateway now and every minute, or sooner if it is passed over, until the result is called. */
  keepWarm(errand: (nth: number) => Promise<unknown>): () => void {
    let isStopped = false;
    const look = async (nth: number, dueInMs: number) => {
      if (isStopped) return;
      const isDue = dueInMs <= 0 || this.#line(nth).hasFailed || nth < (this.inTurn[0] ?? 0);
      if (isDue) {
        await errand(nth).then(
          () => this.setWell(nth, true),
          () => this.setWell(nth, false),
        );
      }
      lookIn(untilNextLook(), nth, isDue ? NEWS_AFTER_MS : dueInMs);
    };
    // It keeps no program from ending.
    const lookIn = (ms: number, nth: number, dueInMs: number): void =>
      Object(setTimeout(look, ms, nth, dueInMs - ms)).unref?.();
    for (const nth of Array(this.count).keys()) lookIn(0, nth, 0);
    return () => {
      isStopped = true;
    };
  }
}
