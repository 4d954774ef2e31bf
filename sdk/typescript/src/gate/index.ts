// A fare gate whose state is in a folder. It needs Node's files, so it has an entry of its own, `@ridgeline/sdk/gate`.

import { Client, type Options } from "../client.js";
import type { Genesis } from "../genesis.js";
import { Folder } from "./folder.js";
import { BaseGate } from "./rules.js";
import type { GateTerms } from "./terms.js";

export type { Charge } from "./charge.js";

export interface GateOptions extends GateTerms, Omit<Options, "checkpoint"> {
  /** Where it keeps its fares. The gate locks it. */
  folder: string;
}

export class Gate extends BaseGate {
  /** Lets the folder go, once the taps under way have ended. */
  readonly close: () => Promise<void>;

  /** Throws if another gate has the folder, or it cannot be locked. */
  constructor(genesis: Genesis, options: GateOptions) {
    const folder = new Folder(options.folder);
    const client = new Client(genesis, { staysConnected: true, ...options, checkpoint: folder.readNow("checkpoint") });
    try {
      super(client, folder, options);
      folder.lock();
    } catch (error) {
      client.close();
      throw error;
    }
    this.close = () => {
      client.close();
      return folder.close();
    };
  }
}
