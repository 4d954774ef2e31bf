# A device was taken for a title (U11)

**Who found it.** An independent test of the files that users bring.

**How it showed.** `credential issue` exited with 0, and gave no credential to a device whose name stood alone above the heading.

**Cause.** A line of one cell above the heading counted as a title. A device's name is free text, so nothing tells the two apart.

**Fix.** A file of devices has no title, as a list of devices to revoke already had none. Such a line is refused by its number, with the advice to put `# ` before it.

**Test.** `saved_files::devices_that_were_sorted_above_their_heading_are_revoked_too`.
