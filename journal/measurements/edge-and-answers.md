# An independent test of the edge, exit codes, tables and exports

On 2027-01-10, with real processes of a debug build, on one machine whose load average was 60 to 130. So the counts mean something, and the waits little.
The test went first by the docs, and then read the code for leads. It found no wrong amount, and no exit code 0 for a list that lacked something. It found five ways to stop gates or to add to their trouble.

## Found and mended

| What happened | Cause | Fix, and its test |
|---|---|---|
| **A gateway said `ready`, and gave up every fare.** With 38 gateways on one access key, six had refused links. The three that were tried paid 0 of 20 fares each | A key fills shard by shard, since links for reads are opened when needed. One shard that answers made a gateway ready, and shard 1 still had room when governance and shard 0 had none | `/ready` fails while three validators of a shard, or of governance, refuse its links for fares. `a_gateway_is_not_ready_while_one_shard_has_no_room_for_its_fares` |
| **A gateway that hung cost half of all fares** behind both proxies. See below | Round robin. nginx has no health checks, and haproxy needs 12 s | The fewest requests under way. `deploy/check/proxies.py` pauses a gateway |
| **haproxy kept each of those fares for an hour** after its gate had left: 89 of 89 were still there. At 5,000 fares a second they would fill its 8,000 places in 4 s, and stop the healthy gateway's gates too | It does not look at a caller's close while it waits for an answer | `option abortonclose`, after which none stayed. The same check |
| **A renewed certificate that was not valid yet was served at once.** Every new caller refused it, and `/ready` said 200 | Only its end was looked at | Both dates. `a_renewed_certificate_is_served_…` |
| **TypeScript ignored `Retry-After` for its first directory,** which is what restarted gates ask for. Told to wait 3 s, it asked 13 times in 7 s, and now 3 times | That question goes to all gateways, through objects that the retry loop never saw | `so is one that a client asks for its first directory` |
| The command refused the trial certificate of gateway.md | `openssl req -x509` makes an authority's | The recipe says `CA:FALSE`. Tried by hand |
| `credential revoke` never said to publish, and spoke of "the verb `check`" | | It names the file, the URL and the next command. No page, unit or example chains it with `&&` |
| `--total 1,700` gave "invalid digit found in string", and a half-written certificate a list of byte values | | Both name the cause. Only the first has a test |
| cli.md said that `audit` keeps its exit code when its output is lost | | It exits with 1, and the page says so |

Each of those tests failed on the build or the settings from before. The readiness rule takes three validators, so that two liars cannot take gateways out of service. It leaves out the links for reads, which a gateway that is in service
may still have to open: a thief who fills the key must not make it unready.

### One of two gateways is paused

20 fares a second for 16 s through each proxy, by the TypeScript SDK with one address and a second's patience. The pause begins after 2 s. One run each.

| Fares given up, of 320 | nginx | haproxy |
|---|---|---|
| Round robin | 145 | 111 |
| The fewest requests under way | 7 | 6 |

A short timeout for fares, with another try, would save those too. It was not built: it would send a slow shard each fare twice, and cut a `wait_ms` that the caller chose.

The check's first version passed under round robin: on a busy machine, twenty fares were paid before `SIGSTOP` had taken hold. It now waits until the process has stopped.

## What held

| Tried | Result |
|---|---|
| Both proxies under fares, while each gateway is stopped and started, and one is killed | 450 of 450 paid through each. A `feed` through nginx gave all 900 once |
| A certificate that is half written, empty, of another key or of another type; a missing key; half a chain | The earlier one was served. RSA to RSA and to Ed25519 took under 1.4 s |
| `ulimit -n 400`: 300 gates for 200 places, then 1,000 callers who stall in a handshake, then 150 gates at once | Every newcomer got in at its first try. The 100 newest gates kept their connections through the stalls |
| A gateway of a full key is killed and started | It was ready after 4 s, and no other lost its place |
| The nine scripts from the search for faults at the edge, with the stalled log and `/health` among them | All pass |
| The command and both SDKs against a gateway that refuses, restarts or hangs, and a proxy that answers 429 | They outlast a restart, and name the cause. A hang ends the command and Python 10 s after their timeout |
| `statement`, `totals`, `history`, `feed`, `verify`, `audit`, `balance` and `export` to a full disk | All exit with 1 |
| Lists that reach a gap or are behind, from a database and through a gateway | 6. Now a test on real processes: `a_list_that_reaches_a_gap_or_that_is_behind_…` |
| 35 payouts, 8 files of balances and 7 of devices, as people save or type them | No amount in plain digits was misread. See the limits below |
| The lab with `--https`, `--archives` and four faults of gateways; with `--walk-away-ms 500` | The median and the longest wait agree with `requests.csv`. 20 reconnections and 60 failovers are what 40 gates owe. Riders left after 501 to 510 ms |
| Ctrl-C of the lab as it starts, and under load with `--noise` and a paused gateway | It exits with 2 in under a second, and leaves nothing |

### Exports

Release `054f3004` made a network of two shards, and a shop was paid 3,570 fares of 1. Three archives missed the same stretch of the other shard.

| Sources | The shop has | `credit-without-debit` | `credit-unplaced` |
|---|---|---|---|
| PostgreSQL, with history files or without; both; the first from a base | 3,570 | 1,689 | 0 |
| SQLite with the history files of `054f3004`, with a base or without | 2,840 | 959 | 730 |
| That one with either PostgreSQL | 3,570 | 1,689 | 0 |
| Either kind of files with an archive that has no gap | 3,570 | 0 | 0 |

The balances of the first and the third row are equal byte for byte. In the second, the rows to settle are exactly what the shop lacks. Four seeds of the random gaps now run on PostgreSQL in CI.

## Left as it is

- **`verify` exits with 0 when the network is silent.** It has checked the signatures, and an altered receipt exits with 5. It is wrong only for three keys of a former committee, which is more than two faults, whereas an unchecked
  statement can be wrong with none. The docs of `054f3004` promise this 0, and that a verifier needs only the genesis. So 6 would break such programs to guard against a case for which they have `--online`.
- The lab's gateways outlive a `SIGKILL` of the lab. Its validators, archives and noise do not.
- The lab's `kept` and `searchable` are one gauge. Its page now says so.
- A file of two columns is read if one is named, so `Account,Debt` opens as balances. `w1,1,O00` with a letter pays 1, as does `1,２００` in wide digits. `--total` catches such slips.
- A device's name alone above the heading passes for a title in `issue`. That device gets no credential, and the count shows it.

Not tried: `roll`, a storm of thousands of gates, a host that vanishes without closing its connections, and the console.

## Tests that were changed, read a second time

| Test | Verdict |
|---|---|
| `streams::tests::nor_is_one_that_a_gap_sent_on…`, replaced by seeded exports | **Weaker.** Their moves deliver every credit first, so none is ever sent on. Restored as `a_credit_that_a_gap_sent_on_and_that_only_a_history_file_shows_counts_once`, on a whole export. The code was right |
| The guesses of `input.rs`, replaced by `a_digit_after_an_amounts_comma_…` | **Weaker.** It had dropped seven spellings, and no longer asked that the message quote the cells. Both are restored |
| The other unit tests of the export's guessing, `a_landing_that_the_base_has_judged…`, `filed_credits.rs`, `a_long_search_…` | As strict, or about code that is gone. Expected failures became exact amounts |
| `lost_tails`, `disasters`, `recovery`, `stored_7` | As strict: a step of the runbook was added, and no seed or amount changed. `history_gives_all_…` takes its exit code from the page, and the new test of lists pins both codes |
| `drawn_files.rs`, `saved_files.rs` | As strict. The total is given only where the command would demand it |
| K32, K33, hangars-5, the sixes of `revoke` and `remove`, `a_list_is_given_while_…` | Stricter |
| `flooding_with`, `a_stolen_token_turns_out_only_itself`, `a_stolen_gate_has_few_copies…`, the shortener | As strict, or stricter. The flood's bound is now asserted at once, and has a floor too |
| The shortener's bound, from 3,500 characters to 3,600 | Right. Its test could not end at 3,500, the docs follow, and the bound of `054f3004` was 4,000 |
| `a_credit_without_its_place_is_laid_to_no_shard_…`, in `fleet` | As strict for what this build finds, and it adds that such a credit is no shortfall. By reading: a row that a base of `054f3004` had guessed now shows that guess as its `from_shard`, where it was empty if several shards had lost blocks. No test has such a base |

The argument that [clocks-x2](../bugs/clocks/clocks-x2-old-reports.md#it-takes-three-faults-in-governance) takes more than two faults holds. Its page has two corrections.

Two of these were mended afterwards. A digit of any script now makes an amount doubtful. And a sender that an export of layout 7 had guessed is left blank again, with its old test put back.
