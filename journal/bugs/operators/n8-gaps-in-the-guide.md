# The guide to deploying left steps out (N8)

**How it showed.** Whoever followed it on separate machines met five gaps, and did not write them down.

**Cause.** It had been followed only on one machine, as one user.

**Fix.** A review read it again for separate hosts. It now has the user and the program before the keys; names, ports and NTP; the topology's copy; the files and modes of gateways and archives; and the folder and keys for `admin resume`. These may not be the same five.

**Cost.** None.

**Test.** The rehearsal in `deploy/check` takes those steps that one machine can.
