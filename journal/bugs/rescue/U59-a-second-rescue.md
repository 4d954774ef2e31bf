# A second rescue uses four more standbys (U59)

**Who found it.** A test of the runbooks. An independent test repeated it.

**How it showed.** `admin rescue`, given again just as the first had ended, replaced the four validators that had just been seated.

**Cause.** A rescue asked only for the mark `stalled`, which stays until three validators report that the shard runs.

**Fix.** Under rules 9 it is refused from the new committee's first block until that mark comes off, while five of that committee report.
We first refused it from the charter on. But newcomers that are destroyed go on counting as reporting for a while, and a rescue that has no block yet must stay open to another.

**Test.** `a_rescue_is_not_given_again_…` in the client's `governed/rescue.rs`.
