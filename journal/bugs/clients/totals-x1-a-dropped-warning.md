# The SDKs dropped the warning about a recovered network's first day

**Found by.** A review, by reading.

**How it showed.** That day's totals lack the earlier network's fares, and looked whole.

**Cause.** Neither SDK read the header `Whole-Since`.

**Fix.** Lines of totals and statements carry it.

**Tests.** "totals and statements say when their days began before a recovery", in the SDK's `archive.test.ts`, and its twin in Python's `test_network.py`. Both stage the header.
