"""The round of wrong clocks (L6, M3). It needs steered validators, whose calendar clock can be set."""

import asyncio
import random

from check_operations import UNWELL
from clients import FINAL, SECOND, Client
from faults import PATIENCE_S, Episode
from formats import decode
from record import now

YEAR = 365 * 86400 * SECOND
# By then a shard that never stalled has forgotten the run's first transfers. Whether it has is asked, and not assumed.
START_REPLAYED_AFTER = 240 * SECOND
# How many clocks of a shard are wrong, and what they show. "the start" is this run's own, whose transfers are forgotten.
JUMPS = (3, "ahead"), (5, "ahead"), (7, "ahead"), (3, "back"), (7, "back"), (5, "the start"), (7, "the start")
JUMPS += ((7, "a little back"),)  # the expiries of fresh fares are still open then, so debits run under it
JUMPS_OF_GOVERNANCE = (5, "ahead"), (7, "back")


async def play_round(traffic, seed):
    """One shard at a time, so that the others go on paying it."""
    rng = random.Random(f"clocks {seed}")
    for of_governance, jumps in (True, JUMPS_OF_GOVERNANCE), (False, JUMPS):
        for count, shown in jumps:
            if shown == "the start":
                await asyncio.sleep(max(0, traffic.network.genesis["time"] + START_REPLAYED_AFTER - now()) / SECOND)
            if not (status := await traffic.network.whole()):
                return
            serving = [listed for listed in status["shards"] if listed["buckets"] >= 500]
            listed = status["shards"][0] if of_governance else rng.choice(serving)
            await WrongClocks(traffic, listed, f"{count}-clocks-{shown.replace(' ', '-')}", rng).play(count, shown)


class WrongClocks(Episode):
    async def play(self, count, shown):
        self.client = Client(self.traffic, None, self.rng.random())
        self.payers = await self.client.wallets_of(self.shard)
        victims, start = self.rng.sample(self.seats, count), self.network.genesis["time"]
        if shown == "the start":
            again = await self.first_transfers()
            offset = start + 15 * SECOND - now()
            again += self.timely_at(self.traffic.denied, start + 15 * SECOND)
        else:
            offset = {"ahead": YEAR, "back": -YEAR, "a little back": -45 * SECOND}[shown]
            again = self.fares(20, lasts=110)
            await self.pay(again)
        # With all seven, the same time comes twice: what ran under it the first time must not run again.
        for _ in range(2 if count == 7 and self.shard != "gov" else 1):
            again += await self.jump(victims, offset // 1000, again)

    def timely_at(self, transfers, time):
        """Those of this shard's payers that a block of this time could execute, but for what the shard has closed."""
        decoded = ((signed, decode("signed_transfer", signed)[0]) for signed in transfers)
        return [
            signed for signed, one in decoded if one.payer in self.payers and -60 <= (one.expiry - time) / SECOND <= 120
        ]

    async def first_transfers(self):
        """Up to 40 of the run's first transfers that the shard still remembers, and 40 that it has forgotten."""
        first = [signed for signed in self.traffic.signed[:3000] if signed in self.traffic.settled]
        first = self.timely_at(first, self.network.genesis["time"] + 15 * SECOND)[:200]
        deadline = now() + PATIENCE_S * SECOND
        while True:
            answers = await asyncio.gather(*(self.client.send(signed) for signed in first))
            forgotten = [signed for signed, (_, told) in zip(first, answers) if told.get("reason") == "past-grace"]
            if forgotten or now() > deadline:
                return forgotten[:40] + [signed for signed in first if signed not in forgotten][:40]
            await asyncio.sleep(2)

    def fares(self, count, lasts):
        payee = self.traffic.accounts.merchants[0]
        return [self.client.sign(payer, payee, 1, lasts) for payer in self.payers[:count]]

    async def pay(self, transfers):
        return await asyncio.gather(*(self.client.pay(signed) for signed in transfers))

    async def resend(self, transfers):
        await asyncio.gather(*(self.client.send(signed) for signed in transfers))

    async def jump(self, victims, offset_ms, earlier):
        """Returns the transfers that it has sent."""
        began = now()
        for victim in victims:
            victim.steer(clock_ms=offset_ms)
        health = await self.reported_health(began)
        misdated, fresh = self.fares(10, lasts=offset_ms / 1000 + 100), self.fares(10, lasts=110)
        statuses, *_ = await asyncio.gather(self.pay(misdated), self.pay(fresh), self.resend(earlier))
        await asyncio.gather(*(self.client.look_up(signed, 500, for_good=True) for signed in fresh))
        set_right = now()
        for victim in victims:
            victim.steer()
        await self.hold(victims, reads=True)
        if self.shard == "gov":  # it pays no fares, so its new blocks are the sign that it is back
            await self.network.whole()
        self.traffic.record.add(
            "wrong-clocks",
            shard=self.shard,
            count=len(victims),
            offset=offset_ms * 1000,
            began=began,
            set_right=set_right,
            health=health,
            misdated_final=sum(status in FINAL for status in statuses),
        )
        await self.resend(earlier + misdated + fresh)
        return misdated + fresh

    async def reported_health(self, began):
        """What `status` says of the shard, once it says that the shard cannot take transfers; or at the deadline."""
        while True:
            told = await self.network.command("status")
            shards = (told["lines"] or [{}])[0].get("shards", [])
            listed = next((listed for listed in shards if listed["shard"] == self.shard), {})
            health = listed.get("health")
            # Only a stall of at most 10 s may still give 0 (cli.md). Any other such answer is judged as it stands.
            may_give_0 = health == "stalled" and abs(listed["time_offset_s"]) <= 10
            if (health in UNWELL and (told["code"] == 7 or not may_give_0)) or now() > began + PATIENCE_S * SECOND:
                return {"said": health, "code": told["code"], "after": now() - began}
