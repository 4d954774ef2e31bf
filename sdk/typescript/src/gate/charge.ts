// How a tap ends.

/** What became of a tap, or of a fare. Only for the first two is a ride given. */
export type Charge =
  /** Also for a hold that was made, and for a ride that was owed from earlier. */
  | "paid"
  /** Nobody can tell whether it was paid, and the operator bears that risk. */
  | "honoured"
  | "declined"
  /** The card is closed, has lapsed, or is over its limit. */
  | "denied"
  | "expired"
  | "never-executed"
  | "invalid"
  /** The rider should tap again. */
  | "unknown"
  /** The card's earlier fare is damaged, or is in doubt and cannot be honoured. */
  | "barred"
  /** Rule 6: the gate needs its operator. Its `advice` says whether the rider may use another. */
  | "refused";

/** Where a rider needs more than the charge's name. */
export const ADVICE: Partial<Record<Charge, string>> = {
  "never-executed": "never executed",
  unknown: "unknown, tap again",
  barred: "barred until an earlier fare is settled, see staff",
  refused: "out of service, see staff before you pay elsewhere",
};
