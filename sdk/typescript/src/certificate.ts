// S3: headers, and the signatures that make one final.

import { array, limited, list, oneOf, option, pair, string, struct, u8, u16, u64, type Value } from "./borsh.js";
import { ensure } from "./errors.js";
import { Hash, hashOf } from "./hash.js";
import { memoized } from "./memo.js";
import { Key, prepareSignature, Signature, verifySignature } from "./signature.js";
import { Network } from "./transfer.js";

const SEATS = 7;
const QUORUM = 5;

/** Ledger shards count from 0. */
export const Shard = u16;
export const GOVERNANCE = 0xffff;

export const shardName = (shard: number) => (shard === GOVERNANCE ? "gov" : String(shard));
/** Tables of all shards have governance first. */
export const slotOf = (shard: number) => (shard + 1) & 0xffff;
export const shardAt = (slot: number) => (slot - 1) & 0xffff;

const Seat = limited(u8, (seat) => seat < SEATS, "seats run from 0 to 6");
export const Scope = struct({ network: Network, shard: Shard });
export const Member = struct({ key: Key, endpoint: string });
export const Committee = struct({
  scope: Scope,
  epoch: u64,
  members: array(Member, SEATS),
  firstLeader: Seat,
  /** X5: names the block that last gave a seat to another key, if any has. */
  seatedBy: option(Hash),
});
export type Committee = Value<typeof Committee>;

export const Header = struct({
  shard: Shard,
  epoch: u64,
  signers: Hash,
  height: u64,
  parent: Hash,
  time: u64,
  body: Hash,
  records: Hash,
  state: Hash,
  links: Hash,
  history: Hash,
  directoryVersion: u64,
  /** Q5: the heights of shards that a reader who has seen this block must reach. */
  dependencies: list(pair(Shard, u64)),
  successor: option(Hash),
});
export type Header = Value<typeof Header>;

export const StateRoots = struct({ machine: Hash, counts: Hash, directory: Hash, bookkeeping: Hash });
export const BlockId = struct({ height: u64, hash: Hash });

const Kind = oneOf(["propose", "vote", "open", "commit"]);
export const Statement = struct({ kind: Kind, epoch: u64, view: u64, block: BlockId });
export const Signatures = list(pair(Seat, Signature));
const Certificate = struct({ statement: Statement, signatures: Signatures });
export const FinalHeader = struct({ header: Header, certificate: Certificate });
export type FinalHeader = Value<typeof FinalHeader>;

export const headerHash = (header: Header) => hashOf("header", Header, header);

/** What a header names its committee by. A rejoin ends an epoch, and leaves this as it was. */
export function signersOf({ members, seatedBy }: Committee): string {
  return hashOfSigners([seatedBy ?? "", ...members.map(({ key }) => key)].join());
}

const hashOfSigners = memoized((names) => {
  const [seatedBy, ...keys] = names.split(",");
  return hashOf("signers", pair(array(Key, SEATS), option(Hash)), [keys, seatedBy || null]);
});

/** All 7 votes are a fast certificate, and 5 commits or more a commit certificate. Nothing else is final. */
export function verifyCertificate({ header, certificate }: FinalHeader, committee: Committee): void {
  const { statement, signatures } = certificate;
  const { scope, epoch } = committee;
  ensure(header.shard === scope.shard && header.signers === signersOf(committee), "WrongCommittee");
  ensure(header.epoch >= epoch && statement.epoch === header.epoch, "WrongCommittee");
  ensureQuorum(signatures);
  ensure(statement.kind !== "propose", "NoQuorum");
  ensure(statement.kind === "commit" || (statement.kind === "vote" && signatures.length === SEATS), "NotFinal");
  ensure(statement.block.height === header.height && statement.block.hash === headerHash(header), "WrongBlock");

  verifySignatures(signatures, digestOf(statement, committee), committee);
}

function digestOf(statement: Value<typeof Statement>, { scope }: Committee): string {
  return hashOf("statement", pair(Scope, Statement), [scope, statement]);
}

/** Takes the signatures of `verifyCertificate` off the caller's thread. It refuses nothing. */
export async function prepareCertificate({ certificate }: FinalHeader, committee: Committee): Promise<void> {
  const digest = digestOf(certificate.statement, committee);
  const verify = ([seat, signature]: [number, string]) =>
    prepareSignature(committee.members[seat]?.key ?? "", digest, signature);
  await Promise.all(certificate.signatures.slice(0, SEATS).map(verify));
}

export function ensureQuorum(signatures: Value<typeof Signatures>): void {
  const ascend = signatures.every(([seat], index) => seat > (signatures[index - 1]?.[0] ?? -1));
  ensure(ascend, "RepeatedSigner");
  ensure(signatures.length >= QUORUM, "NoQuorum");
}

export function verifySignatures(signatures: Value<typeof Signatures>, digest: string, { members }: Committee): void {
  for (const [seat, signature] of signatures) {
    const member = members[seat];
    ensure(member !== undefined, "Malformed");
    verifySignature(member.key, digest, signature);
  }
}
