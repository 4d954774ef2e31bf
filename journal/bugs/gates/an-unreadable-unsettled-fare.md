# `give-back` overlooked an unsettled fare that could not be read

**Found by.** An independent tester of the gates (the second turnstiles-9), on real processes.

**How it showed.** The file of a paid fare in `unsettled/` was emptied. `give-back` said that it was done.

**Cause.** It counted the fares that it could decode.

**Fix.** It counts the files, ends as `unknown`, and says how to settle a damaged one: the file's name is its card. That costs nothing.

**Test.** `give_back_is_not_done_while_an_unsettled_file_cannot_be_read`.
