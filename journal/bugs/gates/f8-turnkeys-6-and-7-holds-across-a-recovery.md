# A hold's debits were not refunded after a recovery (f8-turnkeys-6, f8-turnkeys-7)

**Who found it.** An independent test of the clients.

**How it showed.** A hold that had been debited and was still open at a recovery was called `released`, and its rider stayed 300 short. A hold that only backups had was `stuck` for good.

**Cause.** The old archive was asked as if it were alive: "still open" was read as no debits, and "behind" as a reason to wait.

**Fix.** The old archive's debits count whether or not the hold is open there. If it lacks the hold, the export's tail decides, provided that the two meet. A list of debits that reaches a gap in the hold's life is now an error, which a reading had suggested, and which has no test.

**Tests.** `paid_back::after_a_recovery_a_holds_debits_…`.

**Cost.** None.
