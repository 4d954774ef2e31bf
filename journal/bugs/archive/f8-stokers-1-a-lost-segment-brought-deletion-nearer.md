# One lost segment made `--delete-after` delete history within the limit (f8-stokers-1)

**Found by** an independent test of the archive's holes. **Fixed.**

**How it showed.** With a limit of 48 s and one segment missing, 30 whole segments went at once. The youngest was 10 s old.

**Cause.** The search for a height took a segment without a readable head for an early one, and so ended at it. A reader then fails. The deletion reads nothing, and kept the record only from there on.

**Fix.** Such a segment is early only if it is deleted, or if the next readable head is early. In doubt, the search goes further back.

**Test.** `retention::a_lost_segment_brings_no_deletion_nearer` damages and removes each segment in turn.

**Cost.** A deletion that ends at a hole keeps one segment more.
