// M5: how anyone who holds the genesis can tell that a header is final, however often committees have changed.

import { list, option, pair, struct, u64, type Value, variants } from "./borsh.js";
import {
  BlockId,
  Committee,
  FinalHeader,
  GOVERNANCE,
  type Header,
  StateRoots,
  signersOf,
  verifyCertificate,
} from "./certificate.js";
import { ensure } from "./errors.js";
import { Hash, hashOf, node, Proof, verifyProof } from "./hash.js";

const Succession = struct({ end: FinalHeader, next: Committee });
type Succession = Value<typeof Succession>;

export const Charter = struct({ number: u64, committee: Committee, start: option(BlockId) });

const Warrant = struct({
  charter: Charter,
  successions: list(Succession),
  at: FinalHeader,
  roots: StateRoots,
  directory: pair(Hash, Hash),
  proof: Proof,
});
type Warrant = Value<typeof Warrant>;

export const Introduction = variants({ succession: Succession, warrant: Warrant });
export type Introduction = Value<typeof Introduction>;

interface Term {
  committee: Committee;
  /** The height of its last block, once that is known. */
  endedAt?: bigint;
}

const sameScope = ({ scope: a }: Committee, { scope: b }: Committee) => a.network === b.network && a.shard === b.shard;

/** Every shard's lineage: all that a client trusts. */
export class Committees {
  readonly #lineages: Map<number, Term[]>;

  /** From those of the genesis. */
  constructor(first: Committee[]) {
    this.#lineages = new Map(first.map((committee) => [committee.scope.shard, [{ committee }]]));
  }

  /** A shard that the genesis lacks begins in epoch 1, so asking for what follows 0 fetches its warrant. */
  latestEpoch(shard: number): bigint {
    return this.#latest(shard)?.committee.epoch ?? 0n;
  }

  /** Whether later introductions could bring the keys that the header names. */
  lacksSigners(header: Header): boolean {
    return header.epoch > this.latestEpoch(header.shard) && this.#termOf(header) === undefined;
  }

  /** Throws `Invalid` unless the header is final. A superseded committee's headers count only up to its end. */
  verify(claim: FinalHeader): void {
    const { height } = claim.header;
    const term = this.#termOf(claim.header);
    ensure(term !== undefined, "UnknownCommittee");
    ensure(term.endedAt === undefined || height <= term.endedAt, "OutsideEpoch");
    verifyCertificate(claim, term.committee);
  }

  /** Adds the next committee of a shard, or the first of a new one. One that is already known changes nothing. */
  admit(introduction: Introduction): void {
    if (introduction.kind === "warrant") this.#admitWarrant(introduction);
    else this.#admitSuccession(introduction.end.header.shard, introduction);
  }

  #admitSuccession(shard: number, { end, next }: Succession): void {
    const latest = this.#latest(shard);
    ensure(latest !== undefined, "UnknownCommittee");
    if (next.epoch <= latest.committee.epoch) return;
    ensure(sameScope(next, latest.committee) && next.epoch === end.header.epoch + 1n, "WrongCommittee");
    ensure(end.header.successor === hashOf("committee", Committee, next), "WrongSubject");
    verifyCertificate(end, latest.committee);
    this.#handOver(latest, end.header.height, next);
  }

  #admitWarrant({ charter, successions, at, roots, directory, proof }: Warrant): void {
    const { committee, start } = charter;
    const latest = this.#latest(committee.scope.shard);
    if (latest !== undefined && committee.epoch <= latest.committee.epoch) return;

    ensure(at.header.shard === GOVERNANCE && committee.scope.shard !== GOVERNANCE, "WrongSubject");
    ensure(hashOf("state", StateRoots, roots) === at.header.state, "BadProof");
    ensure(node(...directory) === roots.directory, "BadProof");
    verifyProof(proof, hashOf("charter", Charter, charter), directory[1]);
    for (const succession of successions) this.#admitSuccession(GOVERNANCE, succession);
    this.verify(at);

    if (latest === undefined) {
      ensure(start === null, "UnknownCommittee");
      this.#lineages.set(committee.scope.shard, [{ committee }]);
    } else {
      ensure(sameScope(committee, latest.committee), "WrongCommittee");
      // G5: the one epoch between may have begun, and finalized nothing.
      ensure(start !== null && latest.committee.epoch + 2n >= committee.epoch, "UnknownCommittee");
      this.#handOver(latest, start.height, committee);
    }
  }

  #termOf({ shard, epoch, signers }: Header): Term | undefined {
    const term = this.#lineages.get(shard)?.findLast((term) => term.committee.epoch <= epoch);
    return term !== undefined && signersOf(term.committee) === signers ? term : undefined;
  }

  #latest(shard: number): Term | undefined {
    return this.#lineages.get(shard)?.at(-1);
  }

  #handOver(latest: Term, height: bigint, next: Committee): void {
    latest.endedAt = height;
    this.#lineages.get(next.scope.shard)?.push({ committee: next });
  }
}
