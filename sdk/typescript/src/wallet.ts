// Whatever signs for an account.

import { bytesToHex, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { type Address, addressOf } from "./account.js";
import { type Hex, pair, string, u64 } from "./borsh.js";
import { DemoAccount } from "./errors.js";
import { hashOf } from "./hash.js";
import { type Operation, operationId } from "./operation.js";
import { SecretKey, sign } from "./signature.js";
import { type Transfer, transferId } from "./transfer.js";

/** Whatever holds an account's key: a `Wallet`, a card, a secure element. */
export interface Signer {
  readonly address: Address;
  /**
   * The Ed25519 signature of `transferId(transfer)`. A gate may have been tampered with, so a card judges the payee and
   * the amount, and works out the id itself. It throws to refuse. It never signs a hash that it is handed.
   */
  sign(transfer: Transfer): Hex | Promise<Hex>;
}

/** The same for operations. It judges the action, and signs `operationId(operation)`. */
export interface OperationSigner {
  readonly address: Address;
  signOperation(operation: Operation): Hex | Promise<Hex>;
}

/** A key in this program's memory. */
export class Wallet implements Signer, OperationSigner {
  readonly address: Address;
  readonly #secret: SecretKey;

  /** From the 32 secret bytes of an Ed25519 key. */
  constructor(seed: Uint8Array) {
    this.#secret = new SecretKey(seed);
    this.address = addressOf(this.#secret.publicKey);
  }

  /** The secret of a new wallet. Keep it: nothing else can spend from the account. */
  static newSeed(): Uint8Array {
    return randomBytes(32);
  }

  /** An account whose key anyone can work out. Throws unless `genesis` is that of a demo network. */
  static demo(genesis: { derivedKeys: boolean }, label: DemoLabel, number: number): Wallet {
    if (genesis.derivedKeys !== true) throw new DemoAccount(`demo ${label} ${number}`);
    return new Wallet(hexToBytes(hashOf("derived", pair(string, u64), [label, BigInt(number)])));
  }

  sign(transfer: Transfer): Hex {
    return sign(transferId(transfer), this.#secret);
  }

  signOperation(operation: Operation): Hex {
    return sign(operationId(operation), this.#secret);
  }

  /** P23: see `asRider`. */
  signRiderJwt(network: Hex, account: Address, expiryS: number): string {
    const claims = { iss: bytesToHex(this.#secret.publicKey), sub: account, aud: network, exp: expiryS };
    const text = [{ alg: "EdDSA", typ: "JWT" }, claims]
      .map((it) => base64urlnopad.encode(utf8ToBytes(JSON.stringify(it))))
      .join(".");
    return `${text}.${base64urlnopad.encode(this.#secret.sign(utf8ToBytes(text)))}`;
  }
}

const DEMO_LABELS = ["wallet", "merchant"] as const;
type DemoLabel = (typeof DEMO_LABELS)[number];
/** Of each label. There is no end to the demo accounts, so not all can be known by their addresses. */
const DEMO_ACCOUNTS_RECOGNIZED = 100;
let demoAddresses: ReadonlySet<Address> | undefined;

/** Those of the first demo accounts, which are the ones that get copied from a rehearsal into a real configuration. */
export function knownDemoAddresses(): ReadonlySet<Address> {
  const first = (label: DemoLabel) =>
    Array.from({ length: DEMO_ACCOUNTS_RECOGNIZED }, (_, at) => Wallet.demo({ derivedKeys: true }, label, at).address);
  demoAddresses ??= new Set(DEMO_LABELS.flatMap(first));
  return demoAddresses;
}
