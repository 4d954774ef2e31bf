# A dry run advised sending the command (shelves-2)

**How it showed.** An independent tester of the fix for [admin-6](admin-6-ctrl-c-left-a-command-unsaved.md) tried a signed `suspend` while governance was silent. It "may yet be decided", and the printed line suspended the network. Of several files, it named only the first.

**Cause.** `submit` said `unknown` whenever it could not read governance's state.

**Fix.** A dry run fails plainly. The advice names every file.

**Cost.** None.

**Test.** `a_command_that_is_interrupted_before_its_answer_…` in `processes/interrupted.rs`.
