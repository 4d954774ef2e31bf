# A gate opened 9 s after the tap (f8-clients-2)

**Who found it.** An independent test of the clients.

**How it showed.** Behind a gateway that hung, barriers that shared a gate, or a TypeScript gate with much patience, opened for riders who had left.

**Cause.** The 5 s counted from the signing, after the wait for the turn. TypeScript added its patience.

**Fix.** Both gates count 5 s from the call of `tap`. A tap whose turn comes later signs nothing.

**Tests.** `unused_fares::a_tap_that_has_waited_for_its_turn_…`, and the SDK's "opens for no rider who tapped over 5 s ago".
