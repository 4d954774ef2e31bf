# One flipped bit in the open segment ended an export in silence (f8-vaulters-2)

**Found by** an independent test of the operator's tools. **Fixed.**

**How it showed.** The export was `whole`, and lacked 7 of 8 payments. `archive --reindex` then cut the segment there, and gave up the index that still had them.

**Cause.** Every bad frame was taken for the torn end that a crash leaves.

**Fix.** A frame's checksum covers its place, so the next whole one can be found. An export reads on from there. A shard that has lost a frame, or has no later one to show that it has not, has a gap.

**At first a writer still cut the segment,** since it had signed for none of it. So one start of the archive after a disaster brought both harms back (f8-tellers-6).
Now every writer keeps a copy under `files/` before it cuts, and takes back the blocks that still follow. An export goes by the heights in that copy, and `--reindex` keeps an index until the record has reached them.

**Tests.** `export_holes::damage_before_the_last_frame_of_the_open_segment_ends_no_export_in_silence`, and `holes::an_index_is_not_given_up_for_a_record_whose_open_segment_is_damaged`.

Damage that reaches the file's end counts too, as zeros do: `export_holes::zeros_up_to_the_end_of_the_open_segment_end_no_export_in_silence`.

**Cost.** A power cut can leave such an end. An export from that record then takes `--accept-gaps`, unless another source has later blocks of every shard.

**What is left.** A file that is cut short, or a last frame whose length is damaged, cannot be told from a write that is under way.
