# Operators read one command, and signed another (clients-3)

**How it showed.** Escape sequences in a draft's `site` made `admin show` and `admin sign` display another command. A field's name in a
false receipt made `verify` display "paid".

**Cause.** Text from a stranger's file was printed raw.

**Fix.** A command shows any name that is not plain in quotes, escaped to ASCII. A parser's complaint about a file is kept to one line. And
`Terminal` shows people no control character but tabs and the ends of lines, nor one that turns the direction of text.

**Test.** `hostile_files` in `crates/cli/tests/security`.

**Cost.** A site with a space or an accent in its name is shown in quotes.
