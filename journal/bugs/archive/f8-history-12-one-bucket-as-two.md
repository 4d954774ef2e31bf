# One bucket counted as two, and two as one (f8-history-12, f8-outside-7)

**Found by** two independent tests. **Fixed.**

**How it showed.** Two archives in one bucket both signed if one's `AWS_ENDPOINT` ended in `/`. Two on different servers did not sign if they named those in `AWS_ENDPOINT_URL_S3`.

**Cause.** An archive reported the text of one variable, which was not always the one in use.

**Fix.** It reports the endpoint that is used, and a random id from the file `ridgeline-bucket-id` at the bucket's root, which the first archive there makes. Two that share either are not apart. The endpoint stays for archives of the last release, and for keys that do not reach the root.

**Test.** `stores::archives_are_apart_by_their_buckets_and_not_by_their_addresses`.

**Cost.** One small file, read once a minute. Two servers that have the same address and bucket name, as seen from two machines, still count as one.
