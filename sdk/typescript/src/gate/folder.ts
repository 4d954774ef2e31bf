// A gate's store on disk.

import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { dirname, join, resolve } from "node:path";
import { type GateStore, PARTS } from "./state.js";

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
    if (status === 0) return;
    fs.closeSync(this.#handle);
    throw new Error(
      error
        ? `cannot lock ${root}, since the program \`flock\` did not run (${error.message}). Install it, and put it on the PATH`
        : `another gate has locked ${root}. Stop that one, or give this one a folder of its own`,
    );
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
    const draft = join(this.root, `${path}.new`);
    try {
      fs.writeFileSync(draft, bytes, { flush: true });
    } catch (error) {
      // On a full disk, the next fare needs the room.
      fs.rmSync(draft, { force: true });
      throw error;
    }
    await this.rename(`${path}.new`, path);
  }

  async rename(from: string, to: string): Promise<void> {
    fs.renameSync(join(this.root, from), join(this.root, to));
    for (const part of new Set([dirname(to), dirname(from)])) sync(join(this.root, part));
  }

  async remove(path: string): Promise<void> {
    fs.rmSync(join(this.root, path), { force: true });
    sync(join(this.root, dirname(path)));
  }

  /** Without the drafts that `write` was cut short in. */
  async list(part: string): Promise<string[]> {
    return fs.readdirSync(join(this.root, part)).flatMap((name) => (name.endsWith(".new") ? [] : `${part}/${name}`));
  }

  async writtenAt(path: string): Promise<number> {
    return fs.statSync(join(this.root, path)).mtimeMs;
  }

  inTurn<T>(work: () => Promise<T>): Promise<T> {
    if (this.#closed) return Promise.reject(new Error("this gate has been closed"));
    const result = this.#turn.then(work);
    this.#turn = result.catch(() => {});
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
