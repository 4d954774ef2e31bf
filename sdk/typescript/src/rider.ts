// P23: an app needs no token, since the account's own key or one of its cards signs a short JWT.

import { type Address, parseAddress } from "./account.js";
import type { Hex } from "./borsh.js";
import type { Wallet } from "./wallet.js";

/** A gateway takes up to 300, so this bears a clock that is two minutes wrong either way. */
const [LIFETIME_S, RENEW_EVERY_S] = [180, 60];

/** A `bearer` for gateways with `--riders`. It reads that account, and submits what this key signs for it. */
export function asRider(
  key: Pick<Wallet, "address" | "signRiderJwt">,
  account: Address = key.address,
): (network: Hex) => string {
  const rider = parseAddress(account);
  let last: { network: Hex; expiryS: number; jwt: string } | undefined;
  return (network) => {
    const expiryS = Math.floor(Date.now() / 1000 / RENEW_EVERY_S) * RENEW_EVERY_S + LIFETIME_S;
    if (last?.network !== network || last.expiryS !== expiryS) {
      last = { network, expiryS, jwt: key.signRiderJwt(network, rider, expiryS) };
    }
    return last.jwt;
  };
}
