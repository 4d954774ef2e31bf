"""Stories of the callers that the storms lack: both SDKs' back offices, a signer's program, and the C library."""

import collections
import concurrent.futures
import contextlib
import json
import pathlib
import random
import subprocess
import sys
import time
from functools import partial

from harness import RELEASE, RIDGELINE, Network, Process
from links import Link
from of_devices import compare
from of_gates import REFUNDS, Barrier
from of_office import gains_other_than
from of_riders import disturb
from riders import BASE_PORT, Client
from telling import story, until, wait_for
from wire import KEYS

CALLERS = pathlib.Path(__file__).resolve().parent / "callers"
LIBRARY = pathlib.Path(RELEASE).parent / "wheel/libridgeline_gate.so"
HSM = f"--signer-command {CALLERS / 'hsm.py'}"
SDKS = {"python": [sys.executable, CALLERS / "python.py"], "typescript": ["node", CALLERS / "typescript.mjs"]}
ISSUER, SHOP, RESERVE, RIDERS = "w119", "w118", "w117", [f"w{n}" for n in range(100, 110)]
Job = collections.namedtuple("Job", "kind account to amount key")


class Offices:
    def __init__(self, network: Network) -> None:
        self.network, self.signers = network, {ISSUER: ISSUER, SHOP: SHOP}
        self.till = network.must(f"card issue --owner {SHOP} --key {KEYS['w9'].address} --limit 9000")["id"]
        self.firsts: collections.Counter[str] = collections.Counter()

    def command(self, caller: str, job: Job) -> list:
        account, signer = KEYS[job.account].address, self.signers.get(job.account, job.account)
        to = job.to if job.kind == "refund" else KEYS[job.to].address
        if caller == "typescript" and job.kind == "refund":
            signer = f"w9:{self.till}"
        if caller in SDKS:
            gateway = f"http://{self.network.host}:{BASE_PORT + 900}"
            return [*SDKS[caller], gateway, job.kind, account, signer, to, str(job.amount), job.key]
        signer = f"{KEYS[signer].address} {HSM}" if caller == "hsm" else signer
        what = f"--from {signer} --to {to}"
        if job.kind == "refund":
            what = f"--signer {signer} " + (f"--file {to}.csv" if caller == "file" else to)
        what += f" --amount {job.amount}" * bool(job.amount)
        line = f"{job.kind} {what} --account {account} --idempotency-key {job.key} --state state-{time.time_ns()}"
        return [RIDGELINE, *line.split(), "--json"]

    def attempt(self, caller: str, job: Job, seconds: float) -> dict | None:
        """The answer, if the job is paid now or before, or would pass its fare. It is killed after those seconds."""
        command, answer = self.command(caller, job), {}
        with contextlib.suppress(subprocess.TimeoutExpired):
            options = {"cwd": self.network.folder, "env": self.network.env, "capture_output": True, "text": True}
            ended = subprocess.run(command, timeout=seconds, **options)
            answer = json.loads(ended.stdout or json.dumps({"error": ended.stderr}))
        self.network.note("job", caller=caller, job=job, answer=answer)
        is_new = answer.get("outcome") == "paid" or answer.get("is_new") or caller == "file" and answer.get("refunded")
        is_old = answer.get("outcome") in ("repeated", "refunded") or "is_new" in answer
        if is_new or is_old or answer.get("denial") == "exceeds-fare" or "refunded already" in json.dumps(answer):
            self.firsts[caller] += bool(is_new)
            return {"is_new": bool(is_new), "id": answer.get("id") if is_new or is_old else None}
        return None

    def race(self, work: list[tuple[str, Job]]) -> dict[str, tuple[int, int]]:
        """For each key, how many payments were named, and how many callers were told that theirs was the first."""

        def run(caller: str, job: Job) -> dict:
            rng = random.Random(f"{self.network.options.seed} {caller} {job.key}")
            time.sleep(rng.uniform(0, 0.3 if caller in (*SDKS, "hsm") else 1.5))
            killed = self.attempt(caller, job, rng.uniform(0.01, rng.choice((0.1, 1, 3))))
            return killed or until(f"{job} ends in {caller}", partial(self.attempt, caller, job, 60), 200)

        with concurrent.futures.ThreadPoolExecutor(len(work)) as pool:
            runs = [(job.key, pool.submit(run, caller, job)) for caller, job in work]
        ends = {key: [it.result() for other, it in runs if other == key] for key, _ in runs}
        return {key: (len({a["id"] for a in it} - {None}), sum(a["is_new"] for a in it)) for key, it in ends.items()}

    def meddle(self) -> None:
        network, rng = self.network, random.Random(f"controller {self.network.options.seed}")

        def insist(line: str) -> None:
            until(f"`{line}` is done", lambda: not network.loaded or network.run(line)[0] == 0)

        while network.loaded:
            time.sleep(rng.uniform(0, 1.5))
            account, key = rng.choice((ISSUER, SHOP)), f"w{rng.randrange(9)}"
            address, by = KEYS[account].address, f"--signer m0 --state controller-{time.time_ns()}"
            match rng.choice(("key", "key", "freeze", "move", "gateway")):
                case "key":
                    insist(f"account set-key {address} {KEYS[key].address} --keep-authorizations {by}")
                    self.signers[account] = key
                case "freeze":
                    network.run(f"account freeze {address} {by}")
                    insist(f"account unfreeze {address} {by}")
                case "move":
                    network.run(f"admin place {address} --to {rng.randrange(2)} --no-wait")
                case "gateway":
                    network.note("fault", kind="kill", victims=["gateway-0"])
                    network.gateways[0].kill()
                    network.gateways[0].start()


@story
def every_caller(network: Network) -> tuple[bool, str]:
    """The command, an HSM and two SDKs race each payment and are killed, beside new keys, freezes and moves."""
    network.start(2, archive=True)
    offices, card, cases = Offices(network), Client(network, None), {}
    for account in ISSUER, SHOP:
        network.must(f"account open --key {account} --controller {KEYS['m0'].address}")
    network.env["LIES"] = "yes"
    forged = f"pay --from {KEYS[RESERVE].address} {HSM} --to {SHOP} --amount 1"
    cases["a false signature"] = network.run(forged)[0], 1
    del network.env["LIES"]
    network.load()
    network.spawn(disturb, network, ["0", "1"])
    network.spawn(offices.meddle)
    callers, twice = ["command", "hsm", *SDKS], {}
    for rider in RIDERS:
        fare = card.pay(rider, SHOP, 250, lasts=110)["id"]
        pathlib.Path(network.folder, f"{fare}.csv").write_text(f"fare,amount\n{fare},\n")
        jobs = Job("pay", ISSUER, rider, 7, f"invoice-{rider}"), Job("top-up", ISSUER, rider, 100, f"psp-{rider}")
        counts = offices.race([(caller, job) for caller in callers for job in jobs])
        keys = random.Random(f"{network.options.seed} {rider}").sample([f"{it}-{rider}" for it in "aabbcc"], 6)
        refunds = [Job("refund", SHOP, fare, 100, key) for key in keys]
        counts |= offices.race(list(zip([*callers, "file", "file"], refunds, strict=True)))
        until("the credits have landed", lambda it=rider: card.read(it).get("balance", 0) >= 10_057)
        cash_out = [(caller, Job("cash-out", rider, RESERVE, None, "bank")) for caller in callers[:2]]
        counts |= offices.race(cash_out)
        offices.race([("command", Job("top-up", RESERVE, rider, 3, f"late-{rider}"))])
        counts["a later cash-out"] = 1, 1 + offices.race(cash_out)["bank"][1]
        twice |= {f"{rider} {key}": it for key, it in counts.items() if max(it) > 1}
    due = {ISSUER: -107, SHOP: 50, RESERVE: 10_054}
    due = {name: gain * len(RIDERS) for name, gain in due.items()} | dict.fromkeys(RIDERS, 3 - 10_000)
    cases |= {"paid twice": (twice, {}), "gains": (gains_other_than(network, due), {})}
    cases["the controller"] = [row for row in network.rows if row["what"] == "script-failed"], []
    holds, seen = compare(cases)
    done = [row["line"].split() for row in network.rows if row["what"] == "command" and row["code"] == 0]
    changes = {it: sum(it in line for line in done) for it in ("set-key", "freeze", "place")}
    kills = sum(row["what"] == "job" and not row["answer"] for row in network.rows)
    return holds, f"first came {dict(offices.firsts)}; {kills} kills, {changes}; {seen}"


def start_gates_in_c(network: Network, link: Link) -> list[Barrier]:
    """The first takes fares, and the second makes holds for w0, which is the key of the refund service too."""
    shop, till = KEYS[SHOP].address, KEYS["w0"].address
    issue = f"card issue --key {KEYS['w1'].address} --limit 9000 --owner"
    cards = {rider[1:]: network.must(f"{issue} {rider}")["id"] for rider in RIDERS}
    pathlib.Path(network.folder, "cards.json").write_text(json.dumps(cards))
    env = {"LIBRARY": str(LIBRARY), "RIDGELINE_REFUNDS": f"http://{network.host}:{REFUNDS}"}
    env["RIDGELINE_TOKEN"] = network.must("token add gate --scope pay")["token"]
    env["RIDGELINE_REFUNDS_TOKEN"] = network.must(f"token add refunds --scope refund:{shop}")["token"]
    card = network.must(f"card issue --owner {SHOP} --key {till} --limit 9000")["id"]
    service = f"refund-service --account {shop} --under {card} --till w0 --archive network/archive.index"
    command = [RIDGELINE, *service.split(), "--listen", f"{network.host}:{REFUNDS}"]
    network.others.append(Process(network, "refunds", command).start())
    url, keys = f"http://{network.host}:{link.port}", {"fares": "", "holds": till}
    return [Barrier(network, it, CALLERS / "gate.py", SHOP, url, HOLD_KEY=key, **env) for it, key in keys.items()]


@story
def gates_in_c(network: Network) -> tuple[bool, str]:
    """The C library takes fares and holds through kills, jams and lost answers. Riders pay for their rides alone."""
    network.start(2, archive=True)
    link, clerk = Link(network, "gateway", BASE_PORT + 900), Client(network, None)
    fares, holds = start_gates_in_c(network, link)
    rides, kills, captures, cases = collections.Counter(), collections.Counter(), {}, {}

    def capture(hold: str, rider: str) -> int:
        line = f"capture {hold} --account {rider} --signer w0 --to {SHOP}=1 --idempotency-key {hold}"
        return until("a capture ends", lambda: (code := network.run(line)[0]) in (0, 3) and [code])[0]

    def ride(gate: Barrier, riders: list[str]) -> None:
        rng, last = random.Random(f"{gate.name} {network.options.seed}"), riders[0]
        away = dict.fromkeys(riders, 0.0)
        while network.loaded:
            rider = rng.choice([it for it in riders if away[it] < time.time()] or riders)
            killed_after = rng.uniform(0, 0.06) if rng.random() < 0.08 else None
            link.is_mute = rng.random() < 0.1
            if gate.tap(int(rider[1:]), 1 + 49 * (gate is holds), killed_after) == "open":
                rides[rider] += 1
                if gate is holds:
                    hold = [it for it in gate.said().splitlines() if it.startswith("open")][-1].split()[1]
                    captures[hold] = capture(hold, rider)
            else:
                away[rider] = time.time() + 32 * (rng.random() < 0.3)
            kills.update({rider, last} if killed_after is not None else ())  # it may not have forgotten the tap before
            last = rider
            time.sleep(rng.uniform(0, 0.3))

    network.load()
    network.spawn(disturb, network, ["0", "1"])
    network.spawn(ride, fares, RIDERS[:5])
    network.spawn(ride, holds, RIDERS[5:])
    time.sleep(60)
    network.end_load()
    link.is_mute = False
    folder = pathlib.Path(network.folder)
    cases["all fares are settled"] = wait_for(lambda: not any(folder.glob("*/un*/toll*")), 250), True
    costs = {rider: -gain for rider, (gain, _) in gains_other_than(network, {}).items() if rider in RIDERS}
    for rider in RIDERS:
        cases[f"{rider} pays for its rides"] = 0 <= rides[rider] - costs.get(rider, 0) <= kills[rider], True
        cases[f"{rider} has only its card"] = len(until("a read", lambda it=rider: clerk.read(it).get("records"))), 1
    cases["the riders' script"] = [row for row in network.rows if row["what"] == "script-failed"], []
    taps = collections.Counter(row["said"] for row in network.rows if row["what"] == "tap")
    said = network.others[0].said()
    settled = {it: said.count(f"as unused: {it}") for it in ("refunded", "released")}
    cases["some of each were unused"] = all(settled.values()), True
    is_right, seen = compare(cases)
    free = rides.total() - sum(costs.values())
    return is_right, f"taps {dict(taps)}, {len(captures)} captures, {settled}, {free} free rides; {seen}"
