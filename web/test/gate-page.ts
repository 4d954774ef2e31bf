// The gate page, in front of a network of its own.

import type { TestContext } from "node:test";
import { eventually, Network } from "../../sdk/typescript/test/processes.js";
import { CONSOLE, Window } from "./browser.js";

export async function gatePage(context: TestContext) {
  const [network, window] = [new Network(), await Window.open()];
  context.after(() => Promise.all([window.close(), network.close()]));
  await network.init("--shards 1");
  await network.up();
  const { url, genesis } = await network.gateway("--anonymous pay,balance:all,operate --console", CONSOLE);
  const { page } = window;
  const tap = async (tab = page) => {
    await tab.getByRole("button", { name: /^Tap/ }).click();
    const status = tab.getByRole("status").filter({ hasText: /Open|Closed/ });
    return (await status.innerText()).replaceAll("\n", " ");
  };
  const ride = (tab = page) => eventually("it opens", async () => (await tap(tab)).startsWith("Open"));
  /** After another payment in the one shard, so that it includes all that is final by now. */
  const debited = async () => {
    await network.run("pay --from w99 --to m1 --amount 1 --allow-duplicate --timeout 100");
    return 10_000 - (await network.run<{ balance: number }>("balance w0 --timeout 100")).balance;
  };
  await page.goto(`${url}/?genesis=${genesis}#gate`);
  return { network, url, genesis, page, tap, ride, debited };
}
