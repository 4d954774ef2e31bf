// D9: whom a lien pays.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addressOf } from "../src/account.js";
import { creditorOf } from "../src/authorization.js";

const address = (byte: number) => addressOf(new Uint8Array(32).fill(byte));
const [debtor, creditor, present] = [address(1), address(7), address(9)];
const payees = "331b846a7a8b59bd10f91fe89c9a8a7621528d6ab4f7d732c6c00d24318d48ae";

test("a lien pays its key, or else the creditor that its id holds", () => {
  assert.equal(creditorOf({ id: "ab".repeat(32), key: creditor, payees }, debtor), creditor);
  assert.equal(creditorOf({ id: "06".repeat(32), key: present, payees }, debtor), creditor);
});
