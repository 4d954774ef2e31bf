// M6: the platform's Ed25519 may be believed only if it accepts nothing that ZIP-215 refuses.

import assert from "node:assert/strict";
import { test } from "node:test";
import { oddCases, putToTheTest } from "./odd-points.js";
import { VECTORS, VERDICTS } from "./repository.js";

test("Node accepts no signature that ZIP-215 refuses, and the library judges those that Node refuses", async () => {
  const { wronglyAccepted, misjudged, accepted } = await putToTheTest(oddCases(VECTORS, VERDICTS));
  assert.deepEqual({ wronglyAccepted, misjudged }, { wronglyAccepted: [], misjudged: [] });
  for (const count of [accepted.node, accepted.webCrypto]) assert.ok(count > 0 && count < accepted.sdk, `${count}`);
});
