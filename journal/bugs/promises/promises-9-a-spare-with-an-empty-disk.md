# A spare with an empty disk was silent for good (promises-9)

**How it showed.** It ran, showed as `silent`, and took no dead seat.

**Cause.** It would be seated as recovering, so it never reported at all.

**Fix.** It reports that it is `wiped`, and `status --standbys` shows that. Governance gives it the seat of an absent validator,
where it adds no fault, and it rejoins there (R3). It is not counted among the spares, and is not chosen for a new shard or a
rescue, unless it already follows the shard that is rescued. It then rejoins in the new committee.

**Test.** `a_spare_with_an_empty_disk_takes_a_dead_seat_and_is_counted_for_nothing_else`.

**Cost.** A new condition in health reports, and a new `state` of a standby.
