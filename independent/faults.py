"""What is done to one shard in a round. It starts with seven ready, and at most two fail unless it is meant to stall."""

import asyncio
import contextlib
import shutil
import signal

from record import now

PATIENCE_S = 60
LIES = "equivocate", "withhold", "censor", "bad-state", "forge-credit", "stale-read", "slander"
CRASHES = (
    "kill-leader",
    "kill-two",
    "kill-leader-after-leader",
    "pause-leader",
    "pause-two",
    "stutter",
    "empty-two",
    "roll-back-two",
    "restore-backup",
    "back-up-and-restore",
    "corrupt-two",
    "stall",
    "power-cut",
    "kill-while-recovering",
)
STEERED = (
    *LIES,
    "isolate-two",
    "split-two",
    "split-three",
    "gag-leader",
    "delay-two",
    "equivocate-and-roll-back",
    "kill-two",
    "empty-two",
    "stall",
    "power-cut",
)


class Episode:
    def __init__(self, traffic, listed, fault, rng):
        self.traffic, self.fault, self.rng, self.shard = traffic, fault, rng, listed["shard"]
        self.network = traffic.network
        self.seats = [self.network.validators[member["key"]] for member in listed["members"]]
        told = [
            validator["leadership"] for validator in listed["validators"] if validator and validator.get("leadership")
        ]
        self.leadership = max(told, key=lambda leadership: (leadership["epoch"], leadership["view"]))
        seat = self.leadership["leader"]
        # The leader first, and then those who would follow it.
        self.order = self.seats[seat:] + self.seats[:seat]
        self.leader = self.order[0]
        self.two = [self.leader, self.order[rng.choice((1, 1, 2, 3, 4, 5, 6))]]

    async def play(self):
        await asyncio.sleep(self.rng.uniform(0, 0.7))
        if self.fault in LIES:
            await self.lie()
        else:
            await getattr(self, self.fault.replace("-", "_"))()

    async def hold(self, victims, expect="progress", reads=False):
        """Keeps the fault for some seconds, and then until the shard has made a newer transfer final.

        With `reads`, it must have answered a newer read too.
        """
        began = now()
        awaited = [self.traffic.newest_final, self.traffic.newest_read] if reads else [self.traffic.newest_final]
        await asyncio.sleep(self.rng.uniform(2, 4))
        if self.shard == "gov":
            expect = "nothing"
        while expect == "progress" and any(newest.get(self.shard, 0) < began for newest in awaited):
            status, directory = await self.traffic.ask("directory", self.rng.choice(self.network.urls), "/v1/directory")
            if status == 200 and any(s["shard"] == self.shard and int(s["buckets"]) < 500 for s in directory["shards"]):
                expect = "nothing"  # it has hardly any payers
            if now() > began + PATIENCE_S * 10**6:
                break
            await asyncio.sleep(0.5)
        self.traffic.record.add(
            "fault",
            fault=self.fault,
            shard=self.shard,
            victims=[victim.name for victim in victims],
            began=began,
            expect=expect,
            reads=reads,
            leadership=self.leadership,
        )

    @contextlib.contextmanager
    def killed(self, victims, *options):
        for victim in victims:
            victim.signal(signal.SIGSTOP)
        for victim in victims:
            victim.kill()
        yield
        for victim in victims:
            victim.start(*options)

    async def kill(self, victims, expect="progress"):
        with self.killed(victims):
            await self.hold(victims, expect)

    async def kill_leader(self):
        await self.kill([self.leader])

    async def kill_two(self):
        await self.kill(self.two)

    async def kill_leader_after_leader(self):
        with self.killed([self.leader]):
            await asyncio.sleep(self.rng.uniform(0, 0.4))
            await self.kill([self.order[1]])

    async def stall(self):
        await self.kill(self.rng.sample(self.seats, 3), "stall")

    async def power_cut(self):
        with self.killed(self.seats):
            for victim in self.seats:
                victim.lose_memory()
            await self.hold(self.seats, "stall")

    async def pause(self, victims):
        for victim in victims:
            victim.signal(signal.SIGSTOP)
        await self.hold(victims)
        for victim in victims:
            victim.signal(signal.SIGCONT)

    async def pause_leader(self):
        await self.pause([self.leader])

    async def pause_two(self):
        await self.pause(self.two)

    async def stutter(self):
        """Pauses of about one timeout, one seat after another, so that leaders wake in the middle of a view change."""
        for victim in self.order * 2:
            victim.signal(signal.SIGSTOP)
            await asyncio.sleep(self.rng.uniform(0.1, 0.45))
            victim.signal(signal.SIGCONT)
        await self.hold(self.order)

    async def needed_while_behind(self):
        """Two fall behind, and two others die just as they return: there is no quorum until both have caught up (L4)."""
        behind = self.rng.sample(self.seats, 2)
        await self.rng.choice((self.kill, self.pause))(behind)
        await asyncio.sleep(self.rng.choice((0, 0.1, 0.3)))
        others = self.rng.sample([validator for validator in self.seats if validator not in behind], 2)
        with self.killed(others):
            await self.hold(others, reads=True)
        await self.hold(others, reads=True)  # these now catch up, and nobody needs them

    async def empty_two(self):
        with self.killed(self.two):
            for victim in self.two:
                shutil.rmtree(victim.data, ignore_errors=True)
        await self.hold(self.two)

    async def kill_while_recovering(self):
        with self.killed(self.two):
            shutil.rmtree(self.leader.data, ignore_errors=True)
        for _ in range(5):
            await asyncio.sleep(self.rng.uniform(0.02, 0.4))
            with self.killed(self.two):
                pass
        await self.hold(self.two)

    async def roll_back(self, victims, *options):
        for victim in victims:
            victim.signal(signal.SIGSTOP)
            await asyncio.sleep(0.02)
            with contextlib.suppress(shutil.Error):  # a file that was being deleted
                shutil.copytree(victim.data, victim.folder / "saved")
            victim.signal(signal.SIGCONT)
        await asyncio.sleep(self.rng.uniform(0.3, 2))
        with self.killed(victims, *options):
            for victim in victims:
                shutil.rmtree(victim.data)
                (victim.folder / "saved").rename(victim.data)
        await self.hold(victims)

    async def roll_back_two(self):
        await self.roll_back(self.two)

    async def restore_backup(self):
        await self.roll_back(self.two, "--restored-backup")

    async def back_up_and_restore(self):
        async def run(victim, *arguments):
            result = await self.network.command(*arguments)
            self.traffic.record.add("backup", retired=victim.has_retired(), **result)

        for victim in self.two:
            await run(victim, "backup", victim.folder, victim.folder / "backup")
        await asyncio.sleep(self.rng.uniform(0.3, 2))
        with self.killed(self.two):
            for victim in self.two:
                shutil.rmtree(victim.data)
                await run(victim, "restore", victim.folder / "backup", victim.folder)
                shutil.rmtree(victim.folder / "backup", ignore_errors=True)
        await self.hold(self.two)

    async def corrupt_two(self):
        with self.killed(self.two):
            for path in sorted(path for victim in self.two for path in victim.data.rglob("*") if path.is_file()):
                content = bytearray(path.read_bytes())
                if written := len(content.rstrip(b"\0")):
                    for _ in range(4):
                        content[self.rng.randrange(written)] ^= 1 << self.rng.randrange(8)
                    path.write_bytes(content)
        await self.hold(self.two)

    async def steer(self, victims, expect="progress", **conditions):
        for victim in victims:
            victim.steer(**conditions)
        await self.hold(victims, expect)
        for victim in victims:
            victim.steer()

    async def lie(self):
        await self.steer(self.two, lie=self.fault, accomplices=self.two)

    async def equivocate_and_roll_back(self):
        self.leader.steer(lie="equivocate")
        await self.roll_back([self.two[1]])
        self.leader.steer()

    async def isolate_two(self):
        await self.steer(self.two, isolated=True)

    async def gag_leader(self):
        await self.steer([self.leader], gagged=True)

    async def delay_two(self):
        await self.steer(self.two, delay_ms=self.rng.choice((30, 150, 400)))

    async def split(self, few, expect):
        rest = [validator for validator in self.seats if validator not in few]
        for validator in rest:
            validator.steer(cut_from=few)
        await self.steer(few, expect, cut_from=rest)
        for validator in rest:
            validator.steer()

    async def split_two(self):
        await self.split(self.two, "progress")

    async def split_three(self):
        await self.split(self.order[:3], "nothing")
