import { useLayoutEffect } from "preact/hooks";

export const pause = (ms: number) => new Promise((done) => setTimeout(done, ms));

/** Runs `round` with pauses between, until `signal` is aborted. One that fails is logged, and the next may succeed. */
export async function repeat(pauseMs: number, signal: AbortSignal, round: () => Promise<unknown>): Promise<void> {
  for (; !signal.aborted; await pause(pauseMs)) await round().catch(console.warn);
}

/** Repeats `round` while `isOn`, and begins anew when `inputs` change. Once its signal is aborted, a round shows nothing. */
export function useRepeat(
  pauseMs: number,
  isOn: boolean,
  inputs: unknown[],
  round: (signal: AbortSignal) => Promise<unknown>,
): void {
  useLayoutEffect(() => {
    const stop = new AbortController();
    if (isOn) repeat(pauseMs, stop.signal, () => round(stop.signal));
    return () => stop.abort();
  }, [isOn, ...inputs]);
}
