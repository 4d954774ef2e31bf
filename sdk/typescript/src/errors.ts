/** The names are those of docs/formats.md, and of the test vectors. */
const REASONS = {
  Malformed: "it is not the canonical encoding of what it should be",
  BadSignature: "a signature does not match",
  WrongNetwork: "it belongs to another network",
  ZeroAmount: "the amount is zero",
  Overflow: "the legs add up to more than an amount can be",
  BadTerms: "a hold has no period, and only a debit under an authorization has `expected`, or is a capture",
  WeakKey: "an account's key is non-canonical, of small order, or off the curve",
  RepeatedSigner: "the certificate repeats a signer, or lists its signers out of order",
  NoQuorum: "the certificate has too few signatures of a kind that counts",
  NotFinal: "the certificate is only a lock: finality takes 7 votes or 5 commits",
  WrongCommittee: "it was signed for another shard or epoch",
  WrongBlock: "the certificate is for another block",
  UnknownCommittee: "nobody known has introduced the committee that signed it",
  OutsideEpoch: "it is signed by a committee whose epoch had ended",
  BadProof: "a Merkle proof does not lead to the certified root",
  WrongSubject: "the proof is about something else",
  TooLong: "it is longer than the protocol allows",
  RetiredKeys: "it is signed with keys that have been retired",
} as const;

export type Verdict = keyof typeof REASONS;

/** Why something signed or proven was refused. Whoever holds the bytes can see it for themselves. */
export class Invalid extends Error {
  override readonly name = "Invalid";
  readonly code = "invalid";

  constructor(
    readonly verdict: Verdict,
    detail: string = REASONS[verdict],
  ) {
    super(detail);
  }
}

export function ensure(holds: boolean, otherwise: Verdict, detail?: string): asserts holds {
  if (!holds) throw new Invalid(otherwise, detail);
}

/** Turns whatever a parser throws into `Malformed`. */
export function parsing<T>(detail: string, parse: () => T): T {
  try {
    return parse();
  } catch {
    throw new Invalid("Malformed", detail);
  }
}

/** A mistake in the program or its configuration. Nothing was signed. */
export class DemoAccount extends Error {
  override readonly name = "DemoAccount";

  constructor(account: string) {
    super(`${account} has a key that anyone can work out, and this is not a demo network. Use a real account`);
  }
}

export type Reason =
  | "busy"
  | "stalled"
  /** A top-up that the read token has seen has not reached the payer's shard, so the gateway held the transfer back. */
  | "awaiting-credit"
  | "too-early"
  | "timed-out"
  | "unreachable"
  /** The gateway does not take the token, or the token lacks the scope. */
  | "unauthorized"
  /** What the gateway sent is forged, or about something else. */
  | "bad-answer"
  /** Its proof was true, but too old, or left out something that the read token has seen. */
  | "stale"
  /** The shard no longer remembers the transfer, and no archive has said what became of it. */
  | "past-grace"
  /** Past its grace, and a gateway that is not trusted for that says it was never executed. It may have been paid. */
  | "not-in-archive"
  /** The receipt is signed with retired keys, and no archive has shown that its block is a true one. */
  | "retired-keys"
  /** The archive does not have enough yet. */
  | "behind"
  /** The answer may be in blocks that the archive never got. */
  | "gap"
  | "no-archive"
  /** It is of another network, such as the one before a recovery, and may have been paid there. */
  | "other-network"
  | "other";

/** The catalogue of docs/errors.md. */
export const ERROR_CODES = [
  "declined",
  "denied",
  "expired",
  "invalid",
  "never-executed",
  "unauthorized",
  "forbidden",
  "wrong-clock",
  "malformed",
  "too-large",
  "no-such-route",
  "wrong-method",
  "needs-upgrade",
  "other-network",
  "busy",
  "unreachable",
  "timed-out",
  "stalled",
  "suspended",
  "awaiting-credit",
  "past-grace",
  "stale",
  "bad-answer",
  "retired-keys",
  "not-found",
  "behind",
  "gap",
  "no-archive",
  "archive-down",
  "other",
] as const;

export type ErrorCode = (typeof ERROR_CODES)[number];

export function codeOf(reason: Reason): ErrorCode {
  if (reason === "too-early") return "wrong-clock";
  return reason === "not-in-archive" ? "not-found" : reason;
}

/** No proof came. The reason is the last thing that stood in the way, and proves nothing. */
export class Unknown extends Error {
  override readonly name = "Unknown";

  constructor(
    readonly reason: Reason,
    detail: string,
    readonly code: ErrorCode = codeOf(reason),
  ) {
    super(detail);
  }
}
