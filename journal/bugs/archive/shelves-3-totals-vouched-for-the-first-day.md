# Totals of several days vouched for an unchecked first movement (shelves-3)

**How it showed.** An independent tester of the changes to the archive found it. With the first movement lost and no `openings/`, two days' totals said `Unchecked: false`.

**Cause.** Each day's verdict replaced that of the day before.

**Fix.** The doubt of any day is kept.

**Cost.** None.

**Test.** `nor_do_totals_of_several_days_vouch_…` in `checked_lists.rs`.
