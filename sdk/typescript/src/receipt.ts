// M3 to M5: what became of a transfer, and the proof of it that a gate holds.

import { type Hex, option, pair, struct, u32, u64, type Value, variants } from "./borsh.js";
import { FinalHeader, Header, headerHash, Shard } from "./certificate.js";
import type { Committees } from "./committees.js";
import { Bucket } from "./directory.js";
import { ensure } from "./errors.js";
import { Hash, hashOf, Proof, verifyProof } from "./hash.js";
import { Transfer, transferId } from "./transfer.js";

const CreditRoute = struct({ shard: Shard, position: option(u64), generation: u32 });

const Settlement = struct({
  id: Hash,
  expiry: u64,
  position: struct({ shard: Shard, height: u64, index: u32 }),
  outcome: variants({ paid: CreditRoute, declined: struct({}), expired: struct({}) }),
  /** The payer's, after it. */
  balance: u64,
  bucket: Bucket,
  generation: u32,
});

const BlockRecord = variants({ settlement: Settlement });
const Anchor = struct({ certified: FinalHeader, ancestor: option(pair(Header, Proof)) });

export const Receipt = struct({ transfer: Transfer, settlement: Settlement, proof: Proof, anchor: Anchor });
export type Receipt = Value<typeof Receipt>;

/** The header whose records hold the settlement: the certified one, or an ancestor of it (L5). */
export function anchoredHeader({ anchor }: Receipt): Header {
  return anchor.ancestor?.[0] ?? anchor.certified.header;
}

/** Throws `Invalid` unless it proves its settlement. That may be `declined`, or of a transfer that is not yours. */
export function verifyReceipt(receipt: Receipt, network: Hex, committees: Committees): void {
  const { transfer, settlement, proof, anchor } = receipt;
  ensure(transfer.network === network, "WrongNetwork");
  if (anchor.ancestor !== null) {
    const [header, place] = anchor.ancestor;
    verifyProof(place, headerHash(header), anchor.certified.header.history);
  }
  committees.verify(anchor.certified);
  ensure(settlement.id === transferId(transfer), "WrongSubject");
  const leaf = hashOf("record", BlockRecord, { kind: "settlement", ...settlement });
  verifyProof(proof, leaf, anchoredHeader(receipt).records);
}

/** Throws `Invalid` unless `proof` shows that the receipt's block is in the history with this root. */
export function verifyInHistory(receipt: Receipt, root: Hex, proof: Value<typeof Proof>): void {
  verifyProof(proof, headerHash(anchoredHeader(receipt)), root);
}
