# An archive's pod could not read its contacts (deps-4)

**How it showed.** An independent tester of the dependencies read it in the manifests. A review also found that the image had no certificate authorities, so a gateway could fetch no list over HTTPS.

**Cause.** `contacts` linked into a volume that only the init container mounted.

**Fix.** The archive's container mounts it too. The Containerfile installs `ca-certificates`; no image was built to try that.

**Cost.** None.

**Test.** `links_lead_somewhere` in `deploy/check/validate.py`, for every pod.
