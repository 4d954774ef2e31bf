# Endpoints that no later command could mend (runbooks-6)

**How it showed.** `set-endpoint` with a wrong port for each of governance's seats succeeded seven times. After a restart, nobody
could reach governance.

**Cause.** Only the address's form was checked.

**Fix.** Before it sends `set-endpoint` or `add-standby`, drafted or not, `admin` makes the handshake with that address, and
refuses unless the validator's own key answers. Governance cannot dial, so this is the tool's check. It cannot tell that an
address works from the operator's machine alone.

**Test.** `an_address_at_which_the_validator_does_not_answer_is_refused`.

**Cost.** A standby must run before it is listed, which is the runbook's order. A refusal takes `--timeout`, and at most 30 s.
