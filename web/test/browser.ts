// Real Chromium, or the reason why there is none.

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { type Browser, chromium, type Page } from "playwright-core";
import { DEADLINE_MS } from "../../sdk/typescript/test/processes.js";
import { ROOT, TARGET } from "../../sdk/typescript/test/repository.js";

export const CONSOLE = join(ROOT, "web/dist");
const executablePath = process.env.CHROMIUM;
/** For `test`'s options. `make test-web` finds Chromium, or installs it. */
export const NEEDS_CHROMIUM = { skip: !executablePath && "no Chromium: set CHROMIUM to its path" };

export class Window {
  /** What the page threw, and what its content security policy refused. */
  readonly #faults: string[] = [];

  private constructor(
    private readonly browser: Browser,
    readonly page: Page,
  ) {
    page.context().setDefaultTimeout(DEADLINE_MS);
    page.on("pageerror", (error) => this.#faults.push(String(error)));
    page.on("console", (said) => /Content Security Policy/i.test(said.text()) && this.#faults.push(said.text()));
  }

  static async open(): Promise<Window> {
    const browser = await chromium.launch({ executablePath, args: ["--no-proxy-server"] });
    const context = await browser.newContext({ viewport: { width: 1440, height: 900 } });
    return new Window(browser, await context.newPage());
  }

  /** Into target/screenshots, for people to look at. */
  async photograph(name: string): Promise<void> {
    mkdirSync(join(TARGET, "screenshots"), { recursive: true });
    await this.page.screenshot({ path: join(TARGET, "screenshots", `${name}.png`) });
  }

  async close(): Promise<void> {
    await this.browser.close();
    assert.deepEqual(this.#faults, []);
  }
}
