# The C library opened over 5 s after the tap (f8-turnkeys-3)

**Who found it.** An independent test of the clients.

**How it showed.** With five barriers on one gate and slow taps, `open` ran 6.5 s after `rl_gate_tap`.

**Cause.** The library waited for its own lock before the gate's clock began.

**Fix.** The clock begins with the call.

**Tests.** "a late turn" in `calls.c`.

**Cost.** None.
