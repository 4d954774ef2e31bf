// M5, G1: follows the committees and the directory from the genesis, by certificates alone.
//
// Only governance speaks for the network. A ledger shard's newer copy of the directory, and a shard's successions, may be
// the work of keys that have left. So they last only while governance's own directory does not show that.

import { type Address, bucketOf } from "./account.js";
import { AttestedBalance, verifyAttestedBalance } from "./attested.js";
import { decode, encode, type Hex, list, option, pair, struct } from "./borsh.js";
import { type Committee, GOVERNANCE, type Header, shardName, slotOf } from "./certificate.js";
import { Committees, Introduction } from "./committees.js";
import { Directory, directoryHash, type Retirement, retirementOf, routeOf } from "./directory.js";
import { ensure, Invalid, Unknown, type Verdict } from "./errors.js";
import type { Gateway, Gateways } from "./gateway.js";
import type { Genesis } from "./genesis.js";
import { Proof } from "./hash.js";
import { Reading, verifyReading } from "./reading.js";
import { type AnyReceipt, accountOf, anchoredHeader, verifyInHistory, verifyReceipt } from "./receipt.js";
import { formatReceipt } from "./saved.js";
import { millisOf } from "./transfer.js";

/** A client that is in use asks governance this often even without news, which a thief would hide. */
const REFRESH_AFTER_MS = 60_000;
/** One that has been idle, or starts from a checkpoint, gives governance a moment before it goes by so old a word. */
const [OLD_AFTER_MS, MOMENT_MS] = [2 * REFRESH_AFTER_MS, 300];
/** How long to wait for word of whether a shard has retired. */
const RETIREMENT_MS = 1_000;
/** What a false succession or a false copy makes of a true answer. */
const DOUBTS: Verdict[] = ["UnknownCommittee", "OutsideEpoch", "RetiredKeys"];

export const Checkpoint = struct({ introductions: list(Introduction), directory: option(pair(Directory, Reading)) });

export interface Clock {
  now: () => number;
  maxHeaderAgeMs: number;
}

export class Trust {
  readonly #network: Hex;
  readonly #committees: Committees;
  /** What governance itself has last proved. There is no proof for the genesis. */
  #vouched: { directory: Directory; proof?: Reading };
  /** The date of governance's latest word. Until there is one, no answer is taken. */
  #heardAt: number | undefined;
  #copy: { directory: Directory; header: Header } | undefined;
  #isInDoubt = false;
  #lastCheckpoint: { parts: unknown[]; bytes: Uint8Array } | undefined;
  /** When governance was last given its moment, and the end of that. */
  #moment = { at: -Infinity, end: Promise.resolve() };

  constructor(
    { network, directory }: Genesis,
    private readonly gateways: Gateways,
    private readonly clock: Clock,
  ) {
    this.#network = network;
    this.#committees = new Committees(directory.committees);
    this.#vouched = { directory };
  }

  /** The newest that has been proven. */
  get directory(): Directory {
    return (this.#copy ?? this.#vouched).directory;
  }

  /** A ledger shard's copy may be false, so what cannot be taken back goes by this one. */
  get governancesDirectory(): Directory {
    return this.#vouched.directory;
  }

  /** Whether governance should be asked, in the background. */
  get wantsNews(): boolean {
    if (this.#heardAt === undefined) return false;
    return this.#isInDoubt || this.#copy !== undefined || this.clock.now() - this.#heardAt > REFRESH_AFTER_MS;
  }

  trustGenesis(): void {
    this.#heardAt = this.clock.now();
  }

  checkpoint(): Uint8Array {
    const { directory, proof } = this.#vouched;
    const introductions = this.#committees.introductions();
    const heard = this.#heardAt === undefined ? undefined : proof;
    // A gate asks every second, and a large directory takes longer to encode than a rider should wait.
    const [parts, last] = [[heard, ...introductions], this.#lastCheckpoint];
    if (last?.parts.length === parts.length && parts.every((it, at) => it === last.parts[at]))
      return last.bytes.slice();
    const bytes = encode(Checkpoint, { introductions, directory: heard ? [directory, heard] : null });
    this.#lastCheckpoint = { parts, bytes };
    return bytes.slice();
  }

  /** Takes whatever verifies. One that is damaged costs only fetching it again. */
  restore(bytes: Uint8Array): void {
    const unlessInvalid = (step: () => void) => {
      try {
        step();
      } catch (error) {
        if (!(error instanceof Invalid)) throw error;
      }
    };
    unlessInvalid(() => {
      const { introductions, directory } = decode(Checkpoint, bytes);
      for (const introduction of introductions) unlessInvalid(() => this.#committees.admit(introduction));
      if (directory === null) return;
      const [listing, proof] = directory;
      // It may be older than the committees.
      verifyReading(proof, this.#committees);
      ensure(proof.at.header.shard === GOVERNANCE && directoryHash(listing) === proof.roots.directory, "BadProof");
      this.#vouch(listing, proof);
      this.#heardAt = millisOf(proof.at.header.time);
    });
  }

  /** An old directory hides a change of keys, and a shard's old keys can sign a header of any date. */
  async hearGovernance(gateway: Gateway): Promise<void> {
    // The attempt's own gateway must learn of a `Retry-After`.
    await this.gateways.askAll(gateway.patience, (each) => this.#hear(each.url === gateway.url ? gateway : each));
  }

  async #hear(gateway: Gateway): Promise<void> {
    const { shard, time } = await this.fetchDirectory(gateway);
    if (shard !== GOVERNANCE) throw new Unknown("stale", "no recent header of governance shows which keys sit now");
    if (!this.#isRecent(millisOf(time))) {
      throw new Unknown(
        "stale",
        "no recent header of governance shows which keys sit now; check this machine's clock",
        "wrong-clock",
      );
    }
  }

  /** Before anything is sent: a rider is not charged by a client that could believe no receipt. */
  async begin(gateway: Gateway): Promise<void> {
    if (this.#heardAt === undefined) return this.hearGovernance(gateway);
    const now = this.clock.now();
    if (this.#vouched.proof && now - Math.max(this.#heardAt, this.#moment.at) > OLD_AFTER_MS) {
      const asked = this.gateways.askAll({ patienceMs: MOMENT_MS }, (each) => this.#hear(each)).catch(() => {});
      this.#moment = { at: now, end: Promise.race([asked, new Promise<void>((end) => setTimeout(end, MOMENT_MS))]) };
    }
    await this.#moment.end;
  }

  /** `isOld`: only an archive has it. Otherwise its shard can prove it again, under the keys that sit now. */
  async receipt<R extends AnyReceipt>(receipt: R, gateway: Gateway, isOld: boolean): Promise<R> {
    const { header } = receipt.anchor.certified;
    await this.#maySpeakFor(header, bucketOf(accountOf(receipt)), gateway);
    await this.#noting(async () => {
      await this.meetSigners(header, gateway);
      await this.#committees.prepare(receipt.anchor.certified);
      this.verifyReceipt(receipt);
      ensure(isOld || !this.#isSuperseded(header), "RetiredKeys");
    });
    await this.checkOldKeys(receipt, gateway);
    return receipt;
  }

  /** Throws `Invalid` only if no false succession can be the cause. */
  judge(receipt: AnyReceipt): void {
    const { shard, epoch } = receipt.anchor.certified.header;
    try {
      this.verifyReceipt(receipt);
    } catch (error) {
      const isOld = epoch < (this.#listed(shard)?.epoch ?? 0n);
      if (!(isOld && error instanceof Invalid && DOUBTS.includes(error.verdict))) throw error;
      throw new Unknown(
        "retired-keys",
        "it is of an epoch whose keys have left, and its committee is not the known one",
      );
    }
  }

  save(receipt: AnyReceipt): string {
    return formatReceipt(receipt, this.#committees);
  }

  verifyReceipt(receipt: AnyReceipt): void {
    verifyReceipt(receipt, this.#network, this.#committees);
  }

  /**
   * Whoever has gathered keys that no longer sit can sign a header of any height and time. So their receipts count only
   * with a proof from an archive that the block is in the shard's true history.
   */
  async checkOldKeys(receipt: AnyReceipt, gateway: Gateway): Promise<void> {
    const { header } = receipt.anchor.certified;
    if (!this.#hasRetiredKeys(header)) return;
    try {
      const { height, root } = await this.#historyOf(header.shard, gateway);
      const span = `height=${anchoredHeader(receipt).height}&until=${height}`;
      const answer = await gateway.ask(`/v1/shards/${shardName(header.shard)}/history-proof?${span}`);
      verifyInHistory(receipt, root, decode(Proof, answer.bytes()));
    } catch (error) {
      if (!(error instanceof Invalid || error instanceof Unknown)) throw error;
      const detail = `its keys have retired, and nothing ties it to shard ${header.shard}'s history: ${error.message}`;
      throw new Unknown("retired-keys", detail);
    }
  }

  /** `account`: whose balance was asked for, if anybody's. */
  async reading(bytes: Uint8Array, gateway: Gateway, account?: Address): Promise<Reading> {
    const reading = decode(Reading, bytes);
    if (account) await this.#maySpeakFor(reading.at.header, bucketOf(account), gateway);
    await this.#noting(async () => {
      await this.meetSigners(reading.at.header, gateway);
      await this.#committees.prepare(reading.at);
      this.#verifyReading(reading);
    });
    return reading;
  }

  /** Q7. `reading` must have come from `reading()`, which sees to it that its keys still sit. */
  attestedBalance(bytes: Uint8Array, reading: Reading): AttestedBalance {
    const attested = decode(AttestedBalance, bytes);
    verifyAttestedBalance(attested, reading, this.#committees);
    return attested;
  }

  /** Governance's own, of the last few seconds. */
  async recentDirectory(gateway: Gateway): Promise<Directory> {
    if (!this.#isRecent(this.#heardAt ?? -Infinity)) await this.hearGovernance(gateway);
    return this.#vouched.directory;
  }

  /** Returns the header that proved the gateway's copy, which may be of any age. */
  async fetchDirectory(gateway: Gateway): Promise<Header> {
    const { directory: held, proof } = this.#vouched;
    const knownDirectory = proof?.roots.directory;
    const answer = await gateway.ask("/v1/directory", { knownDirectory });
    const reading = decode(Reading, answer.bytes("reading"));
    const { header } = reading.at;
    await this.#fetchSigners(header, gateway);
    this.#verifyReading(reading);
    const directory = reading.roots.directory === knownDirectory ? held : decode(Directory, answer.bytes());
    ensure(directory === held || directoryHash(directory) === reading.roots.directory, "BadProof");
    const isInPlace = directory.committees.every(({ scope }, slot) => slotOf(scope.shard) === slot);
    const [governance] = directory.committees;
    ensure(isInPlace && governance !== undefined, "BadProof");

    if (header.shard !== GOVERNANCE) {
      if (directory.version <= this.directory.version) return header;
      // It must not cut us off from governance. If it is true, governance's own successions bear it out.
      await this.#fetchCommittees(GOVERNANCE, () => !this.#committees.reaches(governance), gateway);
      ensure(this.#committees.reaches(governance), "UnknownCommittee");
      this.#verifyReading(reading);
      if (directory.version > this.directory.version) this.#copy = { directory, header };
    } else if (directory.version >= this.#vouched.directory.version) {
      this.#vouch(directory, reading);
      if (this.#isRecent(millisOf(header.time))) [this.#heardAt, this.#isInDoubt] = [millisOf(header.time), false];
    }
    return header;
  }

  #vouch(directory: Directory, proof: Reading): void {
    this.#vouched = { directory, proof };
    this.#forgetFalseLineages();
    const copy = this.#copy;
    const isRefuted = (header: Header) => !this.#committees.knowsSigners(header) || this.#hasLeft(header, directory);
    if (copy && (copy.directory.version <= directory.version || isRefuted(copy.header))) this.#copy = undefined;
  }

  /** Says whether there were any. */
  #forgetFalseLineages(among = this.#vouched.directory.committees): boolean {
    const [committees, { directory }] = [this.#committees, this.#vouched];
    const contradicted = among.filter(
      (listed) => committees.contradicts(listed) || committees.hasFalseWarrant(listed.scope.shard, directory),
    );
    for (const { scope } of contradicted) this.#committees.forget(scope.shard);
    return contradicted.length > 0;
  }

  /** A shard's old keys must not answer for another shard's accounts. An account may have moved, so ask governance. */
  async #maySpeakFor({ shard }: Header, bucket: number, gateway: Gateway): Promise<void> {
    const isOwner = routeOf(this.#vouched.directory, bucket).shard === shard;
    if (!isOwner && !this.#isRecent(this.#heardAt ?? -Infinity)) await this.hearGovernance(gateway);
  }

  async #noting(verify: () => Promise<void>): Promise<void> {
    try {
      await verify();
    } catch (error) {
      this.#isInDoubt ||= error instanceof Invalid && DOUBTS.includes(error.verdict);
      throw error;
    }
  }

  #isRecent(millis: number): boolean {
    return Math.abs(this.clock.now() - millis) <= this.clock.maxHeaderAgeMs;
  }

  #listed(shard: number): Committee | undefined {
    return this.#vouched.directory.committees[slotOf(shard)];
  }

  /** Learns the committee that signed `header`, if the gateway can show it. */
  async meetSigners(header: Header, gateway: Gateway): Promise<void> {
    try {
      await this.#fetchSigners(header, gateway);
    } catch (error) {
      if (!(error instanceof Invalid && error.verdict === "RetiredKeys")) throw error;
      // A warrant by old keys is true if a newer directory lists it.
      await this.fetchDirectory(gateway);
      await this.#fetchSigners(header, gateway);
    }
    // A rescue may have passed over the committee that our directory names (G5).
    const isNewer = header.directoryVersion > this.directory.version;
    if (isNewer && this.#isSuperseded(header)) await this.fetchDirectory(gateway);
  }

  /** A gateway that lags has not heard of the newest keys, so its silence about them proves no forgery. */
  async requireSigners(header: Header, gateway: Gateway): Promise<void> {
    await this.meetSigners(header, gateway);
    if (this.#lacksSigners(header)) {
      throw new Unknown("stale", `no gateway has shown which keys sit in epoch ${header.epoch} of its shard`);
    }
  }

  /** A lineage that has not reached governance's word may be false, and so tells nothing against a header. */
  #lacksSigners(header: Header): boolean {
    const isUnproven = this.#isBehind(header.shard) && !this.#committees.knowsSigners(header);
    return isUnproven || this.#committees.lacksSigners(header);
  }

  #isBehind(shard: number): boolean {
    const listed = this.#listed(shard);
    return listed !== undefined && !this.#committees.reaches(listed);
  }

  async #fetchSigners(header: Header, gateway: Gateway): Promise<void> {
    const { shard } = header;
    const isLacking = () => this.#lacksSigners(header);
    const mayBeFalse = isLacking() && this.#isBehind(shard) && this.#committees.latestEpoch(shard) > 0n;
    await this.#fetchCommittees(shard, isLacking, gateway).catch((error) => {
      if (!(mayBeFalse && error instanceof Invalid)) throw error;
    });
    // What we held may be why nothing follows from it.
    if (mayBeFalse && isLacking() && this.#isBehind(shard)) {
      this.#committees.forget(shard);
      await this.#fetchCommittees(shard, isLacking, gateway);
    }
  }

  /** Fetches the shard's later committees, for as long as there are more and they are lacking. */
  async #fetchCommittees(shard: number, isLacking: () => boolean, gateway: Gateway): Promise<void> {
    let known = -1n;
    while (known < this.#committees.latestEpoch(shard) && isLacking()) {
      known = this.#committees.latestEpoch(shard);
      const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/committees?after=${known}`);
      let last = known;
      for (const bytes of answer.listOfBytes("introductions")) {
        const introduction = decode(Introduction, bytes);
        const { scope, epoch } = introduction.kind === "warrant" ? introduction.charter.committee : introduction.next;
        if (scope.shard !== shard || epoch <= last) break;
        last = epoch;
        this.#admit(introduction, shard);
        // Each takes milliseconds, and a rider may be waiting.
        await new Promise((resolve) => setTimeout(resolve));
      }
    }
  }

  #admit(introduction: Introduction, shard: number): void {
    // A warrant brings governance's successions with it.
    const listed = [shard, GOVERNANCE].flatMap((it) => this.#listed(it) ?? []);
    try {
      this.#committees.admit(introduction, this.#vouched.directory);
    } finally {
      ensure(!this.#forgetFalseLineages(listed), "RetiredKeys");
    }
  }

  #verifyReading(reading: Reading): void {
    verifyReading(reading, this.#committees);
    ensure(!this.#hasRetiredKeys(reading.at.header), "RetiredKeys");
  }

  get directories(): Directory[] {
    return [this.#vouched.directory, this.directory];
  }

  #isSuperseded(header: Header): boolean {
    return this.directories.some((directory) => this.#committees.isSuperseded(header, directory));
  }

  #hasRetiredKeys(header: Header): boolean {
    // A copy must not cut us off from governance. What a true one says of its keys, its own successions have shown.
    const directories = header.shard === GOVERNANCE ? [this.#vouched.directory] : this.directories;
    return directories.some((directory) => this.#hasLeft(header, directory));
  }

  #hasLeft(header: Header, directory: Directory): boolean {
    return retirementOf(directory, header.shard) !== undefined || this.#committees.isSuperseded(header, directory);
  }

  /** As governance recorded it when the shard retired, or else as the shard's present keys sign it. */
  async #historyOf(shard: number, gateway: Gateway): Promise<Retirement["history"]> {
    const recorded = () => retirementOf(this.#vouched.directory, shard)?.history;
    const askGovernance = () =>
      this.gateways.askAll({ patienceMs: RETIREMENT_MS }, (it) => this.#hear(it)).catch(() => {});
    // A shard that has retired since governance was last heard answers no more.
    if (!recorded() && !this.#isRecent(this.#heardAt ?? -Infinity)) await askGovernance();
    try {
      return recorded() ?? (await this.#presentHistoryOf(shard, gateway));
    } catch (error) {
      await askGovernance();
      return recorded() ?? Promise.reject(error);
    }
  }

  async #presentHistoryOf(shard: number, gateway: Gateway): Promise<Retirement["history"]> {
    const answer = await gateway.ask(`/v1/shards/${shardName(shard)}/reading`);
    const { header } = (await this.reading(answer.bytes("reading"), gateway)).at;
    ensure(header.shard === shard, "WrongSubject");
    return { height: header.height - 1n, root: header.history };
  }
}
