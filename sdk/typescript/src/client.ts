// Pays and reads through gateways, trusting only the genesis.

import { AttestedAbsence, type Fate, verifyFate } from "./absence.js";
import { type Address, bucketOf, parseAddress } from "./account.js";
import { Absent } from "./answer.js";
import { Archive, nullIfAbsent } from "./archive/index.js";
import { type Balance, BalanceRead, shorten } from "./balance.js";
import { type Batching, forEachAtOnce, waves } from "./batch.js";
import { decode, type Hex } from "./borsh.js";
import { type Directory, routeOf } from "./directory.js";
import { ensure, Invalid, Unknown } from "./errors.js";
import { type Errand, type Gateway, type GatewayOptions, Gateways, Hung, type Patience } from "./gateway.js";
import { type Genesis, genesisFromBytes, genesisHash, isFirst } from "./genesis.js";
import { parseId } from "./hash.js";
import { Hearsay } from "./hearsay.js";
import type { Keyed } from "./idempotency.js";
import { proveLanding } from "./landing.js";
import { shownBy, shownByAttestation, showsAPayment } from "./observing.js";
import type { SignedOperation } from "./operation.js";
import { type EndingOf, endingOf, type Payment, type Submission } from "./outcome.js";
import { type AnyReceipt, networkOf, openReceipt, type Receipt, settlementOf } from "./receipt.js";
import { parseAnyReceipt, parseReceipt } from "./saved.js";
import { type Fare, type Intent, type Signatory, signOperation, signTransfer } from "./signing.js";
import { ReadToken } from "./token.js";
import {
  encodeTransaction,
  headOf,
  idOf,
  isOfAnotherNetwork,
  needsMoney,
  OPERATIONS,
  TRANSFERS,
  type Transaction,
  verifyTransaction,
} from "./transaction.js";
import { expiryOf, isPastGrace, millisOf, type SignedTransfer } from "./transfer.js";
import { Trust } from "./trust.js";
import { knownDemoAddresses, type Signer } from "./wallet.js";

/** The directory changes with every step of a move, and is tens of kilobytes. */
const DIRECTORY_INTERVAL_MS = 10_000;
const DOUBT_INTERVAL_MS = 1_000;
const DIRECTORY_PATIENCE_MS = 1_000;
const ABSENCE_MS = 2_000;
const SHORTENING_MS = 1_000;
/** Without an expiry, "not found" takes a gateway a second or two. */
const LOOK_UP_MS = 5_000;
/** I2: an issuer makes too many to keep their keys for long. */
const TOP_UP_KEY_DAYS = 7;

export type TopUp = Fare & Keyed & { idempotencyKey: string };

export interface Options extends GatewayOptions {
  /** What an earlier run, or another client, has seen. */
  readToken?: ReadToken;
  /**
   * What `checkpoint()` gave in an earlier run. Without one, a client must hear governance before its first fare or read.
   * An old one hides the changes of keys since, until the client hears governance again.
   */
  checkpoint?: Uint8Array | undefined;
  /**
   * Do not wait to hear governance. It is off, since keys that have left could then forge a receipt. It is only for a caller
   * who knows that none has left since the genesis (journal/decisions/switches.md).
   */
  trustGenesis?: boolean;
  /** Q4: a balance is refused if its header is older than this, or as far in the future: 10 s unless given. */
  maxHeaderAgeMs?: number;
  /** The calendar, as `Date.now` gives it. */
  now?: () => number;
}

export class Client {
  /** All that this client has seen final. Its balances include all of it, whichever shard it was on. */
  readonly readToken: ReadToken;
  /** History, the feed, statements and totals. */
  readonly archive: Archive;
  readonly hasTrustedGateway: boolean;
  readonly hasBearer: boolean;
  readonly #gateways: Gateways;
  readonly #trust: Trust;
  readonly #hearsay: Hearsay;
  readonly #now: () => number;
  readonly #maxHeaderAgeMs: number;
  readonly #isStale = (millis: number) => Math.abs(this.#now() - millis) > this.#maxHeaderAgeMs;
  readonly #stopWarming: (() => void) | undefined;
  #directoryAskedAt = -Infinity;
  #beginning: Promise<void> | undefined;

  /** It waits for nothing, so a gate can start while the network is down. */
  constructor(
    readonly genesis: Genesis,
    options: Options,
  ) {
    this.readToken = options.readToken ?? new ReadToken();
    this.#gateways = new Gateways(options, genesis.network);
    this.hasTrustedGateway = Boolean(options.trustedGateway);
    this.hasBearer = Boolean(options.bearer);
    this.#now = options.now ?? Date.now;
    this.#maxHeaderAgeMs = options.maxHeaderAgeMs ?? 10_000;
    const clock = { now: this.#now, maxHeaderAgeMs: this.#maxHeaderAgeMs };
    this.#trust = new Trust(genesis, this.#gateways, clock);
    this.#hearsay = new Hearsay(this.readToken, this.#gateways, this.#trust, clock);
    this.archive = new Archive((patience, attempt) => this.#askArchive(patience, attempt), this.#hearsay, genesis.time);
    if (options.trustGenesis) this.#trust.trustGenesis();
    if (options.checkpoint) this.#trust.restore(options.checkpoint);
    // Worked out now, so that the first rider does not wait for it.
    if (!genesis.derivedKeys) knownDemoAddresses();
    this.#stopWarming = this.#gateways.keepWarm((gateway) => this.#trust.fetchDirectory(gateway));
  }

  /** Ends the requests of one that `staysConnected`. */
  close(): void {
    this.#stopWarming?.();
  }

  /** Fetches the genesis whose hash is `pinned`. Throws `Unknown` if no gateway has that one. */
  static async connect(pinned: Hex, options: Options, patience: Patience = {}): Promise<Client> {
    const bytes = await new Gateways(options).persist(patience, async (gateway) => {
      const bytes = (await gateway.ask("/v1/genesis")).bytes();
      ensure(genesisHash(bytes) === pinned.toLowerCase(), "WrongNetwork", "its genesis is not the one that is pinned");
      return bytes;
    });
    return new Client(genesisFromBytes(bytes), options);
  }

  /** Hears governance, unless it has lately. Until then it can believe no receipt, so the first fare would do this. */
  ready(patience: Patience = {}): Promise<void> {
    return this.#persist(patience, async () => {});
  }

  /** Makes a new transfer, and sends nothing. Put it somewhere safe before you pay it. */
  sign(payer: Signer, fare: Fare & { idempotencyKey?: never }): Promise<SignedTransfer>;
  /** With an idempotency key it is a debit, which need not be kept: it is safe to sign the same anew. */
  sign(payer: Signatory, fare: Fare & Keyed & { idempotencyKey: string }): Promise<SignedOperation>;
  sign(payer: Signer | Signatory, fare: Fare & Keyed): Promise<Transaction> {
    if (fare.idempotencyKey === undefined) return signTransfer(this.genesis, payer as Signer, fare, this.#now());
    return this.signOperation(payer as Signatory, { ...fare, kind: "debit" });
  }

  /** The same for an operation. `by` is the account's own key, or one that it has authorized. */
  signOperation(by: Signatory, intent: Intent): Promise<SignedOperation> {
    return signOperation(this.genesis, by, intent, this.#now());
  }

  /**
   * Sends the same bytes until it has a verified receipt, or patience is over. It may be called any number of times
   * for one transfer, at any age: the money moves at most once. If the read token has seen a top-up of the payer, the
   * gateway holds the transfer back until that has arrived.
   */
  pay<T extends Transaction>(signed: T, patience: Patience = {}): Promise<EndingOf<T>> {
    return this.#send(signed, patience) as Promise<EndingOf<T>>;
  }

  /** As `pay`, for an operation. */
  submit(signed: SignedOperation, patience: Patience = {}): Promise<Submission> {
    return this.pay(signed, patience);
  }

  /**
   * Q10: pays once for each idempotency key, and ends as `paid` or `repeated` only once the rider's shard shows the credit.
   * Until then it is `unknown`: call it again with the same key.
   */
  async topUp(from: Signatory, order: TopUp, patience: Patience = {}): Promise<Submission> {
    ensure(order.idempotencyKey !== undefined, "BadTerms", "a top-up needs an `idempotencyKey`");
    const signed = await this.sign(from, { ...order, keyDays: order.keyDays ?? TOP_UP_KEY_DAYS });
    return this.#send(signed, patience, true) as Promise<Submission>;
  }

  /**
   * Pays or submits each, many at once, and tells `ended` of each outcome as it comes. They succeed or fail one by one. It
   * takes the next only when there is room, so a generator can sign each just in time.
   */
  payAll<T extends Transaction>(
    all: Iterable<T> | AsyncIterable<T>,
    ended: (outcome: EndingOf<T>, signed: T) => unknown,
    batching: Batching = {},
  ): Promise<void> {
    const [patience, nextWave] = [{ patienceMs: batching.patienceMs, isBatch: true }, waves(batching)];
    return forEachAtOnce(all, batching, async (signed) => {
      await nextWave();
      const outcome = await this.#send(signed, patience).catch(async (error) => {
        // Such as a `bearer` that throws. An earlier attempt may have sent it.
        await ended({ outcome: "unknown", code: "other", reason: "other", detail: `${error}` } as EndingOf<T>, signed);
        throw error;
      });
      await ended(outcome as EndingOf<T>, signed);
    });
  }

  /**
   * The verified receipt of a transfer or an operation of any age, whatever its outcome. Null is only the gateway's word
   * that it was not final when you asked. Throws `Unknown` if no archive can tell.
   */
  async lookUp(text: Hex, patience: Patience = {}): Promise<AnyReceipt | null> {
    const id = parseId(text);
    const attempt = async (gateway: Gateway, readToken: string, kind = TRANSFERS): Promise<AnyReceipt> => {
      const answer = await gateway.ask(`${kind.path}/${id}`, { readToken, turnMs: LOOK_UP_MS });
      if (kind === TRANSFERS && answer.isProblem("malformed")) return attempt(gateway, readToken, OPERATIONS);
      const { receipt: shown } = Object(answer.archived());
      if (shown instanceof Object && !("bytes" in shown)) {
        throw new Unknown(
          "unauthorized",
          "a receipt of rules 4 shows its payer's balance, so it takes the payer's `history`",
        );
      }
      await this.#trust.begin(gateway);
      const receipt = await this.#trust.receipt(decode(kind.codec, answer.bytes("receipt")), gateway, true);
      ensure(settlementOf(receipt).id === id, "WrongSubject", "the receipt is of something else");
      await this.#observe(receipt, gateway);
      return receipt;
    };
    return nullIfAbsent(this.#askArchive(patience, attempt));
  }

  /**
   * M9: five validators' signatures that it was paid, verified, for when its shard has forgotten the receipt and there is no
   * archive. Throws `Unknown` without them, which says nothing of whether it was paid.
   */
  attestedPayment(signed: Transaction, patience: Patience = {}): Promise<Uint8Array> {
    const { account, expiry } = headOf(signed);
    let paidByMs: number | undefined;
    return this.#persist({ ...patience, topic: "forgotten" }, async (gateway) => {
      const proof = await this.#attested("payment", signed, gateway, ABSENCE_MS);
      paidByMs ??= Math.min(this.#now(), millisOf(expiry));
      this.readToken.merge(await shownByAttestation(account, paidByMs, this.#trust, gateway));
      return proof;
    });
  }

  /** A proven, recent balance that includes all that the read token has seen. Throws `Unknown` if there is none. */
  async balance(account: Address, patience: Patience = {}): Promise<Balance> {
    const begin = () => ({
      read: new BalanceRead(parseAddress(account), this.readToken, this.#trust, this.#isStale),
      retractions: this.#hearsay.retractions,
    });
    let begun = begin();
    return this.#persist(patience, (gateway) => {
      if (begun.retractions !== this.#hearsay.retractions) begun = begin();
      return begun.read.attempt(gateway);
    });
  }

  /** Brings the read token's text under 4 KB, for a cookie or a header. It demands no less afterwards. Throws `Unknown` if it cannot. */
  async shortenReadToken(patience: Patience = {}): Promise<ReadToken> {
    if (this.readToken.isLong) await this.#persist(patience, (it) => shorten(this.readToken, this.#trust, it));
    return this.readToken;
  }

  /** The text of a file that `verify` and `ridgeline verify` read, for a receipt that this client has returned. */
  save(receipt: AnyReceipt): string {
    return this.#trust.save(receipt);
  }

  /**
   * A receipt file from anywhere. Throws `Invalid` if it is forged. Throws `Unknown` if governance cannot be heard,
   * if it names a later committee than any gateway knows, or if its keys have retired and no archive ties it to its
   * shard's history. See for yourself what it proves, and of which transfer.
   */
  async verify(file: Uint8Array | string, patience: Patience = {}): Promise<Receipt> {
    return this.#verify(parseReceipt(file).receipt, patience);
  }

  /** The same, for the receipt of a transfer or of an operation. */
  async verifyAny(file: Uint8Array | string, patience: Patience = {}): Promise<AnyReceipt> {
    return this.#verify(parseAnyReceipt(file).receipt, patience);
  }

  /** For a receipt that has been decoded. As `lookUp` does, it goes by governance's last word, and so mostly asks nobody. */
  async confirm<R extends AnyReceipt>(receipt: R, patience: Patience = {}): Promise<R> {
    const isOurs = networkOf(receipt) === this.genesis.network;
    const check = async (gateway: Gateway) => this.#trust.receipt(receipt, gateway, true).catch(() => null);
    // Only `verify` tells a forgery from a gateway that lags.
    return (isOurs && (await this.#persist(patience, check))) || this.#verify(receipt, patience);
  }

  async #verify<R extends AnyReceipt>(decoded: R, patience: Patience): Promise<R> {
    if (networkOf(decoded) !== this.genesis.network && !isFirst(this.genesis)) {
      const why = "it is of another network, which this one may continue. Check it with `ridgeline verify`";
      throw new Unknown("other-network", why);
    }
    await this.#gateways.persist(patience, (gateway) => this.#trust.hearGovernance(gateway));
    await this.#gateways.persist(patience, (gateway) =>
      this.#trust.requireSigners(decoded.anchor.certified.header, gateway),
    );
    this.#trust.judge(decoded);
    await this.#gateways.persist(patience, async (gateway) => {
      await this.#trust.checkOldKeys(decoded, gateway);
      await this.#observe(decoded, gateway);
    });
    return decoded;
  }

  /** Q2: no receipt is returned until the read token covers all that it shows. */
  async #observe(receipt: AnyReceipt, gateway: Gateway): Promise<void> {
    if (showsAPayment(receipt)) this.readToken.merge(await shownBy(receipt, this.#trust, gateway));
    else this.readToken.observeReceipt(receipt);
  }

  /** The newest that any gateway proves. Throws `Unknown` if none has a proof. */
  async directory(patience: Patience = {}): Promise<Directory> {
    const fetch = (gateway: Gateway) => this.#trust.fetchDirectory(gateway);
    await this.#gateways.persist(patience, (gateway) => this.#gateways.askAll(gateway.patience, fetch));
    return this.#trust.directory;
  }

  /** Who sits where, as far as this client has verified it. Keep it, and give it to the next client. */
  checkpoint(): Uint8Array {
    return this.#trust.checkpoint();
  }

  #persist<T>(patience: Errand, attempt: (gateway: Gateway) => Promise<T>): Promise<T> {
    return this.#persistOrDoubt(patience, async (gateway) => {
      await (patience.isBatch ? this.#beginTogether(gateway) : this.#trust.begin(gateway));
      return attempt(gateway).finally(() => this.#trust.wantsNews && this.#followDirectory(DOUBT_INTERVAL_MS));
    });
  }

  /** A batch's payments have one patience and no signal, so each can wait for another's question. */
  #beginTogether(gateway: Gateway): Promise<void> {
    this.#beginning ??= this.#trust.begin(gateway).finally(() => {
      this.#beginning = undefined;
    });
    return this.#beginning;
  }

  #askArchive<T>(patience: Patience, attempt: (gateway: Gateway, readToken: string) => Promise<T>): Promise<T> {
    return this.#persistOrDoubt(patience, async (gateway) => {
      if (this.readToken.isLong) {
        // A long token demands the same, and a gateway takes it unless a proxy is in the way.
        const shortened = this.shortenReadToken({ ...gateway.patience, patienceMs: SHORTENING_MS });
        await shortened.catch((error) => error instanceof Unknown || Promise.reject(error));
      }
      return attempt(gateway, this.readToken.toString());
    });
  }

  #persistOrDoubt<T>(errand: Errand, attempt: (gateway: Gateway) => Promise<T>): Promise<T> {
    return this.#gateways.persist(errand, (gateway) =>
      attempt(gateway).catch((error) => {
        if (!(error instanceof Absent)) this.#hearsay.doubt();
        throw error;
      }),
    );
  }

  /** A client that only pays must hear of changes of keys too. No fare waits for this. */
  #followDirectory(intervalMs: number): void {
    if (performance.now() < this.#directoryAskedAt + intervalMs) return;
    this.#directoryAskedAt = performance.now();
    // If it fails, a later answer gives the same cause.
    const fetch = (gateway: Gateway) => this.#trust.fetchDirectory(gateway);
    this.#gateways.askAll({ patienceMs: DIRECTORY_PATIENCE_MS }, fetch).catch(() => {});
  }

  async #send(signed: Transaction, patience: Patience, isTopUp = false): Promise<Payment | Submission> {
    let isRefused = false;
    try {
      if (isOfAnotherNetwork(signed, this.genesis.network)) {
        const advice =
          "If this one continues that, settle it with `ridgeline pay --resend FILE --database OLD_ARCHIVE`";
        throw new Unknown(
          "other-network",
          `it was signed for another network, and may have been paid there. ${advice}`,
        );
      }
      verifyTransaction(signed, this.genesis.network);
      const { account, expiry } = headOf(signed);
      const awaited = needsMoney(signed) ? this.readToken.awaitedBy(account, this.#now()) : undefined;
      const isForgotten = isPastGrace(headOf(signed), this.#now());
      const topic = isForgotten ? "forgotten" : routeOf(this.#trust.directory, bucketOf(account)).shard;
      const receipt = await this.#persist({ ...patience, topic }, async (gateway) => {
        const receipt = await this.#settle(signed, { awaited, isTopUp }, gateway, () => (isRefused = true));
        // The token learns only of a top-up that has landed, so one that is stuck holds up no other read.
        if (isTopUp && receipt) this.readToken.merge(await proveLanding(receipt, this.#trust, gateway));
        else if (receipt) await this.#observe(receipt, gateway);
        return receipt;
      });
      if (receipt === null)
        return {
          outcome: "never-executed",
          code: "never-executed",
          detail: "five validators of its shard have signed that it never ran",
        };
      // Q6: a gateway waits only with a transfer that has not expired.
      if (awaited && this.#now() < millisOf(expiry)) this.readToken.markLanded(account, awaited);
      const isNews = receipt.anchor.certified.header.directoryVersion > this.#trust.directory.version;
      if (isNews) this.#followDirectory(DIRECTORY_INTERVAL_MS);
      return endingOf(receipt);
    } catch (error) {
      if (error instanceof Invalid)
        return { outcome: "invalid", code: error.code, reason: error.verdict, detail: error.message };
      if (!(error instanceof Unknown)) throw error;
      isRefused ||= error.reason === "unauthorized";
      // If its shard has forgotten what is still live here, the clocks differ.
      const isClockWrong = error.code === "past-grace" && this.#now() <= millisOf(headOf(signed).expiry);
      return {
        outcome: "unknown",
        code: isClockWrong ? "wrong-clock" : error.code,
        reason: error.reason,
        detail: error.message,
        ...(isRefused && { isRefused }),
      };
    }
  }

  async #attested(fate: Fate, signed: Transaction, gateway: Gateway, turnMs: number): Promise<Uint8Array> {
    const head = headOf(signed);
    const path = `/v1/accounts/${head.account}/${fate}s/${idOf(signed)}?expiry=${expiryOf(head)}`;
    const shown = fate === "payment" && { signedBytes: encodeTransaction(signed) };
    const bytes = (await gateway.ask(path, { turnMs, ...shown })).bytes();
    verifyFate(fate, decode(AttestedAbsence, bytes), signed, await this.#trust.recentDirectory(gateway));
    return bytes;
  }

  /** M9: whether the gateway proves that it never ran. */
  async #isAbsent(signed: Transaction, gateway: Gateway): Promise<boolean> {
    // If its shard is down, an archive may still have its receipt.
    const turnMs = Math.min(ABSENCE_MS, ((gateway.patience.patienceMs ?? 0) * 3) / 4);
    try {
      await this.#attested("absence", signed, gateway, turnMs);
      return true;
    } catch (error) {
      if (error instanceof Hung || !(error instanceof Unknown || error instanceof Invalid)) throw error;
      return false;
    }
  }

  /** Only a proof says what happened, and never the gateway's status or `outcome`. Null if it never ran. */
  async #settle(
    signed: Transaction,
    { awaited, isTopUp }: { awaited: ReadToken | undefined; isTopUp: boolean },
    gateway: Gateway,
    onRefusal: () => void,
  ) {
    const [id, head] = [idOf(signed), headOf(signed)];
    const isForgotten = isPastGrace(head, this.#now());
    if (isForgotten && (await this.#isAbsent(signed, gateway))) return null;
    const { path, codec } = "transfer" in signed ? TRANSFERS : OPERATIONS;
    const answer = isForgotten
      ? await gateway.ask(
          `${path}/${id}?expiry=${expiryOf(head)}&network=${head.network}`,
          "transfer" in signed ? { signature: signed.signature } : {},
        )
      : await gateway.ask(isTopUp ? "/v1/top-ups" : path, {
          body: encodeTransaction(signed),
          readToken: awaited?.toString(),
        });
    if (!isForgotten && answer.blamesSender(this.#now() <= millisOf(head.expiry))) onRefusal();
    if (isForgotten && answer.isProblem("not-found")) {
      throw new Unknown("not-in-archive", "a gateway says that it was never executed, and nothing proves that");
    }
    if (isForgotten && answer.isProblem("no-archive")) {
      throw new Unknown("past-grace", "its shard has forgotten it, and this gateway has no archive to ask");
    }
    const receipt = await this.#trust.receipt(decode(codec, answer.bytes("receipt")), gateway, isForgotten);
    ensure(settlementOf(receipt).id === id, "WrongSubject", "the receipt is of something else");
    return openReceipt(receipt, signed.signature);
  }
}
