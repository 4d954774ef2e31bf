"""A trial: one packed run whose knobs change from phase to phase. It is stopped before the check.

Each call plays the next line of benchmarks/trial.txt: phases between `|`, each of words: SECONDS, knobs (`a30`), `@scheduling`, `!fault`, `+perf`, `--option`.
"""
import collections, ctypes, glob, os, shutil, signal, struct, subprocess, sys, time
from pathlib import Path
ROOT, T = Path(__file__).parent.parent, Path("/dev/shm/rl-trial")
SHARDS = int(os.environ.get("SHARDS", 48))
count = Path("/tmp/rl-trial-count")
number = int(count.read_text()) if count.exists() else 0
if len(sys.argv) < 2:
    count.write_text(str(number + 1))
line = sys.argv[1] if len(sys.argv) > 1 else ((ROOT / "benchmarks/trial.txt").read_text().splitlines() + [""] * 20)[number]
shutil.rmtree(T, ignore_errors=True)
if not line:
    sys.exit()
if line[0] == "$":
    sys.exit(subprocess.run(line[1:], shell=True, cwd=ROOT).returncode)
phases = [it.split() for it in line.split("|")]
T.mkdir()
def knobs(words):
    words = [it[1:] for it in phases[0] if it[0] == "%"] + words
    (T / "k").write_text(" ".join(it for it in words if it[0].isalpha()))
    (T / "k").rename(T / "knobs")
knobs(phases[0])
at, faults = 0, ""
for words in phases:
    faults += "".join(f"{at * 1000},{it[1:]}\n" for it in words if it[0] == "!")
    if "+flap" in words:
        faults += "".join(f"{1000 * s},pause,all,follower,\n" * 2 + f"{1000 * s + 500},resume,all,faulted,\n" for s in range(at, at + int(words[0])))
    at += int(words[0])
(T / "faults.csv").write_text("at_ms,action,shard,validators,arg\n" + faults)
out = "/dev/shm/rl-trial-run" if "+shm" in phases[0] else "/tmp/rl-trial-run"
options = [it for it in phases[0] if it[0] == "-"]
rate = next((int(it[1:]) for it in phases[0] if it[0] == "="), 1250 * SHARDS)
began = time.time()
if "+keep" in phases[0]:
    os.environ["MIMALLOC_PURGE_DELAY"] = "-1"
lab = subprocess.Popen([ROOT / "target/measure/ridgeline-lab", *f"run --out {out} --shards {SHARDS} --wallets {625000 * SHARDS} --merchants 9000 --rate {rate} --seconds {at + 4} --rtt-ms 20 --seed 11 --faults {T}/faults.csv".split(), *options], stdout=open(T / "log", "w"), stderr=subprocess.STDOUT)
while not (T / "start").exists() or not (T / "start").read_text():
    time.sleep(0.05)
    if lab.poll() is not None:
        sys.exit((T / "log").read_text()[-1000:])
start = int((T / "start").read_text())
def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""
def children():
    pids = [int(p) for f in glob.glob(f"/proc/{lab.pid}/task/*/children") for p in read(f).split()]
    return sorted((p for p in pids if "\0node\0" in read(f"/proc/{p}/cmdline")), key=lambda p: read(f"/proc/{p}/cmdline"))
pids, libc = children(), ctypes.CDLL(None)
def schedule(words):
    opts = dict((it[1:].split(":") + [1])[:2] for it in words)
    policy = 0 if "fair" in opts else 2 if "rr" in opts else 3
    attr = struct.pack("IIQiIQQQ", 48, policy, 0, 0, int(policy == 2), int(opts.get("slice", 0)) * 1000, 0, 0)
    size = int(opts.get("pin", 32))
    for nth, pid in enumerate(pids):
        group = nth // 7 % (32 // size)
        for tid in map(int, os.listdir(f"/proc/{pid}/task") if os.path.exists(f"/proc/{pid}") else []):
            if libc.syscall(314, tid, attr, 0) and nth == 0:
                print("setattr failed")
            if SHARDS > 8:
                cores = 32 - int(opts.get("own", 0))
                seat, shard = nth % 7, nth // 7
                place = (shard + seat * (cores // 7)) % cores
                os.sched_setaffinity(tid, [place] if "one" in opts else [place, (place + 1) % cores] if "two" in opts else range(cores) if "own" in opts else range(group * size, (group + 1) * size - ("irq" in opts)))
    for tid in gates:
        fifo = "Lff" in opts
        libc.syscall(314, tid, struct.pack("IIQiIQQQ", 48, int(fifo), 1, 0 if fifo else -int(opts.get("Ln", 15)), 2 * fifo, 100000 * ("Ls" in opts), 0, 0), 0)
        if SHARDS > 8:
            os.sched_setaffinity(tid, range(32 - int(opts.get("own", opts.get("Lon", 32))), 32 - ("irq" in opts)))
time.sleep(0.2)
gates = [tid for tid in map(int, os.listdir(f"/proc/{lab.pid}/task")) if os.getpriority(os.PRIO_PROCESS, tid) < 0]
def sample():
    stat = read("/proc/stat")
    cpu = [int(it) / 100 for it in stat.split()[1:9]]
    runs = [read(f"/proc/{p}/schedstat").split() or [0] * 3 for p in pids]
    own = sum(map(int, read(f"/proc/{lab.pid}/stat").split()[13:15])) / 100
    faults = int(read("/proc/vmstat").split("pgfault ")[1].split()[0])
    return [time.time(), cpu[0] + cpu[1], cpu[2] + cpu[5] + cpu[6], cpu[7], own, sum(int(it[1]) for it in runs) / 1e9, int(stat.split("ctxt ")[1].split()[0]) / 1e3, faults / 1e3, cpu[3] + cpu[4], *((int(r.split()[4]) + int(r.split()[5])) / 100 for r in stat.splitlines()[1:33])]
def until(second):
    time.sleep(max(0, start + second - time.time()))
os.nice(-15)
at, spans, scheduled = 0, [], []
for words in phases:
    knobs(words)
    if scheduled != (scheduled := [it for it in words if it[0] == "@"]):
        schedule(scheduled)
    first, at = at + (int(words[0]) > 2), at + int(words[0])
    until(first)
    if "+perf" in words:
        subprocess.Popen(f"perf record -q -F 999 -p {','.join(map(str, pids))} -o {T}/perf -- sleep 0.8".split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    a = sample()
    if "+n" in words:
        os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(5))
        runnable = [time.sleep(0.001) or int(read("/proc/loadavg").split()[3].split("/")[0]) for _ in range(1000)]
        print("runnable", sorted(runnable)[50::150], *runnable[500:560:2])
    until(at - 0.15)
    b = sample()
    spans.append((first, at, [(y - x) / (b[0] - a[0]) for x, y in zip(a, b)][1:]))
until(at + 3.3)
lab.send_signal(signal.SIGINT)
notes = [collections.defaultdict(collections.Counter) for _ in spans]
where = {str(start + s): n for n, (first, end, _) in zip(notes, spans) for s in range(first, end)}
for file in T.glob("ev-*"):
    for row in open(file):
        row = row.split()
        if len(row) == 4 and row[0] in where:
            where[row[0]][row[1]][int(row[2])] += int(row[3])
lab.wait()
shutil.rmtree(out, ignore_errors=True)
print(f"ifma={'ifma' in read('/proc/cpuinfo')} setup {start - began:.0f}s")
for words, (first, end, (user, kernel, steal, own, queued, switches, faults, idle, *idles)), n in zip(phases, spans, notes):
    def q(kind, *shares):
        def one(share):
            left = n[kind].total() * share
            for value, times in sorted(n[kind].items()):
                if (left := left - times) <= 0:
                    return f"{value / 1000:.0f}"
            return "-"
        return "/".join(map(one, shares or (0.5, 0.99)))
    blocks, seconds = n["gap"].total() or 1, end - first
    rare = " ".join(f"{k[:4]}{n[k].total()}" for k in sorted(n) if k[0] == "?" and k != "?Joined" or k in ("unpaid", "busy", "hedge", "full"))
    name = "".join(it[:7] for it in words[1:] if it[0] not in "-%")[-18:]
    if n["@left"].total() > SHARDS:
        print("  ", *(f"{k}{q('@' + k, .5, .97)}" for k in "sus left nv opn fin old t100".split()))
    if "+q" in words:
        print(f"({q('wait', .99, 1)} {rare})", end="")
        continue
    print(f"{name} W{q('wait', .5, .99, 1)} u{user:.1f} k{kernel:.1f} st{steal:.1f} rq{queued:.0f} gap{q('gap', .5)} rd{q('round')} sy{q('sync', .5, .99, 1)}",
          f"P{100 * n['public'].total() // blocks} lk{100 * n['lock'].total() // blocks} to{q('to', .5)}", rare, *(f"{k}{q(k, .5, .9)}" for k in ("left", "open") if n[k].total() > 100), *(f"#{k}:{100 * c // n['slow'].total()}" for k, c in n["slow"].most_common(3) if "S" in words), *(f"{k}:{sum(v * c for v, c in n[k].items()) / (n[k].total() or 1) / 1000:.1f}/{q(k, .99)}" for k in () if n[k].total()), f"mv{n['mv'].total() // seconds}" * ("m" in words), "".join(str(min(9, int(10 * it))) for it in idles if "+i" in words))
if (T / "perf").exists():
    rows = subprocess.run(f"perf report -i {T}/perf --stdio -q --sort sym".split(), capture_output=True, text=True).stdout.splitlines()
    print(" ".join(f"{float(r.split()[0][:-1]):.1f}{r.split(None, 2)[2].strip()[-22:]}" for r in rows[:int(os.environ.get("TOP", 36))] if r.strip()))
shutil.rmtree(T)
