// Real networks for tests. Everything that a test starts ends with it.

import assert from "node:assert/strict";
import { type ChildProcessWithoutNullStreams, execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { TARGET } from "./repository.js";

export const BINARY = process.env.RIDGELINE_BINARY ?? join(TARGET, "debug/ridgeline");
export const DEADLINE_MS = 120_000;
export const PATIENT = { patienceMs: DEADLINE_MS };

export async function eventually(what: string, holds: () => boolean | Promise<boolean>): Promise<void> {
  for (const deadline = Date.now() + DEADLINE_MS; !(await holds()); await sleep(20)) {
    assert.ok(Date.now() < deadline, `waited in vain until ${what}`);
  }
}

/** An address of a test's own, so that no port is in use. */
export function privateLoopback(): string {
  return [127, randomInt(1, 255), randomInt(1, 255), randomInt(1, 255)].join(".");
}

export class Process {
  readonly #lines: string[] = [];
  #errors = "";

  constructor(readonly child: ChildProcessWithoutNullStreams) {
    createInterface({ input: child.stdout }).on("line", (line) => this.#lines.push(line));
    child.stderr.on("data", (text) => {
      this.#errors = (this.#errors + text).slice(-2_000);
    });
  }

  get #hasEnded(): boolean {
    return this.child.exitCode !== null || this.child.signalCode !== null;
  }

  type(line: string): void {
    this.child.stdin.write(`${line}\n`);
  }

  async line(): Promise<string> {
    const hasSpoken = () => this.#lines.length > 0 || this.child.stdout.readableEnded;
    await eventually(`${this.child.spawnargs.join(" ")} says more`, hasSpoken);
    return this.#lines.shift() ?? assert.fail(`${this.child.spawnargs.join(" ")} has ended:\n${this.#errors}`);
  }

  /** The next event of that name from a command that speaks JSON. */
  async event<T>(name: string): Promise<T> {
    for (;;) {
      const said = JSON.parse(await this.line());
      assert.equal(said.error, undefined);
      if (said.event === name) return said;
    }
  }

  async stop(signal: NodeJS.Signals = "SIGTERM"): Promise<void> {
    if (!this.#hasEnded && this.child.kill(signal)) await once(this.child, "exit");
  }
}

export class Network {
  readonly folder: string;
  readonly #processes: Process[] = [];

  constructor() {
    assert.ok(existsSync(BINARY), `${BINARY} is missing: run \`cargo build\`, or \`make test-web\``);
    this.folder = mkdtempSync(join(TARGET, "network."));
  }

  async init(options: string): Promise<void> {
    await this.run(`init --host ${privateLoopback()} --wallets 1000 --merchants 10 --ignore-size ${options}`);
  }

  get genesisJson(): string {
    return readFileSync(join(this.folder, "network/genesis.json"), "utf8");
  }

  /** A `ridgeline` command that ends. Returns the last thing that it said. */
  async run<T>(line: string): Promise<T> {
    const options = { cwd: this.folder, timeout: 2 * DEADLINE_MS };
    const { stdout } = await promisify(execFile)(BINARY, [...line.split(" "), "--json"], options);
    return JSON.parse(stdout.trim().split("\n").at(-1) ?? "");
  }

  /** One that does not. */
  start(line: string, ...more: string[]): Process {
    return this.spawn(BINARY, [...line.split(" "), ...more, "--json"]);
  }

  spawn(program: string, args: string[], env: NodeJS.ProcessEnv = {}): Process {
    const started = new Process(spawn(program, args, { cwd: this.folder, env: { ...process.env, ...env } }));
    this.#processes.push(started);
    return started;
  }

  /** Returns the validators' process ids, by the names of their folders. */
  async up(): Promise<Record<string, number>> {
    return (await this.start("up --ignore-size").event<{ pids: Record<string, number> }>("ready")).pids;
  }

  /** A follower hears of finality a little late, and a gateway may ask any of them. */
  async untilAllAreCurrent(shard: string): Promise<void> {
    type Survey = { shards: [{ validators: ({ final_time: number } | null)[] }] };
    const sinceUs = Date.now() * 1000;
    await eventually("all have a new block", async () => {
      const { shards } = await this.run<Survey>(`status --shard ${shard} --wait 100`);
      return shards[0].validators.every((status) => status !== null && status.final_time >= sinceUs);
    });
  }

  gateway(options: string, ...more: string[]): Promise<{ url: string; genesis: string }> {
    return this.start(`gateway --listen 127.0.0.1:0 ${options}`, ...more).event("listening");
  }

  async token(name: string, scopes: string): Promise<string> {
    return (await this.run<{ token: string }>(`token add ${name} --scope ${scopes}`)).token;
  }

  async close(): Promise<void> {
    await Promise.all(this.#processes.map((started) => started.stop()));
    rmSync(this.folder, { recursive: true, maxRetries: 5 });
  }
}
