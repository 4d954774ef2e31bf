# A shared folder did not know what `32b0f75c` paid later (f8-turnkeys-4)

**Who found it.** An independent test of the clients.

**How it showed.** The new program paid once from a folder, and the old one then paid an invoice from it. The new program's retry with a key paid that again.

**Cause.** `alike/` was made from `paid/` only once.

**Fix.** `alike/seen` has the date of `paid/` when all its files were linked. If the dates differ, the files that were placed since are linked. The program's own payments move that date along, so they cause no search.

**Tests.** `one_name::a_folder_knows_what_a_program_of_format_8_…`.

**Cost.** Three more calls to the file system for a payment. A file that the old program places within the same tick of the clock as one of the new program's can still be missed.
