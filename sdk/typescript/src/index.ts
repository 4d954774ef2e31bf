// README.md is the manual, and docs/formats.md gives the bytes.

export { type Address, parseAddress } from "./account.js";
export { AttestedBalance, verifyAttestedBalance } from "./attested.js";
export type { Balance } from "./balance.js";
export { decode, encode, type Hex } from "./borsh.js";
export { GOVERNANCE, type Header, headerHash, shardName } from "./certificate.js";
export { Client, type Options, type Payment } from "./client.js";
export { Committees, Introduction } from "./committees.js";
export type { Directory, Retirement } from "./directory.js";
export { DemoAccount, Invalid, type Reason, Unknown, type Verdict } from "./errors.js";
export type { Patience } from "./gateway.js";
export { type Genesis, genesisFromBytes, genesisFromJson, genesisHash } from "./genesis.js";
export { Proof } from "./hash.js";
export { Reading, verifyReading } from "./reading.js";
export { anchoredHeader, openReceipt, Receipt, verifyInHistory, verifyReceipt } from "./receipt.js";
export { formatReceipt, parseReceipt, type SavedReceipt } from "./saved.js";
export { ReadToken } from "./token.js";
export {
  expiryOf,
  type Fare,
  isPastGrace,
  SignedTransfer,
  signTransfer,
  Transfer,
  transferId,
  verifyTransfer,
} from "./transfer.js";
export { type Signer, Wallet } from "./wallet.js";
