# Analysts could not read the views (f8-outside-6)

**Who found it.** An independent test of what Ridgeline meets outside itself.

**How it showed.** Under the unit's `UMask=0077`, the folder of `--files` had mode 700 and `views.sql` 600.

**Cause.** The modes were left to the umask, and the unit could neither name nor write another folder.

**Fix.** New folders, Parquet files and views get the group's bits whatever the umask. `RIDGELINE_FILES` names the folder, and the unit may write `/srv/history`.

**Test.** `messages::the_archives_group_can_read_its_views_whatever_the_umask`. The unit's sandbox has not been run.

**Cost.** Files that exist keep their modes. The default folder lies within the index, which stays closed to the group.
