"""Validators that lead payments which nobody signed (S1, G4), and validators that lie at random."""

import asyncio
import random

from clients import SECOND
from faults import PATIENCE_S, Episode
from record import now

FORGERS = 2


async def evict(traffic, seed, paused):
    """A leader and its successor forge until governance has replaced one. It comes first, while standbys are spare."""
    network, rng = traffic.network, random.Random(f"forgers {seed}")
    if paused:
        await network.recorded("admin", "admin", "resume")
    if not (status := await network.whole()):
        return
    episode = Episode(traffic, rng.choice(status["shards"][1:]), "forge-payment", rng)
    forgers, began = episode.order[:FORGERS], now()
    for forger in forgers:
        forger.steer(lie="forge-payment", accomplices=forgers)
    await episode.hold(forgers)
    while not any(forger.has_retired() for forger in forgers) and now() < began + PATIENCE_S * SECOND:
        await asyncio.sleep(0.5)
    for _ in range(5):  # a reading that fails says nothing of what was decided
        if (decisions := await network.command("admin", "decisions"))["code"] == 0:
            break
    traffic.record.add("forgers", **decisions, shard=episode.shard, forgers=[forger.key for forger in forgers])
    for forger in forgers:
        forger.steer()
    if paused:
        await network.recorded("admin", "admin", "pause")
    await network.recorded("admin", "admin", "watch", "--timeout", 150)


async def play_round(traffic, seed):
    """Every shard has two liars. In every other shard they forge, and in the rest they have no script."""
    rng = random.Random(f"liars {seed}")
    if not (status := await traffic.network.whole()):
        return
    first, episodes = rng.randrange(2), []
    for n, listed in enumerate(status["shards"], first):
        episodes.append(Episode(traffic, listed, ("random", "forge-payment")[n % 2], random.Random(rng.random())))
    await asyncio.gather(*(episode.lie() for episode in episodes))
