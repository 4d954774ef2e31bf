// How a tap ends, and how a fare that had no ride does.

/** What became of a tap, or of a fare. Only for the first is a ride given. */
export type Charge =
  /** Also for a hold that was made. */
  | "paid"
  | "declined"
  /** The card is closed, has lapsed, or is over its limit; or its account is frozen. */
  | "denied"
  | "expired"
  | "never-executed"
  | "invalid"
  /** The rider should tap again. */
  | "unknown"
  /** The gate needs its operator: its token, its clock or its settings are wrong. */
  | "refused"
  /** It was paid, had no ride, and has been paid back. */
  | "refunded"
  /** It was a hold that had no ride, and it holds nothing now. */
  | "released";

/** Where a rider needs more than the charge's name. */
export const ADVICE: Partial<Record<string, string>> = {
  "never-executed": "never executed",
  unknown: "unknown, tap again",
  refused: "out of service, use another gate",
};

const COSTLESS: unknown[] = ["declined", "denied", "expired", "never-executed", "refunded", "released"];

/** Rule 4: whether a fare that ends so has cost its rider nothing. */
export const costsNothing = (charge: unknown): charge is Charge => COSTLESS.includes(charge);

/** Why an unused fare is not settled yet. The gate keeps it, and tries again. */
export class Setback extends Error {
  override readonly name = "Setback";
}
