"""One run: load, rounds of faults and of operators' commands, a power cut of everything, and the closing questions."""

import asyncio
import contextlib
import random
import shutil
from datetime import timedelta

import departures
import faults
import forgers
import wrong_clocks
from check_archive import PROBER
from clients import FINAL, SECOND, Accounts, Client, Traffic
from formats import address, decode
from network import SHARDS, STANDBYS, Network
from record import EPOCH, Record, now

CLIENTS = 160
BURSTS = 300, 300, 5000, 300, 300, 2000, 300  # of one payer, at once, as a round's faults begin
LIMIT_S = 900
ADDED = str(SHARDS)
OFF_THE_CURVE = (2).to_bytes(32, "little")  # no point has y = 2


class Run:
    """Odd seeds have liars and cut links; even ones run the shipped binary. Seeds 0 and 1 of four pause the policy."""

    def __init__(self, seed, out, binaries, one_way_ms):
        self.seed, self.rng, self.steered, self.paused = seed, random.Random(seed), seed % 2 == 1, seed % 4 < 2
        self.record = Record(out / "record.jsonl.gz")
        self.accounts, self.network = Accounts(seed), Network(out, binaries, self.record, one_way_ms)
        self.traffic = None

    async def play(self):
        try:
            async with asyncio.timeout(LIMIT_S):
                standbys = STANDBYS + (forgers.FORGERS if self.steered else 0)
                await self.network.start(self.accounts.openings, self.steered, self.paused, standbys)
                openings = {key.hex(): units for key, units in self.accounts.openings.items()}
                self.record.add(
                    "setup", seed=self.seed, steered=self.steered, genesis=self.network.genesis, openings=openings
                )
                self.traffic = Traffic(self.network, self.accounts, self.record)
                await self.load()
                await self.close()
                self.record.add("end")
        except TimeoutError:
            self.record.add("out-of-time")
            # That fails the run. Without the latest committees, its last proofs would seem false as well.
            if self.traffic:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self.fetch_committees(closing=False), 60)
        finally:
            self.network.stop()
            if self.traffic:
                await self.traffic.http.close()
            self.record.close()

    def client(self, name=None, own_token=False):
        return Client(self.traffic, name, f"{self.seed} {self.rng.random()}", own_token)

    async def load(self):
        async with asyncio.TaskGroup() as tasks:
            for n in range(CLIENTS):
                tasks.create_task(self.client(f"client-{n}", n % 2 == 1).run())
            tasks.create_task(self.client("command-line").run_command_line())
            tasks.create_task(self.client().follow_feed(self.accounts.merchants[0], "live-feed", False))
            tasks.create_task(Client(self.traffic, PROBER, self.seed).probe_denials())
            await self.rounds()
            self.traffic.running = False

    def commands(self):
        """The operators' work, a list for each round."""
        one, other, third = (str(shard) for shard in self.rng.sample(range(SHARDS), 3))
        hot, merchant = address(self.accounts.hot[0]), address(self.accounts.merchants[0])
        bounce = [("place", account, "--to", shard) for shard in (one, other, third) for account in (hot, merchant)]
        return [
            [("move", "--from", one, "--percent", 40), ("add-shard",)],
            [
                ("replace", f"{other}/{self.rng.randrange(7)}"),
                ("move", "--from", other, "--to", third, "--percent", 50),
            ],
            bounce,
            [("replace", f"gov/{self.rng.randrange(7)}"), ("drain", third)],
            [("refill", third), ("rebalance",)],
            [("retire", self.rng.choice((one, ADDED)))],
            [*bounce[2:], ("rebalance",)],
        ]

    async def rounds(self):
        kinds, deck = faults.STEERED if self.steered else faults.CRASHES, []
        if self.steered:
            await forgers.evict(self.traffic, self.seed, self.paused)
        for commands, burst in zip(self.commands(), BURSTS):
            if not (status := await self.network.whole()):
                return
            work = [self.operate(commands), self.disturb_services(self.rng.random()), self.client().burst(burst)]
            for listed in status["shards"]:
                deck = deck or self.rng.sample(kinds, len(kinds))
                fault = self.rng.choice(kinds) if listed["shard"] == "gov" else deck.pop()
                work.append(faults.Episode(self.traffic, listed, fault, random.Random(self.rng.random())).play())
            work.append(self.network.recorded("audit", "audit", "--timeout", 25, closing=False))
            await asyncio.gather(*work)
            await self.fetch_committees(closing=False)
        if not (status := await self.network.whole()):
            return
        await self.fall_behind(status)
        await departures.read_without_the_old_owner(self.traffic, self.seed)
        if self.steered:
            await forgers.play_round(self.traffic, self.seed)
            await wrong_clocks.play_round(self.traffic, self.seed)
        await departures.retire_behind_the_archive(self.traffic, self.seed)
        if status := await self.network.whole():
            await self.abuse_commands(status)
            await self.rescue(status)

    async def fall_behind(self, status):
        rng = random.Random(f"behind {self.seed}")
        work = [Client(self.traffic, None, rng.random()).burst(2000)]
        for listed in status["shards"]:
            work.append(faults.Episode(self.traffic, listed, "needed-while-behind", random.Random(rng.random())).play())
        await asyncio.gather(*work)
        await self.fetch_committees(closing=False)

    async def operate(self, commands):
        await asyncio.sleep(0.3)
        for command in commands:
            await self.network.recorded("admin", "admin", *command, "--timeout", 150)

    async def disturb_services(self, draw):
        await asyncio.sleep(3 * draw)
        victims = self.network.gateways[int(draw * 1000) % 3], self.network.archive
        for victim in victims:
            victim.kill()
        self.record.add("services-killed", victims=[victim.name for victim in victims])
        await asyncio.sleep(0.3)
        for victim in victims:
            victim.start()

    async def abuse_commands(self, status):
        """One command, submitted with too few signatures, then with enough, then again (G1)."""
        network, draft = self.network, self.network.out / "command.json"
        shard = max(status["shards"], key=lambda listed: listed["buckets"])["shard"]
        await network.command("admin", "move", "--from", shard, "--buckets", 77, "--draft", draft)
        for stage, operator in ("under-signed", 0), ("signed", 1), ("replayed", None):
            if operator is not None:
                await network.command(
                    "admin", "sign", draft, "--key", network.folder / f"operators/operator-{operator}.key"
                )
            await network.recorded("submit", "admin", "submit", draft, "--timeout", 150, stage=stage)

    async def rescue(self, status):
        if status["governance"]["spares"] < 3:
            return
        listed = max(status["shards"], key=lambda listed: listed["buckets"])
        episode = faults.Episode(self.traffic, listed, "destroy-three-and-rescue", self.rng)
        lost = episode.order[:3]
        for validator in lost:
            validator.kill()
            shutil.rmtree(validator.data)
            (validator.folder / "validator.key").unlink()
        await episode.hold(lost, "stall")
        survivors = ",".join(str(seat) for seat, validator in enumerate(episode.seats) if validator not in lost)
        for _ in range(30):  # refused until governance has marked the shard as stalled
            command = "admin", "rescue", listed["shard"], "--survivors", survivors, "--vouch"
            if (await self.network.recorded("admin", *command))["code"] != 8:
                break
            await asyncio.sleep(1)
        episode.fault = "after-rescue"
        await episode.hold([])

    async def fetch_committees(self, closing):
        async def fetch(url, shard):
            after = 0
            while True:
                path = f"/v1/shards/{shard}/committees?after={after}&wait_ms={5000 if closing else 300}"
                status, answer = await self.traffic.ask("committees", url, path, closing=closing)
                if status != 200 or not answer["introductions"]:
                    return
                after = answer["introductions"][-1]["epoch"]

        await asyncio.gather(*(fetch(url, shard) for url in self.network.urls for shard in ["gov", *range(SHARDS + 1)]))

    async def each(self, items, work, workers=48):
        items = list(items)

        async def worker(client):
            while items:
                await work(client, items.pop())

        await asyncio.gather(*(worker(self.client()) for _ in range(workers)))

    async def close(self):
        network, traffic = self.network, self.traffic
        await self.fetch_committees(closing=False)
        await network.recorded("admin", "admin", "pause")
        if not await network.whole():
            return
        running = [process for process in network.processes() if process.child]
        network.stop()
        self.record.add("power-cut")
        for process in running:
            process.lose_memory()
            process.start()
        if not await network.whole():
            return
        await network.recorded("admin", "admin", "watch", "--timeout", 150)
        self.record.add("closing")

        async def settle(client, signed):
            expiry, deadline = decode("signed_transfer", signed)[0].expiry, now() + 60 * SECOND
            while now() - 60 * SECOND < expiry < now() + 120 * SECOND and now() < deadline:
                if (await client.send(signed, 5000))[0] in FINAL:
                    return
                await asyncio.sleep(0.2)

        async def look_up(client, signed):
            for _ in range(12):
                if (await client.look_up(signed, 15000))[0] in (200, 404):
                    return
                await asyncio.sleep(0.2)

        async def read(client, key):
            for _ in range(12):
                if (await client.read(key, 5000))[0] == 200:
                    return

        def sample():
            return self.rng.sample(traffic.signed, min(1500, len(traffic.signed)))

        await self.each(
            [s for s in traffic.signed if s not in traffic.settled] + traffic.signed[-500:] + sample(), settle
        )
        # "Not found" takes seconds, so many wait at once.
        await self.each([s for s in traffic.signed if s not in traffic.settled] + sample(), look_up, 528)
        # Once an audit shows no money in flight, and nothing more is sent, balances are at rest.
        for _ in range(30):
            audit = await network.recorded("audit", "audit", closing=True)
            if audit["code"] == 0 and audit["lines"][0]["in_flight"] == 0:
                break
            await asyncio.sleep(1)
        await asyncio.sleep(1)
        self.record.add("at-rest")
        await self.each(self.accounts.openings, read)
        await look_up(
            self.client(), bytes(16 + 32 + 32 + 8 + 16 + 4 + 8 + 64)
        )  # `not-found` only once the archive is here
        await self.each(self.accounts.openings, lambda client, key: client.follow_feed(key, "feed", True))
        day, clerk = (EPOCH + timedelta(microseconds=now())).date(), self.client()
        for key in self.accounts.merchants + self.accounts.hot:
            await clerk.ask(
                "statement", f"/v1/accounts/{address(key)}/statements/{day}", account=key.hex(), day=str(day)
            )
        await departures.prove_histories(self)
        await self.fetch_committees(closing=True)
        for url in network.urls:
            signed = clerk.sign(self.accounts.hot[0], OFF_THE_CURVE, 1)
            await traffic.ask("off-curve", url, "/v1/transfers", signed=signed)
        await network.recorded("decisions", "admin", "decisions", "--last", 256)
        await network.whole()
        alive = [key for key, validator in network.validators.items() if validator.child or not validator.has_retired()]
        self.record.add("keys-left", keys=alive)
