// A gate's store on disk.

import { spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { dirname, join, resolve } from "node:path";
import { type GateStore, PARTS, SPARE } from "./state.js";

const UNSETTLED = "unsettled";

export class Folder implements GateStore {
  /** The lock lasts while this is open, so it ends with the process, however that ends. */
  #handle = -1;
  #turn: Promise<unknown> = Promise.resolve();
  #closed: Promise<void> | undefined;

  constructor(private readonly root: string) {}

  /** Makes it, if need be. */
  lock(): void {
    const { root } = this;
    for (const part of PARTS) make(resolve(root, part));
    this.#handle = fs.openSync(root, "r");
    // Node has no flock(2). This is the Rust gate's lock too.
    const { error, status } = spawnSync("flock", ["-n", "3"], { stdio: ["ignore", "ignore", "inherit", this.#handle] });
    if (status === 0) {
      this.#recoverSpare();
      return;
    }
    fs.closeSync(this.#handle);
    throw new Error(
      error
        ? `cannot lock ${root}, since the program \`flock\` did not run (${error.message}). Install it, and put it on the PATH`
        : `another gate has locked ${root}. Stop that one, or give this one a folder of its own`,
    );
  }

  /** If a power cut has undone its renaming, its fare may have been sent. */
  #recoverSpare(): void {
    if (fs.statSync(this.#spare, { throwIfNoEntry: false })?.size) {
      fs.renameSync(this.#spare, join(this.root, "unused", randomBytes(16).toString("hex")));
      this.#sync("unused");
    }
    this.#syncWithSpare();
  }

  close(): Promise<void> {
    this.#closed ??= this.inTurn(async () => fs.closeSync(this.#handle));
    return this.#closed;
  }

  readNow(path: string): Uint8Array | undefined {
    const file = join(this.root, path);
    return fs.statSync(file, { throwIfNoEntry: false }) && fs.readFileSync(file);
  }

  async read(path: string): Promise<Uint8Array | undefined> {
    return this.readNow(path);
  }

  async write(path: string, bytes: Uint8Array): Promise<void> {
    const isFare = dirname(path) === UNSETTLED;
    if (isFare) this.#readySpare();
    const draft = isFare ? this.#spare : join(this.root, `${path}.new`);
    try {
      fs.writeFileSync(draft, bytes, { flush: true });
      fs.renameSync(draft, join(this.root, path));
    } catch (error) {
      // On a full disk, the next fare needs the room.
      fs.rmSync(draft, { force: true });
      throw error;
    }
    if (!isFare) sync(join(this.root, dirname(path)));
  }

  async rename(from: string, to: string): Promise<void> {
    fs.renameSync(join(this.root, from), join(this.root, to));
    for (const part of new Set([dirname(to), dirname(from)])) this.#sync(part);
  }

  async remove(path: string): Promise<void> {
    fs.rmSync(join(this.root, path), { force: true });
    this.#sync(dirname(path));
  }

  /** Without the spare, and the drafts that `write` was cut short in. */
  async list(part: string): Promise<string[]> {
    const names = fs.existsSync(join(this.root, part)) ? fs.readdirSync(join(this.root, part)) : [];
    return names.flatMap((name) => (name.includes(".") ? [] : `${part}/${name}`));
  }

  /** Rule 1: a fare is written into a file that is there already, so that it takes one sync. Its new name needs none. */
  get #spare(): string {
    return join(this.root, SPARE);
  }

  #sync(part: string): void {
    if (part === UNSETTLED) this.#syncWithSpare();
    else sync(join(this.root, part));
  }

  #readySpare(): void {
    if (!fs.existsSync(this.#spare)) this.#syncWithSpare();
  }

  #syncWithSpare(): void {
    try {
      fs.closeSync(fs.openSync(this.#spare, "a"));
    } catch {
      // If there is no room for it, the next fare fails for lack of room too.
    }
    sync(dirname(this.#spare));
  }

  inTurn<T>(work: () => Promise<T>): Promise<T> {
    if (this.#closed) return Promise.reject(new Error("this gate has been closed"));
    const result = this.#turn.then(work);
    this.#turn = result.finally(() => this.#closed || this.#readySpare()).catch(() => {});
    return result;
  }
}

/** A new folder outlasts a power cut only once the one that names it is synced. */
function make(folder: string): void {
  if (fs.existsSync(folder)) return;
  make(dirname(folder));
  fs.mkdirSync(folder, { recursive: true });
  sync(dirname(folder));
}

function sync(folder: string): void {
  const handle = fs.openSync(folder, "r");
  fs.fsyncSync(handle);
  fs.closeSync(handle);
}
