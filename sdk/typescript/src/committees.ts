// M5: how anyone who holds the genesis can tell that a header is final, however often committees have changed.

import { list, option, pair, struct, u64, type Value, variants } from "./borsh.js";
import {
  BlockId,
  Committee,
  FinalHeader,
  GOVERNANCE,
  type Header,
  headerHash,
  prepareCertificate,
  StateRoots,
  signersOf,
  slotOf,
  verifyCertificate,
} from "./certificate.js";
import type { Directory } from "./directory.js";
import { ensure } from "./errors.js";
import { Hash, hashOf, node, Proof, verifyProof } from "./hash.js";

const Succession = struct({ end: FinalHeader, next: Committee });
type Succession = Value<typeof Succession>;

export const Charter = struct({ number: u64, committee: Committee, start: option(BlockId), author: Committee });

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
  /** Absent for a committee of the genesis. */
  introduction?: Introduction;
  /** The last block of its keys, once that is known. A rejoin ends nothing. */
  end?: Value<typeof BlockId>;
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

  /** All that it has admitted, governance's first. */
  introductions(): Introduction[] {
    return [...this.#lineages.values()].flat().flatMap(({ introduction }) => introduction ?? []);
  }

  /** The introductions that lead from the genesis to the shard's keys of `epoch`, each with the epoch that it begins. */
  pathTo(shard: number, epoch: bigint): { epoch: bigint; introduction: Introduction }[] {
    return (this.#lineages.get(shard) ?? []).flatMap(({ committee, introduction }) =>
      introduction && committee.epoch <= epoch ? [{ epoch: committee.epoch, introduction }] : [],
    );
  }

  /** Whether the shard's lineage leads to the keys of `known`. */
  reaches(known: Committee): boolean {
    const then = this.#termAt(known.scope.shard, known.epoch);
    return then !== undefined && signersOf(then.committee) === signersOf(known);
  }

  /** Whether it has passed the epoch of `known` with other keys. If `known` is true, keys that have left forged it. */
  contradicts(known: Committee): boolean {
    const latest = this.#latest(known.scope.shard);
    return latest !== undefined && latest.committee.epoch >= known.epoch && !this.reaches(known);
  }

  /** Whether the shard's lineage has a warrant that `directory` does not list, and that cannot be later than it. */
  hasFalseWarrant(shard: number, directory: Directory): boolean {
    const governance = directory.committees[slotOf(GOVERNANCE)];
    return (this.#lineages.get(shard) ?? []).some(({ introduction }) => {
      if (introduction?.kind !== "warrant" || lists(directory, introduction.charter)) return false;
      const isByOldKeys = governance !== undefined && !this.#isSignedSince(introduction.at.header, governance);
      return isByOldKeys || introduction.charter.number <= directory.version;
    });
  }

  /** Goes back to what the genesis says of a shard. */
  forget(shard: number): void {
    const first = this.#lineages.get(shard)?.[0];
    if (first === undefined || first.introduction !== undefined) this.#lineages.delete(shard);
    else this.#lineages.set(shard, [{ committee: first.committee }]);
  }

  knowsSigners(header: Header): boolean {
    return this.#termOf(header) !== undefined;
  }

  /** The committee whose keys the header names. Throws `Invalid` if it knows of none. */
  signersOf(header: Header): Committee {
    const term = this.#termOf(header);
    ensure(term !== undefined, "UnknownCommittee");
    return term.committee;
  }

  /** Whether later introductions could bring the keys that the header names. */
  lacksSigners(header: Header): boolean {
    return header.epoch > this.latestEpoch(header.shard) && this.#termOf(header) === undefined;
  }

  /** Throws `Invalid` unless the header is final. The headers of superseded keys count only up to their last block. */
  verify(claim: FinalHeader): void {
    const { height } = claim.header;
    const term = this.#termOf(claim.header);
    ensure(term !== undefined, "UnknownCommittee");
    ensure(term.end === undefined || height <= term.end.height, "OutsideEpoch");
    verifyCertificate(claim, term.committee);
  }

  /** Makes `verify` quick, and refuses nothing. */
  async prepare(claim: FinalHeader): Promise<void> {
    const term = this.#termOf(claim.header);
    if (term !== undefined) await prepareCertificate(claim, term.committee);
  }

  /**
   * Whether a final header is signed by keys that are known to have been replaced, here or in `directory`. Whoever has
   * gathered those can sign any header below their last block, and name successors of their own.
   */
  isSuperseded(header: Header, directory: Directory): boolean {
    const terms = this.#lineages.get(header.shard) ?? [];
    const isSince = (known?: Committee) => known === undefined || this.#isSignedSince(header, known);
    // The next committee's introduction names this very block, and it may be the shard's newest.
    const isLastBlock = () => terms.some(({ end }) => end?.height === header.height && end.hash === headerHash(header));
    return !isSince(directory.committees[slotOf(header.shard)]) || !(isSince(terms.at(-1)?.committee) || isLastBlock());
  }

  /**
   * Adds the next committee of a shard, or the first of a new one. One that is already known changes nothing. Given a
   * `directory`, it takes a warrant from superseded keys only if that directory lists its charter.
   */
  admit(introduction: Introduction, directory?: Directory): void {
    if (introduction.kind === "warrant") this.#admitWarrant(introduction, directory);
    else this.#admitSuccession(introduction.end.header.shard, introduction);
  }

  #admitSuccession(shard: number, { end, next }: Succession): void {
    const latest = this.#latest(shard);
    ensure(latest !== undefined, "UnknownCommittee");
    if (next.epoch <= latest.committee.epoch) return;
    ensure(sameScope(next, latest.committee) && next.epoch === end.header.epoch + 1n, "WrongCommittee");
    ensure(end.header.successor === hashOf("committee", Committee, next), "WrongSubject");
    verifyCertificate(end, latest.committee);
    this.#handOver(latest, end.certificate.statement.block, {
      committee: next,
      introduction: { kind: "succession", end, next },
    });
  }

  #admitWarrant(warrant: Warrant, known?: Directory): void {
    const { charter, successions, at, roots, directory, proof } = warrant;
    const { committee, start } = charter;
    const latest = this.#latest(committee.scope.shard);
    if (latest !== undefined && committee.epoch <= latest.committee.epoch) return;

    ensure(at.header.shard === GOVERNANCE && committee.scope.shard !== GOVERNANCE, "WrongSubject");
    ensure(hashOf("state", StateRoots, roots) === at.header.state, "BadProof");
    ensure(node(...directory) === roots.directory, "BadProof");
    const leaf = hashOf("charter", Charter, charter);
    verifyProof(proof, leaf, directory[1]);
    for (const succession of successions) this.#admitSuccession(GOVERNANCE, succession);
    this.verify(at);
    // A committee that ended before the charter was made cannot have listed it.
    const ending = this.#lineages.get(GOVERNANCE)?.find((term) => term.committee.epoch > at.header.epoch)?.introduction;
    ensure(ending?.kind !== "succession" || ending.end.header.directoryVersion >= charter.number, "RetiredKeys");
    if (known !== undefined && this.isSuperseded(at.header, known)) ensure(lists(known, charter), "RetiredKeys");

    const term: Term = { committee, introduction: { ...warrant, kind: "warrant" } };
    if (latest === undefined) {
      ensure(start === null, "UnknownCommittee");
      this.#lineages.set(committee.scope.shard, [term]);
    } else {
      ensure(sameScope(committee, latest.committee), "WrongCommittee");
      // G5: the one epoch between may have begun, and finalized nothing.
      ensure(start !== null && latest.committee.epoch + 2n >= committee.epoch, "UnknownCommittee");
      this.#handOver(latest, start, term);
    }
  }

  /** By the keys of `known`, or by later keys that follow from those. */
  #isSignedSince({ epoch, signers }: Header, known: Committee): boolean {
    return signers === signersOf(known) || (epoch > known.epoch && this.reaches(known));
  }

  #termAt(shard: number, epoch: bigint): Term | undefined {
    return this.#lineages.get(shard)?.findLast((term) => term.committee.epoch <= epoch);
  }

  #termOf({ shard, epoch, signers }: Header): Term | undefined {
    const term = this.#termAt(shard, epoch);
    return term !== undefined && signersOf(term.committee) === signers ? term : undefined;
  }

  #latest(shard: number): Term | undefined {
    return this.#lineages.get(shard)?.at(-1);
  }

  #handOver(latest: Term, end: Value<typeof BlockId>, next: Term): void {
    const terms = this.#lineages.get(next.committee.scope.shard) ?? [];
    if (next.introduction?.kind === "warrant" || signersOf(next.committee) !== signersOf(latest.committee)) {
      for (const term of terms.slice(terms.findLastIndex((earlier) => earlier.end !== undefined) + 1)) term.end = end;
    }
    terms.push(next);
  }
}

function lists({ charters }: Directory, charter: Warrant["charter"]): boolean {
  const hash = hashOf("charter", Charter, charter);
  return charters.some((listed) => hashOf("charter", Charter, listed) === hash);
}
