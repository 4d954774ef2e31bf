/** A few megabytes at most. A busy client meets the same keys and certificates within moments. */
const MOST_ENTRIES = 4096;

/** For a pure function. It forgets everything when it is full. */
export function memoized<T>(compute: (key: string) => T): (key: string) => T {
  const known = new Map<string, T>();
  return (key) => {
    let value = known.get(key);
    if (value === undefined) {
      value = compute(key);
      if (known.size >= MOST_ENTRIES) known.clear();
      known.set(key, value);
    }
    return value;
  };
}
