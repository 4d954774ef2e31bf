# The linter crawled the folders of running tests (f8-tests-x2)

**How it showed.** `make test` failed once in `biome check`, with "No such file or directory" for a validator's folder under `target/tmp`.

**Cause.** Biome's scanner looks for nested settings also in folders that it does not check, and a test that ran beside it removed one.

**Fix.** `biome.json` bars `target` from the scanner too, by `!!`.
