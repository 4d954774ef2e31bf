# An export stopped at an old folder's open segment, and ignored the rest of its store (f8-vaulters-1)

**Found by** an independent test of the operator's tools. **Fixed.** `32b0f75c` has it too.

**How it showed.** An archive had been started elsewhere on its store. An export from the first host's folder was `whole`, and lacked 5 of 6 payments.

**Cause.** A reader ends at the folder's open segment, so that a store that hangs holds up no index.

**Fix.** An export first asks whether the store's last segment is that folder's. If not, it reads the store as a record of its own, and the folder too. So it does for the record beside an index.

**Test.** `export_holes::an_old_folder_does_not_hide_what_its_archive_has_put_into_the_store_from_another`.

**Cost.** Such an export indexes the last day twice.
