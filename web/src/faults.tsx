// The demo's fault buttons. Only `ridgeline demo` answers at this path, so no other console shows them.

import { useState } from "preact/hooks";
import { call } from "./api.js";
import { sentence } from "./words.js";

export const FAULTS = "v1/demo/faults";

const BUTTONS = {
  running: ["kill", "pause", "restart"],
  paused: ["kill", "resume", "restart"],
  dead: ["restart"],
};

export interface Faults {
  /** By validator's key. */
  processes: Record<string, keyof typeof BUTTONS>;
  /** Newest first. */
  events: { time: string; text: string }[];
}

export function FaultButtons({ faults, validator }: { faults: Faults; validator: string }) {
  const [refusal, setRefusal] = useState("");
  const press = (button: string) =>
    call("POST", FAULTS, "", { validator, button }).then(
      () => setRefusal(""),
      (error: Error) => setRefusal(error.message),
    );
  const state = faults.processes[validator];
  return (
    <td class="faults">
      {(state ? BUTTONS[state] : []).map((button) => (
        <button key={button} type="button" class="quiet" onClick={() => press(button)}>
          {sentence(button)}
        </button>
      ))}
      {refusal && <p role="alert">{refusal}</p>}
    </td>
  );
}
