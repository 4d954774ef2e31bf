# Files as people save them, and words that are true

**The problem.** An independent review found these on real processes.

| What happened | What was done |
|---|---|
| Opening balances lost rows: `#N/A,700` passed for a comment, and lines that end in CR for the heading. The supply was 40, and not 3,540 | the crate `input` decodes every file, and reads tables with `csv`. A row is read, or the file is refused by its line |
| The command and the SDK called each other's receipts forgeries | both write one format, and read the old ones |
| `verify` stayed offline when it could ask | it asks, and after 2 s of silence goes by what it holds, with a warning |
| `pay --help` promised once, and a second `--state` folder paid again | the help says so |
| Under umask 077, `token remove` left a file that the gateway could not read, and the token worked | the file keeps its owner and mode, and a gateway that cannot read it is not ready |

## An independent review of the fixes

**Mended.**

- A second heading was passed over whatever its order, so two files that were joined could be read from the wrong columns. It is refused.
- `#,700` vanished as a comment. So did the heading `#,address,balance`, whose file was then refused for the lack of one. A bare `#` is now a comment only when it is alone.
- `verify --json` printed the same offline as online. It now has `rests_on`.
- `token remove` said "removed" of a token that a gateway might still honour. It now names the file, and those gateways.

**Left as it is.**

- A gateway that cannot read its tokens keeps the earlier ones. Dropping them would let one stray comma stop every gate.
- A second `--state` folder pays again. Two machines cannot sign the same bytes without sharing the nonce and the expiry, and a shard remembers a
  transfer only until its grace ends. So the promise was wrong, and not the payment.
- `# old, 7` is a comment, as it always was.
- The lab reads cells in lower case. They are keywords, accounts and names of sites, so it shows only in the wording of an error.

**Other forms of the same files.** We saved contacts, a receipt, tokens, a topology, `node.toml`, a key list and the lab's trace, faults and sites in 319 ways. None was
misread. The lab refuses two that are arguably the same file: `1e+03` for a whole number, and one site spelled in two Unicode forms.

**Tests that the fixes changed** are as strict. Those that meant an offline check now say `--offline`, or have a folder with no access key, and expect the
same. The example gates' receipts are still verified, in the new format. Three that compare `verify` with `pay` now leave out `rests_on`, and nothing else.

**Tests.** `crates/input/tests/input.rs`; `saved_files.rs` and `tokens.rs` in `crates/cli/tests/processes/`.
