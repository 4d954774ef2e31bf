// The canonical encoding. A codec is also the definition of its type, and refuses all bytes but the canonical ones.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { ensure, Invalid, parsing } from "./errors.js";

export interface Codec<T> {
  read(input: Input): T;
  write(value: T, output: Output): void;
}

export type Value<C> = C extends Codec<infer T> ? T : never;

/** Hashes, keys and signatures are lower-case hexadecimal, so that `===` compares them. */
export type Hex = string;

const MARK = 0xffff_ffff;

class Input {
  #at = 0;
  readonly #view: DataView;

  constructor(private readonly bytes: Uint8Array) {
    this.#view = new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength);
  }

  get left(): number {
    return this.bytes.length - this.#at;
  }

  /** Takes the next four bytes if they are the mark. */
  takesMark(): boolean {
    const isMarked = this.left >= 4 && this.#view.getUint32(this.#at) === MARK;
    if (isMarked) this.#skip(4);
    return isMarked;
  }

  take(count: number): Uint8Array {
    return this.bytes.subarray(this.#skip(count), this.#at);
  }

  number(size: 1 | 2 | 4): number {
    const at = this.#skip(size);
    if (size === 1) return this.#view.getUint8(at);
    return size === 2 ? this.#view.getUint16(at, true) : this.#view.getUint32(at, true);
  }

  u64(): bigint {
    return this.#view.getBigUint64(this.#skip(8), true);
  }

  #skip(count: number): number {
    ensure(count <= this.left, "Malformed", "the bytes end too soon");
    this.#at += count;
    return this.#at - count;
  }
}

class Output {
  #bytes = new Uint8Array(512);
  #length = 0;

  put(bytes: Uint8Array): void {
    const at = this.#extend(bytes.length);
    this.#bytes.set(bytes, at);
  }

  number(size: 1 | 2 | 4, value: number): void {
    const at = this.#extend(size);
    for (let index = 0; index < size; index++) this.#bytes[at + index] = value >>> (8 * index);
  }

  /** They are good until the next write. */
  take(): Uint8Array {
    const written = this.#bytes.subarray(0, this.#length);
    this.#length = 0;
    return written;
  }

  #extend(count: number): number {
    this.#length += count;
    if (this.#length > this.#bytes.length) {
      const larger = new Uint8Array(2 * this.#length);
      larger.set(this.#bytes);
      this.#bytes = larger;
    }
    return this.#length - count;
  }
}

/** Allocating one takes longer than hashing it. */
let spare: Output | undefined;

/** `use` must not keep the bytes. */
export function withEncoded<T, R>(codec: Codec<T>, value: T, use: (bytes: Uint8Array) => R): R {
  const output = spare ?? new Output();
  spare = undefined;
  codec.write(value, output);
  const result = use(output.take());
  spare = output;
  return result;
}

export function encode<T>(codec: Codec<T>, value: T): Uint8Array {
  return withEncoded(codec, value, (bytes) => bytes.slice());
}

export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const input = new Input(bytes);
  const value = codec.read(input);
  ensure(input.left === 0, "Malformed", "bytes are left over");
  return value;
}

/** For bytes that do not say which of two things they are. */
export function decodeEither<A, B>(first: Codec<A>, second: Codec<B>, bytes: Uint8Array): A | B {
  try {
    return decode(first, bytes);
  } catch {
    return decode(second, bytes);
  }
}

/** Encoded as `inner` is, and known to the program as something else. */
export function converted<A, B>(inner: Codec<A>, from: (value: A) => B, to: (value: B) => A): Codec<B> {
  return { read: (input) => from(inner.read(input)), write: (value, output) => inner.write(to(value), output) };
}

export function limited<T>(inner: Codec<T>, holds: (value: T) => boolean, rule: string): Codec<T> {
  const checked = (value: T) => {
    ensure(holds(value), "Malformed", rule);
    return value;
  };
  return converted(inner, checked, checked);
}

const UNFIT = "a number does not fit its unsigned bytes";

function unsigned(size: 1 | 2 | 4): Codec<number> {
  const end = 2 ** (8 * size);
  return {
    read: (input) => input.number(size),
    write(value, output) {
      ensure(Number.isInteger(value) && value >= 0 && value < end, "Malformed", UNFIT);
      output.number(size, value);
    },
  };
}

export const u8 = unsigned(1);
export const u16 = unsigned(2);
export const u32 = unsigned(4);
export const u64: Codec<bigint> = {
  read: (input) => input.u64(),
  write(value, output) {
    ensure(BigInt.asUintN(64, value) === value, "Malformed", UNFIT);
    output.number(4, Number(value & 0xffff_ffffn));
    output.number(4, Number(value >> 32n));
  },
};

/** One of `choices`, by its number. */
export function oneOf<const T>(choices: readonly T[]): Codec<T> {
  const number = limited(u8, (tag) => tag < choices.length, "a tag names no variant");
  return converted(
    number,
    (tag) => choices[tag] as T,
    (choice) => choices.indexOf(choice),
  );
}

export const bool = oneOf([false, true]);

export function bytes(length: number): Codec<Uint8Array> {
  return {
    read: (input) => input.take(length),
    write(value, output) {
      if (value.length !== length) throw new Invalid("Malformed", `expected ${length} bytes, and got ${value.length}`);
      output.put(value);
    },
  };
}

export const hex = (length: number): Codec<Hex> => converted(bytes(length), bytesToHex, hexToBytes);

export function array<T>(item: Codec<T>, length: number): Codec<T[]> {
  return {
    read(input) {
      // Every item takes a byte at least, so a count that lies cannot make us allocate.
      ensure(length <= input.left, "Malformed", "the bytes end too soon");
      const items: T[] = [];
      while (items.length < length) items.push(item.read(input));
      return items;
    },
    write(items, output) {
      ensure(items.length === length, "Malformed", `expected ${length} items, and got ${items.length}`);
      for (const value of items) item.write(value, output);
    },
  };
}

export function list<T>(item: Codec<T>): Codec<T[]> {
  return {
    read: (input) => array(item, u32.read(input)).read(input),
    write(items, output) {
      u32.write(items.length, output);
      array(item, items.length).write(items, output);
    },
  };
}

export function atMost<T>(most: number, items: string, item: Codec<T>): Codec<T[]> {
  return limited(list(item), ({ length }) => length <= most, `there may be at most ${most} ${items}`);
}

/** A field that format 5 has added. It takes no bytes while it is empty, and is then absent. */
export function marked<T>(inner: Codec<T>, isEmpty: (value: T) => boolean): Codec<T | undefined> {
  const filled = limited(inner, (value) => !isEmpty(value), "an empty value is marked");
  return {
    read: (input) => (input.takesMark() ? filled.read(input) : undefined),
    write(value, output) {
      if (value !== undefined && !isEmpty(value)) pair(u32, inner).write([MARK, value], output);
    },
  };
}

// By default a decoder mends bad bytes and drops a byte order mark, and the text would no longer hash as it came.
const UTF8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const ENCODER = new TextEncoder();

export const string: Codec<string> = {
  read(input) {
    const utf8 = input.take(u32.read(input));
    return parsing("a string is not UTF-8", () => UTF8.decode(utf8));
  },
  write(text, output) {
    const utf8 = ENCODER.encode(text);
    u32.write(utf8.length, output);
    bytes(utf8.length).write(utf8, output);
  },
};

export function option<T>(inner: Codec<T>): Codec<T | null> {
  return {
    read: (input) => (bool.read(input) ? inner.read(input) : null),
    write(value, output) {
      bool.write(value !== null, output);
      if (value !== null) inner.write(value, output);
    },
  };
}

export function pair<A, B>(first: Codec<A>, second: Codec<B>): Codec<[A, B]> {
  return {
    read: (input) => [first.read(input), second.read(input)],
    write([a, b], output) {
      first.write(a, output);
      second.write(b, output);
    },
  };
}

type Codecs<T> = { [K in keyof T]-?: Codec<T[K]> };

/** The fields are encoded in the order in which they are written. */
export function struct<T extends object>(fields: Codecs<T>): Codec<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    read(input) {
      const value = {} as T;
      for (const name of names) {
        const field = fields[name].read(input);
        if (field !== undefined) value[name] = field;
      }
      return value;
    },
    write(value, output) {
      for (const name of names) fields[name].write(value[name], output);
    },
  };
}

type Variant<T> = { [K in keyof T]: { kind: K } & T[K] }[keyof T];

/** The variants are numbered in the order in which they are written. A value has its variant's name as `kind`. */
export function variants<T extends Record<string, object>>(cases: Codecs<T>): Codec<Variant<T>> {
  const tag = oneOf(Object.keys(cases) as (keyof T)[]);
  return {
    read(input) {
      const kind = tag.read(input);
      return { kind, ...cases[kind].read(input) };
    },
    write(value, output) {
      tag.write(value.kind, output);
      cases[value.kind].write(value, output);
    },
  };
}
