// The one thing that a client takes on trust.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  array,
  bool,
  type Codec,
  decode,
  encode,
  type Hex,
  limited,
  list,
  pair,
  string,
  struct,
  u16,
  u32,
  u64,
} from "./borsh.js";
import { GOVERNANCE } from "./certificate.js";
import { Directory } from "./directory.js";
import { ensure, parsing } from "./errors.js";
import { Hash } from "./hash.js";
import { Key } from "./signature.js";
import { Network } from "./transfer.js";

const VERSIONS: unknown[] = [4, 5, 6, 7, 8, 9];

/** The part of a genesis that concerns a client. */
export interface Genesis {
  version: number;
  network: Hex;
  /** When it opened, in microseconds since 1970. */
  time: bigint;
  /** D8: the networks whose money it has taken over, newest first. A genesis of version 5 does not list them. */
  continues: Hex[];
  /** Whether it is a demo, whose accounts' keys anyone can work out. */
  derivedKeys: boolean;
  directory: Directory;
}

/** A genesis that has no such items ends before them. */
function trailing<T>(item: Codec<T>): Codec<T[]> {
  const items = limited(list(item), (all) => all.length > 0, "an empty list at the end of a genesis is left out");
  return {
    read: (input) => (input.left === 0 ? [] : items.read(input)),
    write(all, output) {
      if (all.length > 0) items.write(all, output);
    },
  };
}

const Whole = struct({
  version: u16,
  network: Network,
  derivedKeys: bool,
  time: u64,
  openings: list(struct({ accounts: u64, total: u64, root: Hash })),
  directory: Directory,
  operatorKeys: list(Key),
  operatorThreshold: u32,
  policy: pair(bool, array(u32, 12)),
  sites: list(pair(Key, string)),
  roles: trailing(pair(Key, struct({ read: bool, follow: bool }))),
  continues: trailing(Network),
});

function ensureVersion(version: unknown): void {
  const why = `the genesis has format version ${version}, and this SDK reads ${VERSIONS[0]} to ${VERSIONS.at(-1)}`;
  ensure(VERSIONS.includes(version), "Malformed", why);
}

/** What pins a genesis. `ridgeline deploy` and `ridgeline gateway` print it. */
export function genesisHash(bytes: Uint8Array): Hex {
  return bytesToHex(sha256(bytes));
}

/** From its canonical bytes, which the caller trusts. */
export function genesisFromBytes(bytes: Uint8Array): Genesis {
  ensureVersion(decode(u16, bytes.subarray(0, 2)));
  const { version, network, time, continues, derivedKeys, directory } = decode(Whole, bytes);
  ensure(version >= 6 || continues.length === 0, "Malformed");
  return { version, network, time, continues, derivedKeys, directory };
}

/** D8: whether it is certain that it continues no network. One of version 5 may, without saying so. */
export function isFirst({ version, continues }: Genesis): boolean {
  return continues.length === 0 && version !== 5;
}

interface GenesisFile {
  version: number;
  network: Hex;
  time: number;
  continues?: Hex[];
  derived_keys: boolean;
  directory: {
    version: number;
    placement: [number, { shard: string; generation: number }][];
    committees: {
      scope: { network: Hex; shard: string };
      epoch: number;
      members: Directory["standbys"];
      first_leader: number;
    }[];
    standbys: Directory["standbys"];
    access_keys: Hex[];
    archives: Hex[];
  };
}

/** From the text of a network's `genesis.json`, which the caller trusts. */
export function genesisFromJson(text: string): Genesis {
  const damaged = "this is not a network's genesis.json, or it is damaged";
  const file: GenesisFile = parsing(damaged, () => ({ ...JSON.parse(text.trim()) }));
  ensureVersion(file.version);
  return parsing(damaged, () => ({
    version: file.version,
    network: decode(Network, encode(Network, file.network)),
    time: BigInt(file.time),
    continues: decode(list(Network), encode(list(Network), file.continues ?? [])),
    derivedKeys: file.derived_keys === true,
    // The way through the bytes checks every field.
    directory: decode(Directory, encode(Directory, directoryOf(file))),
  }));
}

function directoryOf({ directory }: GenesisFile): Directory {
  const shard = (name: string) => (name === "gov" ? GOVERNANCE : Number(name));
  return {
    version: BigInt(directory.version),
    placement: directory.placement.map(([first, route]) => [first, { ...route, shard: shard(route.shard) }]),
    committees: directory.committees.map(({ scope, epoch, members, first_leader }) => ({
      scope: { network: scope.network, shard: shard(scope.shard) },
      epoch: BigInt(epoch),
      members,
      firstLeader: first_leader,
      seatedBy: null,
    })),
    standbys: directory.standbys,
    accessKeys: directory.access_keys,
    archives: directory.archives,
    assignments: [],
    leaving: [],
    stalled: [],
    retired: [],
    halts: [],
    charters: [],
    flushed: [],
    flushedBefore: [],
  };
}
