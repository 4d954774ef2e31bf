// G1: who owns each bucket, and who sits in each shard.

import { BUCKET_BITS } from "./account.js";
import { type Hex, limited, list, pair, struct, u16, u32, u64, type Value } from "./borsh.js";
import { Committee, Member, Shard } from "./certificate.js";
import { Charter } from "./committees.js";
import { Hash, hashOf, node, rootOf } from "./hash.js";
import { Key } from "./signature.js";

export const Bucket = limited(u16, (bucket) => bucket < 1 << BUCKET_BITS, "buckets run from 0 to 16383");

const Route = struct({ shard: Shard, generation: u32 });
export type Route = Value<typeof Route>;

const Placement = limited(
  list(pair(Bucket, Route)),
  (runs) => runs[0]?.[0] === 0 && runs.every(([first], index) => first > (runs[index - 1]?.[0] ?? -1)),
  "a placement's runs must start at bucket 0, and ascend",
);

const Retirement = struct({
  shard: Shard,
  /** Of the directory that retired it. */
  version: u64,
  /** The root of the log of its block hashes, up to the last block that touched any money. */
  history: struct({ height: u64, root: Hash }),
});
export type Retirement = Value<typeof Retirement>;

export const Directory = struct({
  version: u64,
  placement: Placement,
  committees: list(Committee),
  standbys: list(Member),
  accessKeys: list(Key),
  archives: list(Key),
  assignments: list(pair(Key, Shard)),
  leaving: list(Member),
  stalled: list(Shard),
  retired: list(Retirement),
  halts: list(struct({ number: u64, shard: Shard, survivors: list(Key) })),
  charters: list(Charter),
  /** Q5: by slot, the height below which no header of a shard is taken. */
  flushed: list(u64),
  flushedBefore: list(u64),
});
export type Directory = Value<typeof Directory>;

export function directoryHash(directory: Directory): Hex {
  const charters = directory.charters.map((charter) => hashOf("charter", Charter, charter));
  return node(hashOf("directory", Directory, directory), rootOf(charters));
}

export function retirementOf({ retired }: Directory, shard: number): Retirement | undefined {
  return retired.find((retirement) => retirement.shard === shard);
}

export function routeOf({ placement }: Directory, bucket: number): Route {
  const run = placement.findLast(([first]) => first <= bucket);
  if (run === undefined) throw new RangeError(`no run holds bucket ${bucket}`);
  return run[1];
}
