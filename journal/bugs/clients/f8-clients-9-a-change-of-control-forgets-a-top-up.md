# A change of control made the client forget a top-up (f8-clients-9)

**Found by** an independent test of the SDKs.

**How it showed.** With a top-up on its way, `set-controller` went through at once, and TypeScript marked the credit as landed. The next fare was declined.

**Cause.** Two lists said what needs money. That of `await_credits` lacked changes of control and imports.

**Fix.** It goes by `Transaction::needs_money` alone.

**Test.** The end of `answers_then_reads::no_read_lacks_a_payment_…`.

**Cost.** A new key waits for a top-up of its account that the token has seen. A freeze and a close still wait for nothing.
