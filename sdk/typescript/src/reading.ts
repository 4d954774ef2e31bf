// Q1: a balance, or its absence, proven against a final header.

import { Address, BUCKET_BITS, placeOf } from "./account.js";
import { Authorizations } from "./authorization.js";
import { array, atMost, type Hex, list, marked, option, pair, struct, u32, u64, type Value } from "./borsh.js";
import { FinalHeader, Shard, StateRoots } from "./certificate.js";
import type { Committees } from "./committees.js";
import { ensure } from "./errors.js";
import { Hash, hashOf, node } from "./hash.js";

/** With every peer, by slot. */
export const Counts = list(struct({ sent: u64, received: u64 }));
const Page = list(pair(Address, u64));
/** Q3: how many owners a bucket has ever had; and its owner when it last settled, with each one since. */
export const Owners = struct({ generation: u32, shards: list(Shard) });
export type Owners = Value<typeof Owners>;
const BucketHead = struct({ owners: Owners, accounts: Hash });

/** P15: of each account in the page that has any, the hash of its authorizations. */
const Digests = atMost(16, "digests", pair(Address, Hash));
const PageRecords = struct({ digests: Digests, own: Authorizations });

export interface AccountProof {
  account: Address;
  page: Value<typeof Page>;
  withinBucket: Hex[];
  records?: Value<typeof PageRecords>;
  owners: Owners;
  aboveBucket: Hex[];
}

const AccountProof = struct<AccountProof>({
  account: Address,
  page: Page,
  withinBucket: list(Hash),
  records: marked(PageRecords, ({ digests, own }) => digests.length + own.length === 0),
  owners: Owners,
  aboveBucket: array(Hash, BUCKET_BITS),
});

export const Reading = struct({ at: FinalHeader, roots: StateRoots, counts: Counts, account: option(AccountProof) });
export type Reading = Value<typeof Reading>;

/** M1: a zero balance is no account. */
export function balanceIn({ account, page }: AccountProof): bigint {
  return page.find(([address]) => address === account)?.[1] ?? 0n;
}

/** Throws `Invalid` unless it was true at its header. Whether that is recent enough is for the reader to judge. */
export function verifyReading({ at, roots, counts, account }: Reading, committees: Committees): void {
  ensure(hashOf("state", StateRoots, roots) === at.header.state, "BadProof");
  ensure(hashOf("counts", Counts, counts) === roots.counts, "BadProof");
  if (account !== null) ensure(rootAbove(account) === roots.machine, "BadProof");
  committees.verify(at);
}

function leafOf({ account, page, records }: AccountProof): Hex {
  const { digests = [], own = [] } = records ?? {};
  const digest = digests.find(([address]) => address === account)?.[1];
  ensure(digest === (own.length > 0 ? hashOf("authorizations", Authorizations, own) : undefined), "BadProof");
  return digests.length > 0
    ? hashOf("pageWithRecords", pair(Page, Digests), [page, digests])
    : hashOf("page", Page, page);
}

export function rootAbove(proof: AccountProof): Hex {
  const { account, withinBucket, owners, aboveBucket } = proof;
  ensure(BUCKET_BITS + withinBucket.length <= 256, "TooLong");
  // G2: a bucket has no owners while its parcels are still arriving.
  ensure(owners.shards.length > 0, "WrongSubject");
  const place = placeOf(account);
  const climb = (from: Hex, siblings: Hex[], top: number) =>
    siblings.reduceRight((hash, sibling, depth) => {
      const goesRight = (place >> BigInt(255 - top - depth)) & 1n;
      return goesRight ? node(sibling, hash) : node(hash, sibling);
    }, from);
  const accounts = climb(leafOf(proof), withinBucket, BUCKET_BITS);
  return climb(hashOf("bucket", BucketHead, { owners, accounts }), aboveBucket, 0);
}
