# A lying gateway got the honest one's lists refused (receipts-1)

**Found by.** An independent tester of [K66](k66-a-false-read-token.md)'s fix, which caused it.

**How it showed.** After one false read token, a TypeScript client refused both of its gateways' lists for good.

**Cause.** An answer's token includes the request's. The client took that echo for the honest gateway's own word.

**Fix.** A gateway's word is what its token has beyond the one that it was sent. That costs one more parse for each page.

**Test.** "a gateway that only repeats another's false read token…" in the SDK's `balance.test.ts`.
