"""A network of real processes on a random loopback address, and its record."""

import collections
import concurrent.futures
import contextlib
import ctypes
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time

from riders import BASE_PORT, Client
from telling import Unfit, until
from wire import MERCHANTS, WALLETS, Account

ANSWER_S = 60
RELEASE = os.path.abspath(os.path.join(os.environ.get("CARGO_TARGET_DIR", "target"), "release"))
RIDGELINE, LAB = os.path.join(RELEASE, "ridgeline"), os.path.join(RELEASE, "ridgeline-lab")


class Process:
    # A child gets SIGKILL when the thread that started it ends, so one lasting thread starts them all.
    STARTER = concurrent.futures.ThreadPoolExecutor(1)
    PRCTL = ctypes.CDLL(None).prctl

    def __init__(self, network, name, command):
        self.network, self.name, self.command, self.child = network, name, command, None
        self.log = os.path.join(network.folder, f"{name}.log")

    def start(self, *more):
        def spawn():
            with open(self.log, "a") as log:
                options = {"cwd": self.network.folder, "env": self.network.env, "stdin": subprocess.PIPE}
                options["preexec_fn"] = lambda: self.PRCTL(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
                return subprocess.Popen([*self.command, *more], stdout=log, stderr=log, **options)

        self.child = self.STARTER.submit(spawn).result()
        return self

    def runs(self):
        return self.child is not None and self.child.poll() is None

    def signal(self, number):
        if self.runs():
            self.child.send_signal(number)

    def kill(self):
        if self.child:
            if self.child.poll() not in (None, 0, -signal.SIGTERM):
                self.network.note("exit", name=self.name, code=self.child.returncode)
            self.child.kill()
            self.child.wait()
            self.child.stdin.close()
            self.child = None

    def lose_memory(self):
        pass

    def said(self):
        with open(self.log, errors="replace") as log:
            return log.read()


class Validator(Process):
    def __init__(self, network, name):
        self.folder = os.path.join(network.folder, "network", "validators", name)
        program = [LAB, "node", "--steered"] if network.steered else [network.program, "node"]
        super().__init__(network, name, [*program, self.folder])
        self.data = os.path.join(self.folder, "data")
        with open(os.path.join(self.folder, "validator.key")) as file:
            self.key = json.load(file)["public"]
        with open(os.path.join(self.folder, "node.toml"), "r+") as file:
            text = file.read()
            for setting, value in {"verify_threads": 0, **network.settings}.items():
                text = re.sub(rf"(?m)^{setting} = \d+", f"{setting} = {value}", text)
            file.seek(0), file.truncate(), file.write(text)

    def has_retired(self):
        return not os.path.exists(os.path.join(self.folder, "validator.key"))

    def start(self, *more):
        if not self.has_retired():
            super().start(*more)
            self.steer()
        return self

    def steer(self, cut_from=(), isolated=False, clock_ms=0, lie=None, accomplices=()):
        if self.network.steered and self.runs():
            none = {"secs": 0, "nanos": 0}
            one_way = {"secs": 0, "nanos": self.network.one_way_ms * 1_000_000}
            cuts = {"isolated": isolated, "cut_from": [other.key for other in cut_from], "gagged": False}
            line = {"impairments": {"delay": none, "slow_disk": none, "kbit_per_s": 0, **cuts}}
            line |= {"sites": {"one_way": [[one_way]]}, "clock_offset_ms": clock_ms}
            line |= {"lie": lie, "accomplices": [other.key for other in accomplices]}
            with contextlib.suppress(BrokenPipeError):
                os.write(self.child.stdin.fileno(), json.dumps(line).encode() + b"\n")

    def copy_disk(self):
        """As a snapshot of the volume would: of one instant, and without the mark of `ridgeline backup`."""
        shutil.rmtree(self.data + ".old", ignore_errors=True)
        self.signal(signal.SIGSTOP)
        time.sleep(0.05)
        subprocess.run(["cp", "-a", self.data, self.data + ".old"], check=True)
        self.signal(signal.SIGCONT)

    def lose_memory(self):
        """As a reboot does, it erases the bookmark (R5)."""
        with contextlib.suppress(FileNotFoundError):
            os.remove(os.path.join(self.network.memory, f"ridgeline-{os.geteuid()}", self.key))

    def lose_disk(self):
        self.kill()
        shutil.rmtree(self.data, ignore_errors=True)

    def take_old_disk(self):
        self.lose_disk()
        os.rename(self.data + ".old", self.data)


def output_of(child, limit, is_admin):
    """Governance must answer `admin` within ANSWER_S. Only the work that follows may take the rest of its --timeout."""
    try:
        return child.communicate(timeout=min(limit, ANSWER_S))[0]
    except subprocess.TimeoutExpired as late:
        if limit <= ANSWER_S or (is_admin and not re.search(rb'"event": ?"(decided|progress)"', late.output or b"")):
            raise
    return child.communicate(timeout=limit - ANSWER_S)[0]


class Network:
    def __init__(self, folder, options):
        self.folder, self.options, self.rows = folder, options, []
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("RIDGELINE_")}
        self.memory = self.env["RIDGELINE_BOOKMARKS"] = tempfile.mkdtemp(prefix="stories-", dir="/dev/shm")
        self.host = "127." + ".".join(str(random.SystemRandom().randint(2, 250)) for _ in range(3))
        self.validators, self.gateways, self.archive, self.others = {}, [], None, []
        self.loaded, self.threads, self.sent = False, [], {}
        self.one_way_ms, self.program = 0, RIDGELINE

    def note(self, what, **fields):
        self.rows.append({"what": what, "at": time.time(), **fields})

    def run(self, line, limit=200, code=None, program=None):
        """A command's exit code, and the last object that it printed."""
        asked = time.time()
        command, pipe = [program or self.program, *line.split(), "--json"], subprocess.PIPE
        with subprocess.Popen(command, cwd=self.folder, env=self.env, stdout=pipe, stderr=pipe) as child:
            try:
                out = output_of(child, limit, line.startswith("admin"))
                got, lines = child.returncode, [json.loads(it) for it in out.splitlines() if it.startswith(b"{")]
            except subprocess.TimeoutExpired:
                got, lines = None, []
            finally:
                child.kill()
        answer = lines[-1] if lines else {}
        if not line.startswith("status"):
            self.note("command", asked=asked, line=line, code=got, answer=answer)
        if code is not None and got != code:
            raise Unfit(f"`ridgeline {line}` exited with {got}: {answer}")
        return got, answer

    def must(self, line):
        return self.run(line, code=0)[1]

    def start(self, shards, standbys=0, paused=True, archive=False, gateways=1, steered=False, real=False, **settings):
        self.steered, self.settings = steered, settings
        accounts = f"--wallets {WALLETS} --merchants {MERCHANTS}"
        if real:
            names = [f"w{n}" for n in range(WALLETS)] + [f"m{n}" for n in range(MERCHANTS)]
            with open(os.path.join(self.folder, "balances.csv"), "w") as file:
                file.writelines(f"{Account(it).address},{10_000 if it[0] == 'w' else 10**8}\n" for it in names)
            accounts = "--balances balances.csv"
        sizes = f"--shards {shards} --standbys {standbys} {accounts} --ignore-size"
        policy = f"--policy paused={str(paused).lower()} --policy step_bytes=100000 --policy dead_after_ms=10000"
        self.must(f"init {sizes} {policy} --host {self.host} --base-port {BASE_PORT}" + " --archive" * archive)
        with open(os.path.join(self.folder, "network", "genesis.json")) as file:
            self.id = bytes.fromhex(json.load(file)["network"])
        for name in sorted(os.listdir(os.path.join(self.folder, "network", "validators"))):
            self.validators[name] = Validator(self, name).start()
        until("every validator is ready", self.is_whole)
        if archive:
            self.archive = Process(self, "archive", [self.program, "archive"]).start()
            until("the archive answers", lambda: self.run(f"history {Account('m0').address} --timeout 1")[0] == 0)
        for n in range(gateways):
            command = [self.program, "gateway", "--listen", f"{self.host}:{BASE_PORT + 900 + n}"]
            command += ["--anonymous", "pay,balance:all,history:all"] + [
                "--archive",
                "network/archive.sqlite",
            ] * archive
            self.gateways.append(Process(self, f"gateway-{n}", command).start())
            until(
                "the gateway answers",
                lambda: Client(self, None).ask("ready", "/v1/genesis", gateway=n)["status"] == 200,
            )

    def add_standby(self, timeout=60):
        """As docs/runbooks.md says, under "No standby is left"."""
        made = self.must(f"standby {self.host}:{BASE_PORT + 100 + len(self.validators)}" + self.archive_option())
        standby = self.validators[made["validator"]] = Validator(self, made["validator"]).start()
        self.must(
            f"admin add-standby {made['key']} {made['endpoint']} --timeout {timeout}" + " --no-wait" * (timeout < 60)
        )
        return standby

    def archive_option(self):
        if not self.archive:
            return ""
        with open(os.path.join(self.folder, "network", "archive.key")) as file:
            return f" --archive-key {json.load(file)['public']}"

    def replace(self, shard, standbys=None):
        """Every seat in turn, by command."""
        for seat in range(7):
            named = f" --with {standbys[seat].key}" if standbys else ""
            line = f"admin replace {shard}/{seat}{named} --timeout 200"
            until(f"`{line}` is done", lambda: self.is_whole() and self.run(line)[0] == 0, 150)

    def status(self):
        return self.run("status --timeout 10")[1]

    def is_whole(self):
        status = self.status()
        return bool(status.get("governance")) and all(shard["ready"] == 7 for shard in status["shards"])

    def standings(self, shard):
        listed = next(it for it in self.status()["shards"] if it["shard"] == shard)
        return dict(collections.Counter(it["standing"] if it else "silent" for it in listed["validators"]))

    def seats(self, shard):
        listed = next(it for it in self.status()["shards"] if it["shard"] == shard)
        by_key = {validator.key: validator for validator in self.validators.values()}
        return [by_key[member["key"]] for member in listed["members"]]

    def wallet_in(self, shard, skip=0):
        """One that the background load leaves alone."""
        wallets = (f"w{n}" for n in range(WALLETS - 1, WALLETS - 31, -1))
        found = (it for it in wallets if Client(self, None).read(it).get("block", [None])[0] == shard)
        return [next(found) for _ in range(skip + 1)][-1]

    def load(self, clients=4, pause=0.1):
        self.loaded, self.ended = True, threading.Event()
        for n in range(clients):
            self.spawn(Client(self, f"client-{n}", self.options.seed).ride, pause)

    def spawn(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception as why:
                self.note("script-failed", why=repr(why))

        self.threads.append(threading.Thread(target=guarded, daemon=True))
        self.threads[-1].start()

    def end_load(self):
        self.loaded = False
        while self.threads:
            self.threads.pop().join()

    def processes(self):
        return [*list(self.validators.values()), *self.gateways, *self.others, *filter(None, [self.archive])]

    def stop(self):
        self.loaded = False
        for process in self.processes():
            process.kill()
        self.end_load()
        for process in self.processes():
            process.kill()
        shutil.rmtree(self.memory, ignore_errors=True)
        with open(os.path.join(self.folder, "record.jsonl"), "w") as file:
            file.writelines(json.dumps(row) + "\n" for row in self.rows)


def kill_at_once(victims):
    for victim in victims:
        victim.signal(signal.SIGSTOP)
    for victim in victims:
        victim.kill()
