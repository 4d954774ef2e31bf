// M3 to M5: what became of a transfer, and the proof of it that a gate holds.

import { hexToBytes } from "@noble/hashes/utils.js";
import {
  type Codec,
  decode,
  type Hex,
  hex,
  limited,
  option,
  pair,
  struct,
  u8,
  u32,
  u64,
  type Value,
  variants,
} from "./borsh.js";
import { FinalHeader, Header, headerHash, Shard } from "./certificate.js";
import type { Committees } from "./committees.js";
import { Bucket } from "./directory.js";
import { ensure } from "./errors.js";
import { Hash, hashOf, Proof, verifyProof } from "./hash.js";
import { Transfer, transferId } from "./transfer.js";

const CreditRoute = struct({ shard: Shard, position: option(u64), generation: u32 });

const Head = struct({ id: Hash, expiry: u64, position: struct({ shard: Shard, height: u64, index: u32 }) });
const Tail = struct({ bucket: Bucket, generation: u32 });
const Seal = struct({ check: hex(16), masked: u64 });

const KINDS = ["paid", "declined", "expired"] as const;
/** V1: the kinds, and then the same again for a sealed balance. */
const Tag = limited(u8, (tag) => tag < 2 * KINDS.length, "this SDK knows no such outcome");

interface Settlement extends Value<typeof Head>, Value<typeof Tail> {
  outcome: ({ kind: "paid" } & Value<typeof CreditRoute>) | { kind: "declined" } | { kind: "expired" };
  /** The payer's, after it. Null while it is sealed: see `openReceipt`. */
  balance: bigint | null;
  /** From rules 5 on. It is encoded in place of `balance`. */
  seal?: Value<typeof Seal>;
}

const Settlement: Codec<Settlement> = {
  read(input) {
    const [head, tag] = [Head.read(input), Tag.read(input)];
    const kind = KINDS[tag % KINDS.length] as (typeof KINDS)[number];
    const outcome = kind === "paid" ? { kind, ...CreditRoute.read(input) } : { kind };
    const balance = tag < KINDS.length ? { balance: u64.read(input) } : { balance: null, seal: Seal.read(input) };
    return { ...head, outcome, ...balance, ...Tail.read(input) };
  },
  write(settlement, output) {
    const { outcome, balance, seal } = settlement;
    Head.write(settlement, output);
    Tag.write(KINDS.indexOf(outcome.kind) + (seal ? KINDS.length : 0), output);
    if (outcome.kind === "paid") CreditRoute.write(outcome, output);
    if (seal) Seal.write(seal, output);
    else {
      ensure(balance !== null, "Malformed", "a settlement has a balance or a seal");
      u64.write(balance, output);
    }
    Tail.write(settlement, output);
  },
};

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

/** V1: the same receipt, with the payer's `balance` if this is the signature under which its transfer was executed. */
export function openReceipt(receipt: Receipt, signature: Hex): Receipt {
  const [{ seal }, pad] = [receipt.settlement, hashOf("pad", hex(64), signature)];
  if (seal?.check !== pad.slice(16, 48)) return receipt;
  const balance = seal.masked ^ decode(u64, hexToBytes(pad.slice(0, 16)));
  return { ...receipt, settlement: { ...receipt.settlement, balance } };
}

/** Throws `Invalid` unless `proof` shows that the receipt's block is in the history with this root. */
export function verifyInHistory(receipt: Receipt, root: Hex, proof: Value<typeof Proof>): void {
  verifyProof(proof, headerHash(anchoredHeader(receipt)), root);
}
