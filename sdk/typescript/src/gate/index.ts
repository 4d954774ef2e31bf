// A fare gate whose state is in a folder. It needs Node's files, so it has an entry of its own, `@ridgeline/sdk/gate`.

import { Client, type Options } from "../client.js";
import type { Genesis } from "../genesis.js";
import { Folder } from "./folder.js";
import { BaseGate, type GateTerms } from "./rules.js";

export type { Charge } from "./rules.js";

export interface GateOptions extends GateTerms, Omit<Options, "checkpoint"> {
  /** Where it keeps its fares. The gate locks it. */
  folder: string;
}

export class Gate extends BaseGate {
  /** Lets the folder go, once the taps under way have ended. */
  readonly close: () => Promise<void>;

  /** Throws if another gate has the folder. */
  constructor(genesis: Genesis, options: GateOptions) {
    const folder = new Folder(options.folder);
    super(new Client(genesis, { ...options, checkpoint: folder.readNow("checkpoint") }), folder, options);
    folder.lock(options.warn ?? console.error);
    this.close = () => folder.close();
  }
}
