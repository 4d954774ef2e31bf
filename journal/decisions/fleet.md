# Setting up and supervising 343 processes

## Thirty million keys

Rush hour's genesis needs 30,000,000 public keys, and the whole set-up may take two minutes on 32 cores. We expected key
derivation to be the problem, and to need a hand-made path that skips building a signing key.

| One key from its label | one core | 30,000,000 on 32 cores, from 2,000,000 |
|---|---|---|
| `SecretKey::derived` (aws-lc) | 8.7 µs | 10 s |
| curve25519-dalek, the public half only | 17.0 µs | 19 s |

The guess was wrong: the ordinary call is twice as fast as the shortcut, so there is no shortcut and no cache of keys. Each
thread sorts its own batch into shards, and the shards' trees are built in parallel.

Measured once at full size, with other work keeping the machine's load average at 40 to 55: `init` took 16.5 s (14.5 s of it
keys), and `up` 7.6 s until all 343 validators were ready. They then held 24.2 GB, idle.

## Leaving no process behind

Validators must die with their supervisor, even when it gets SIGKILL and they are frozen by SIGSTOP.

- `PR_SET_PDEATHSIG` fires when the *thread* that spawned the child ends, and setting it before `exec` needs `unsafe` and a
  real `fork`. The lab restarts validators mid-run from a process of several gigabytes, whose load threads a fork would stall.
- A pipe that each validator watches needs help from the validator, which a frozen one cannot give.
- Chosen: one `/bin/sh` leads the validators' process group, reads a pipe from the supervisor, and kills its group when the
  pipe closes. It works for any command, with `posix_spawn`. It ignores SIGHUP, which the kernel sends to a group that is
  orphaned with a stopped member. If someone kills that shell as well as the supervisor, the validators live on.

## What running it all found

- A folder's lock outlived its owner. A child that another thread is starting holds copies of all open files until it execs,
  and `flock` lasts as long as any copy. Two of the first three runs with 14 tests at once on 4 cores refused to start a
  "running" validator. The store now unlocks before it closes. For the same reason, ports are probed by binding without
  listening.
- A test of an old disk ran into R4. The validator's only signature since its backup that counted was in one fast
  certificate, which the client had; the leader that made it was the other validator to lose its disk, and no peer showed the
  signature. So the rollback went unnoticed, as R4 says it can. The test had taken a receipt to mean that peers had seen the
  certificate; it now waits until all seven have.
- "Ready" came too early. A final certificate reaches a follower's disk with its next vote, so a shard that is stopped whole
  comes back with its last block locked but not final, until a new view opens. Meanwhile its validators are active, and a
  client *without* a read token can be shown the balance before that block (Q4 allows it). On one busy core this happened
  right after `up` said ready in 11 restarts of 15; a client with its token got the full balance in all 15. Readiness now
  takes a block made after the start.
