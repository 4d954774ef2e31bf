"""A real network on one loopback address: validators, gateways and an archive, each a process of its own."""

import asyncio
import contextlib
import ctypes
import json
import os
import random
import re
import signal
import subprocess

import nacl.signing

from formats import address
from record import now

SHARDS, STANDBYS, GATEWAYS = 3, 18, 3
# Governance must have answered an `admin` command by then. Only the work that follows may take the rest of its --timeout.
ANSWER_S = 60
LIBC = ctypes.CDLL(None)
PR_SET_PDEATHSIG = 1


def die_with_parent():
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


class Process:
    def __init__(self, name, command, log, record):
        self.name, self.command, self.log, self.record, self.child = name, command, log, record, None

    def start(self, *more):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(
                [*self.command, *more], stdin=subprocess.PIPE, stdout=log, stderr=log, preexec_fn=die_with_parent
            )

    def signal(self, number):
        if self.child:
            self.child.send_signal(number)

    def notice_exit(self):
        if self.child and self.child.poll() is not None:
            self.record.add("exit", name=self.name, code=self.child.returncode, retired=self.has_retired())
            self.child = None

    def lose_memory(self):
        pass

    def has_retired(self):
        return False

    def kill(self):
        self.notice_exit()
        if self.child:
            self.child.kill()
            self.child.wait()
            self.child = None


class Validator(Process):
    """With `steered`, it runs inside `ridgeline-lab node --steered`, which can lie and lose messages."""

    def __init__(self, folder, binaries, steered, record, one_way_ms):
        command = [binaries / "ridgeline-lab", "node", "--steered"] if steered else [binaries / "ridgeline", "node"]
        super().__init__(folder.name, [*command, folder], folder / "node.log", record)
        self.folder, self.data, self.steered = folder, folder / "data", steered
        self.one_way_ms = one_way_ms
        key_file = json.loads((folder / "validator.key").read_text())
        # The secret is kept as a thief would keep it, to forge with once the shard has retired.
        self.key, self.secret = key_file["public"], nacl.signing.SigningKey(bytes.fromhex(key_file["secret"]))

    def lose_memory(self):
        """A power cut erases its bookmark (R5)."""
        memory = os.environ.get("RIDGELINE_BOOKMARKS", "/dev/shm")
        with contextlib.suppress(FileNotFoundError):
            os.remove(f"{memory}/ridgeline-{os.geteuid()}/{self.key}")

    def has_retired(self):
        return not (self.folder / "validator.key").exists()

    def start(self, *more):
        if not self.has_retired():
            super().start(*more)
            self.steer()

    def steer(self, lie=None, accomplices=(), delay_ms=0, isolated=False, cut_from=(), gagged=False, clock_ms=0):
        if not (self.steered and self.child):
            return
        impairments = {
            "slow_disk": {"secs": 0, "nanos": 0},
            "kbit_per_s": 0,
            "delay": {"secs": 0, "nanos": delay_ms * 1_000_000},
            "isolated": isolated,
            "cut_from": [other.key for other in cut_from],
            "gagged": gagged,
        }
        line = {
            "sites": {"one_way": [[{"secs": 0, "nanos": self.one_way_ms * 1_000_000}]]},
            "impairments": impairments,
            "clock_offset_ms": clock_ms,
            "lie": lie,
            "accomplices": [other.key for other in accomplices],
        }
        try:
            os.write(self.child.stdin.fileno(), json.dumps(line).encode() + b"\n")
        except BrokenPipeError:
            self.notice_exit()


class Network:
    def __init__(self, out, binaries, record, one_way_ms):
        self.one_way_ms = one_way_ms
        self.out, self.folder, self.binaries, self.record = out, out / "network", binaries, record
        self.host = "127." + ".".join(str(random.SystemRandom().randint(2, 250)) for _ in range(3))
        self.validators, self.gateways, self.archive = {}, [], None
        self.second_archive = None
        self.urls = [f"http://{self.host}:{8080 + n}" for n in range(GATEWAYS)]

    async def command(self, *arguments, limit=150):
        """Runs `ridgeline`. The exit code is None if it had to be killed."""
        asked, arguments = now(), [str(argument) for argument in arguments]
        child = await asyncio.create_subprocess_exec(
            self.binaries / "ridgeline",
            "--json",
            *arguments,
            env=os.environ | {"RIDGELINE_DIR": str(self.folder)},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            preexec_fn=die_with_parent,
        )
        out = bytearray()

        async def read():
            while chunk := await child.stdout.read(1 << 16):
                out.extend(chunk)

        reading = asyncio.gather(read(), child.stderr.read(), child.wait())
        try:
            await asyncio.wait([reading], timeout=min(limit, ANSWER_S))
            if arguments[0] != "admin" or re.search(rb'"event": ?"(decided|progress)"', out):
                await asyncio.wait([reading], timeout=max(0, limit - ANSWER_S))
        finally:
            if (code := child.returncode) is None:
                child.kill()
        _, errors, _ = await reading
        lines = [json.loads(line) for line in out.splitlines() if line.startswith(b"{")]
        return {"arguments": arguments, "asked": asked, "code": code, "lines": lines, "errors": errors.decode()}

    async def recorded(self, kind, *arguments, **fields):
        result = await self.command(*arguments)
        self.record.add(kind, **result, **fields)
        return result

    async def start(self, openings, steered, paused, standbys):
        balances = self.out / "balances.csv"
        balances.write_text("".join(f"{address(key)},{units}\n" for key, units in openings.items() if units))
        made = await self.command(
            "init",
            "--shards",
            SHARDS,
            "--standbys",
            standbys,
            "--balances",
            balances,
            "--host",
            self.host,
            "--archive",
            "--ignore-size",
            "--policy",
            f"paused={str(paused).lower()}",
            "--policy",
            "step_bytes=100000",
            "--policy",
            "dead_after_ms=10000",
        )
        if made["code"] != 0:
            raise RuntimeError(f"init failed: {made}")
        self.genesis = json.loads((self.folder / "genesis.json").read_text())
        for folder in sorted((self.folder / "validators").iterdir()):
            # So that even a short run restarts from snapshots, and recycles its log.
            config = folder / "node.toml"
            config.write_text(
                re.sub(r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 1000000", config.read_text())
            )
            validator = Validator(folder, self.binaries, steered, self.record, self.one_way_ms)
            self.validators[validator.key] = validator
        ridgeline, within = self.binaries / "ridgeline", ["--dir", self.folder]
        self.archive = Process("archive", [ridgeline, "archive", *within], self.out / "archive.log", self.record)
        # A real network lists two. No client asks the second.
        second = ["--key", self.folder / "archives/archive-2.key", "--database", self.folder / "archive-2.sqlite"]
        command = [ridgeline, "archive", *within, *second]
        self.second_archive = Process("archive-2", command, self.out / "archive-2.log", self.record)
        for n, url in enumerate(self.urls):
            command = [ridgeline, "gateway", *within, "--listen", url.removeprefix("http://")]
            command += ["--anonymous", "pay,balance:all,history:all", "--archive", self.folder / "archive.sqlite"]
            self.gateways.append(Process(f"gateway-{n}", command, self.out / f"gateway-{n}.log", self.record))
        for process in [*self.validators.values(), self.archive, self.second_archive]:
            process.start()
        await self.command("status", "--wait", 60)
        await asyncio.sleep(1)
        for gateway in self.gateways:
            gateway.start()

    def processes(self):
        return [*self.validators.values(), *self.gateways, *filter(None, [self.archive, self.second_archive])]

    def stop(self):
        for process in self.processes():
            process.notice_exit()
        for process in self.processes():
            process.signal(signal.SIGSTOP)
        for process in self.processes():
            process.kill()

    async def whole(self, limit=90):
        """Waits until every shard has seven validators ready, and returns that status; or None."""
        deadline = now() + limit * 10**6
        while True:
            for process in self.processes():
                process.notice_exit()
            status = ((await self.command("status"))["lines"] or [{}])[0]
            shards = [s for s in status.get("shards", []) if (s.get("assessed") or {}).get("role") != "retired"]
            is_whole = bool(shards and status.get("governance") and all(shard["ready"] == 7 for shard in shards))
            if is_whole or now() > deadline:
                self.record.add("whole", whole=is_whole, status=status)
                return status | {"shards": shards} if is_whole else None
