// Many payments under way at once.

import type { Patience } from "./gateway.js";

const CONCURRENCY = 256;
const WAVE_MS = 50;

/** Its patience is for each payment. Once `signal` aborts, no more are taken. */
export interface Batching extends Patience {
  /** How many may be under way: 256 unless given. Each takes a connection. */
  concurrency?: number;
}

/**
 * Payments that leave together share blocks, and so certificates. The function returns when the next wave leaves: after
 * a moment, or once half of those that may be under way wait for it.
 */
export function waves({ concurrency = CONCURRENCY }: Batching): () => Promise<void> {
  const waiting: (() => void)[] = [];
  let timer: ReturnType<typeof setTimeout>;
  const leave = () => {
    clearTimeout(timer);
    for (const go of waiting.splice(0)) go();
  };
  return () =>
    new Promise((go) => {
      if (waiting.push(go) === 1) timer = setTimeout(leave, WAVE_MS);
      if (2 * waiting.length >= concurrency) leave();
    });
}

/** After an error it takes no more items, and throws once the work on all that it took has ended. */
export async function forEachAtOnce<T>(
  items: Iterable<T> | AsyncIterable<T>,
  { concurrency = CONCURRENCY, signal }: Batching,
  work: (item: T) => Promise<unknown>,
): Promise<void> {
  if (!(Number.isInteger(concurrency) && concurrency >= 1 && concurrency <= 4096)) {
    throw new RangeError("concurrency must be a whole number from 1 to 4,096");
  }
  signal?.throwIfAborted();
  const errors: unknown[] = [];
  // A generator answers its callers in turn, whatever `items` does.
  const source = (async function* () {
    for await (const item of items) {
      yield item;
      if (errors.length > 0 || signal?.aborted) return;
    }
  })();
  const worker = async () => {
    for (let next = await source.next(); !next.done; next = await source.next()) {
      await work(next.value).catch((error) => errors.push(error));
    }
  };
  await Promise.all(Array.from({ length: concurrency }, () => worker().catch((error) => errors.push(error))));
  if (errors.length > 0) throw errors[0];
  signal?.throwIfAborted();
}
