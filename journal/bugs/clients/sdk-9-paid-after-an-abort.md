# `payAll` paid its first item after an abort (sdk-9)

**Who found it.** An independent tester of the SDKs.

**How it showed.** A signal that had aborted already let one payment through.

**Cause.** The signal was looked at only after each item.

**Fix.** It is looked at before the first too. The other languages have no such signal.

**Cost.** None.

**Test.** "a batch whose signal has aborted already takes nothing", in `pay.test.ts`.
