# Exit code 0 means that it was checked

**The problem.** Behind nginx, `statement --gateway` wrote 39,000 of 60,003 lines and exited with 0. nginx speaks HTTP/1.0 to its upstream, where a connection that ends is a body that ends.
Other commands warned of what they had not checked, and exited with 0 too. A script reads no warning. [An earlier pass](honest-commands.md) had left those on purpose.

**The rule.** A command that could not check its result prints what it has, and exits with 6. One that is run for its answer fails if that was not printed.

## A statement shows that it is whole

| Option | Verdict |
|---|---|
| Tell operators to set `proxy_http_version 1.1` | the default stays wrong |
| A trailer, or a checksum line | proxies drop trailers, and a new line breaks readers of the CSV |
| A `Content-Length` | the gateway would hold a whole statement before it sends any |
| **The last line, which is there already** | chosen. It is written only once all has reconciled, and no reference can hold a line end, so no payer can forge it |

The command prints only whole lines, so a cut cannot leave a smaller amount. Totals end each day with such a line, but they are sent with their length.

Once `unchecked` is a failure, the 2 s that a proof was given would fail honest runs on a busy machine. So commands, and a gateway's statements and totals, wait as long as the caller allows.

## What was read

| Command | Found |
|---|---|
| `statement`, `totals` | a cut download, and ends that no validator had confirmed. Now 1 and 6. So the last statement of a stopped network exits with 6 |
| `history` | 0 for a page that was unchecked, behind, or reached back to a gap. "There are no more" could pass for "not paid". Now 6. The time before a recovered network opened is no gap |
| `token remove`, `credential revoke` | 0 with no gateway named ([K32](../bugs/operators/k32-a-gateway-without-the-new-file.md)). Now 6. `revoke && publish` no longer publishes, but it fails loudly, where the other way a stolen device went on paying after a success |
| `roll` | 0 though a silent standby was not seen to restart, perhaps onto no new build. Now 6 |
| `status`, `audit`, `verify`, `lookup`, `deploy`, `admin show`, a plan of `admin` | a warning and 0 when standard output was full. Now 1, and a command whose plan was lost is not sent |
| `admin`, otherwise | nothing. It follows its work, and has validators confirm what it takes away. `--no-wait` says what it skips |
| `up`, `trust-disk`, `muster`, `standby`, `keygen`, `token add`, `credential issue` | nothing. Their result is a file or a process of this machine, and errors in writing it are returned |
| `backup`, `restore`, `restore-archive` | nothing. Each checks its copy. A backup of a log that has lost its end is a true copy, and warns |
| `balance`, `authorizations`, `contacts` | nothing. Each is proven, or fails |
| `feed` | 0 after `--count`, though a gap may have hidden movements. Now 6. It still warns at the gap, and goes on |
| `verify` | left: out of the network's reach it verifies against the genesis, says so, and exits with 0. That is a check, and it takes three stolen keys to fool. `--online` exits with 6 |

A command that has moved money or given an order keeps its code when its output is lost, since 1 says that nothing was sent.

## An archive's word

An archive's signature lets validators drop blocks, so it is a success that must be checked too. With `fsync = off`, PostgreSQL confirms commits that a power cut takes back.
The archive asks for that setting before each signature, since a reload can change it. It goes on writing, as it does for other reasons not to sign. To refuse the database would end history's queries for a setting that costs none.
It cannot see a setting that was off only between two signatures, nor whether the operator has synced what was written while it was off.

## The console

A tap out was asked after only by a press, and the account was read only after this tab's own steps. So a reload in a stall, or a second tab, showed "Ready" with a hold that was gone.
Telling other tabs of each step would have missed other browsers, and a step whose receipt never came. Now every tab asks after an unsettled capture, keeps its receipt, shows how it ended, and reads the account every 2 s while that is in view.
All such loops run through one function that outlives a failed round. A step that throws says "Unknown", and a gate that makes holds has its own words for success.
