"""What clients can still learn once an account has left its shard (Q3), and once a shard has retired (M5, G2)."""

import asyncio
import base64
import json
import random
import shutil
import struct

from clients import FINAL, SECOND, Client
from faults import PATIENCE_S, Episode
from formats import PAID, Decoder, decode, digest, encode_transfer
from record import now
from verifier import COMMIT, Verifier, anchored, signed_by_validators, signers_of


def two_largest(status):
    return sorted(status["shards"], key=lambda listed: -listed["buckets"])[:2]


async def read_without_the_old_owner(traffic, seed):
    """Accounts move, and their move settles. Then all seven of the old owner are killed, and the accounts are read."""
    network, rng = traffic.network, random.Random(f"old owner {seed}")
    if not (status := await network.whole()):
        return
    old, new = two_largest(status)
    scout, wallets = Client(traffic, None, rng.random()), traffic.accounts.wallets
    # These last heard of the accounts when the old owner had them, and keep that token until it is down.
    veterans = [Client(traffic, "veteran", rng.random()), Client(traffic, "veteran-with-own-token", rng.random(), True)]
    accounts = (await scout.wallets_of(old["shard"]))[:40]
    for veteran in veterans:
        for key in accounts:
            await veteran.pay(veteran.sign(rng.choice(wallets), key, 1))
        await veteran.read(accounts[0])
    command = "move", "--from", old["shard"], "--to", new["shard"], "--percent", 50, "--timeout", 150
    await network.recorded("admin", "admin", *command)
    moved = sorted(set(accounts) - set(await scout.wallets_of(old["shard"])))
    unsettled = await until_read(scout, moved, lambda reading: len(reading.account.owners) == 1)
    if not (status := await network.whole()):
        return
    listed = next(listed for listed in status["shards"] if listed["shard"] == old["shard"])
    episode = Episode(traffic, listed, "old-owner-down", rng)
    with episode.killed(episode.seats):
        began, readers = now(), [*veterans, Client(traffic, "newcomer", rng.random())]
        await asyncio.gather(episode.hold(episode.seats, "stall"), *(until_read(one, moved) for one in readers))
        traffic.record.add(
            "old-owner-down",
            shard=old["shard"],
            began=began,
            accounts=[key.hex() for key in moved],
            unsettled=[key.hex() for key in unsettled],
            readers=[reader.name for reader in readers],
        )


async def until_read(client, accounts, wanted=lambda reading: True):
    """Reads each account until it gets such a reading. Returns those that have none at the deadline."""
    left, deadline = list(accounts), now() + PATIENCE_S * SECOND
    while left and now() < deadline:
        status, answer = await client.read(left[-1])
        if status == 200 and wanted(decode("reading", base64.b64decode(answer["reading"]["bytes"]))):
            left.pop()
        else:
            await asyncio.sleep(0.2)
    return left


async def retire_behind_the_archive(traffic, seed):
    """While the archive is down, a shard is drained, refilled and retired. It is asked for what that shard paid last."""
    network, rng = traffic.network, random.Random(f"retire {seed}")
    if not (status := await network.whole()):
        return
    shard, client = two_largest(status)[1]["shard"], Client(traffic, None, rng.random())
    for command in "drain", "refill":
        await network.recorded("admin", "admin", command, shard, "--timeout", 150)
        if command == "drain":
            await asyncio.sleep(1)  # so that the last that the archive sees of the shard is that it is empty
            network.archive.kill()
    payee = traffic.accounts.merchants[0]
    fares = [client.sign(payer, payee, 1, lasts=2) for payer in await client.wallets_of(shard)]
    statuses = await asyncio.gather(*(client.pay(signed) for signed in fares))
    retired = await network.recorded("admin", "admin", "retire", shard, "--timeout", 150)
    await asyncio.gather(*(client.look_up(signed, 300, for_good=True) for signed in fares))
    network.archive.start()
    waiting, deadline = (
        [signed for signed, status in zip(fares, statuses) if status in FINAL],
        now() + PATIENCE_S * SECOND,
    )
    asked = [decode("signed_transfer", signed)[0].id.hex() for signed in waiting]
    while waiting and now() < deadline:
        answers = await asyncio.gather(*(client.look_up(signed, 300, for_good=True) for signed in waiting))
        waiting = [signed for signed, (status, _) in zip(waiting, answers) if status != 200]
    traffic.record.add("retired-behind-archive", shard=shard, retired=retired["code"] == 0, transfers=asked)


async def prove_histories(run):
    """Fetches the proof that each receipt of a retired shard needs; and shows `verify` what old keys can forge."""
    if not (directory := await run.client().directory()):
        return
    receipts = [decode("receipt", base64.b64decode(text)) for text in run.traffic.receipts]
    for notice in directory.retired:
        its_own = [receipt for receipt in receipts if receipt.certified.header.shard == notice.shard]

        async def fetch(client, height, notice=notice):
            path = f"/v1/shards/{notice.shard}/history-proof?height={height}&until={notice.height}"
            await client.ask("history-proof", path, shard=notice.shard, height=height)

        await run.each({anchored(receipt).height for receipt in its_own}, fetch)
        paid = [one for one in its_own if one.settlement.outcome == PAID and one.settlement.shard == notice.shard]
        if paid:
            last = max(paid, key=lambda one: one.settlement.height)
            await show_forgeries(run.network, last, "retired", notice.height + 1)
    retired = {notice.shard for notice in directory.retired}
    sitting = {one.shard: signers_of(one) for one in directory.committees if one.shard not in retired}
    superseded = {
        header.shard: receipt
        for receipt in receipts
        if (header := anchored(receipt)).shard == receipt.settlement.shard
        and header.height == receipt.settlement.height
        and header.signers != sitting.get(header.shard, header.signers)
        and receipt.settlement.outcome == PAID
    }
    for receipt in superseded.values():
        await show_forgeries(run.network, receipt, "superseded")


async def show_forgeries(network, receipt, keys, *other_heights):
    """Shows `verify` the archive's receipt for this transfer, and forgeries at its height and the others."""
    folder = network.out / f"{keys}-{receipt.settlement.shard}"
    folder.mkdir()
    shutil.copy(network.folder / "genesis.json", folder)
    true = folder / "true.json"
    await network.command("lookup", receipt.transfer.id.hex(), "--receipt", true)
    files = [true]
    if true.exists():
        saved = json.loads(true.read_text())
        for height in saved["summary"]["height"], *other_heights:
            files.append(folder / f"forged-{height}.json")
            files[-1].write_text(json.dumps(forged(network, saved, height)))
    for file in files:
        # Whoever has only the genesis accepts the forgery, which shows that it is a good one.
        offline = (await network.command("verify", file, "--dir", folder))["code"]
        await network.recorded(
            "verify-retired", "verify", file, "--online", keys=keys, forged=file != true, offline=offline
        )


def forged(network, saved, height):
    """A saved receipt for one unit more than was paid, signed by five of the keys that signed the true one."""
    data = base64.b64decode(saved["proof"])
    decoder, verifier = Decoder(data), Verifier(network.genesis)
    receipt, end_of_receipt = decoder.receipt(), decoder.at
    for introduction in decoder.list(decoder.introduction):
        verifier.admit(introduction)
    old, true = anchored(receipt), receipt.transfer
    transfer = encode_transfer(*true._replace(amount=true.amount + 1)[:7])
    settlement = digest(32, transfer) + receipt.settlement.raw[32:42] + struct.pack("<Q", height)
    settlement += receipt.settlement.raw[50:]
    records = digest(4, b"\0" + settlement)
    header = struct.pack(
        "<HQ32sQ32xQ32x32s96xQIB", old.shard, old.epoch, old.signers, height, old.time, records, 0, 0, 0
    )
    statement = struct.pack("<BQQQ32s", COMMIT, old.epoch, 0, height, digest(2, header))
    message, signatures = signed_by_validators(verifier.network, old.shard, statement), struct.pack("<I", 5)
    for seat, key in enumerate(verifier.committee_of(old).keys[:5]):
        signatures += bytes([seat]) + network.validators[key.hex()].secret.sign(message).signature
    proof = transfer + settlement + struct.pack("<QQI", 1, 0, 0) + header + statement + signatures + b"\0"
    summary = saved["summary"] | {
        "id": digest(32, transfer).hex(),
        "amount": true.amount + 1,
        "time": old.time,
        "height": height,
        "block": digest(2, header).hex(),
        "certificate": "commit",
        "epoch": old.epoch,
        "view": 0,
    }
    return saved | {"summary": summary, "proof": base64.b64encode(proof + data[end_of_receipt:]).decode()}
