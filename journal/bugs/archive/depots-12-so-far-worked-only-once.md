# In a lost network, `--so-far` worked only once (depots-12)

**Found by** an independent tester of the operator's tools. **Fixed.** A statement put a credit's lost debit into the read token, and every later one waited for that.
The cause, the fix and the test are those of [depots-4](depots-4-the-old-folder-was-behind-for-ever.md).
