"""Stories of three archives, of history in Parquet files, and of read tokens that are shortened."""

import base64
import collections
import csv
import datetime
import pathlib
import random
import shutil
import signal
import struct
import time

from harness import RIDGELINE, Network, Process
from holders import Holders
from judge import close, verdict
from of_devices import compare
from of_operating import judge
from of_records import delete_archive, restore_from, stop_cleanly
from of_recovery import open_anew
from of_riders import disturb
from riders import Client
from telling import Unfit, story, until, wait_for
from wire import ACCOUNTS, KEYS


@story
def two_of_three_archives(network: Network) -> tuple[bool, str]:
    """With one of three archives running, no block goes. With two, blocks go, and the third is restored from one."""
    small = {"retain_bytes": 100_000, "segment_bytes": 65_536, "snapshot_every_bytes": 100_000}
    network.start(1, archive=True, real=True, recent_blocks_bytes=100_000, **small)
    network.must(f"admin add-archive {network.must('keygen third.key')['address']}")
    network.archive.kill()
    soon = "--sign-after", "1", "--checkpoint-every", "20000"
    second, third = network.others = [
        Process(network, name, [RIDGELINE, "archive", "--key", key, "--database", f"{name}.sqlite", *soon])
        for name, key in (("second", "network/archives/archive-2.key"), ("third", "third.key"))
    ]
    second.start()
    network.load(12, 0.02)
    data = pathlib.Path(network.seats("0")[0].data)
    time.sleep(5)
    early = list(data.glob("log-*"))
    time.sleep(25)
    broken = {"P116 blocks go that only one archive has": [file.name for file in early if not file.exists()]}
    third.start()
    have_gone = wait_for(lambda: early and not any(file.exists() for file in early), 90)
    broken["P116 an archive that is down holds blocks"] = [] if have_gone else [len(early)]
    stop_cleanly(third)
    delete_archive(network)
    restore_from(network, "third.record")
    network.archive.start()
    return judge(network, broken, f"{len(early)} early segments were watched")


@story
def archive_behind_in_one_shard(network: Network) -> tuple[bool, str]:
    """A wallet pays in shard 0, 1 and 0, and the archive lacks shard 1. It is then behind, and not damaged."""
    network.start(2, archive=True)
    payer, seats, clerk, fares = network.wallet_in(0), network.seats("1"), Client(network, None), []
    network.archive.kill()
    for shard in None, 1, 0:
        if shard is not None:
            network.must(f"admin place {KEYS[payer].address} --to {shard}")
        fares.append(clerk.pay(payer, "w90", 7))

    def look_up(fare: dict, wait_ms: int) -> tuple[int, str | None]:
        status = clerk.look_up(fare["id"], wait_ms=wait_ms)["status"]
        return status, clerk.last_answer["receipt"].get("balance") if status == 200 else clerk.last_answer.get("type")

    for validator in seats:
        validator.signal(signal.SIGSTOP)
    network.archive.start()
    early = [look_up(fare, 5000) for fare in fares]
    for validator in seats:
        validator.signal(signal.SIGCONT)
    until("the archive has caught up", lambda: clerk.look_up("0" * 64, wait_ms=15_000)["status"] == 404)
    late, due = [look_up(fare, 5000) for fare in fares], [(200, str(fare["settled"][4])) for fare in fares]
    alarms, behind = network.gateways[0].said().count("is damaged"), (503, "urn:ridgeline:problem:behind")
    holds = late == due and not alarms and all(it in (true, behind) for it, true in zip(early, due, strict=True))
    return holds, f"look-ups give {early}, and then {late}; the gateway's log says `damaged` {alarms} times"


def totals_against_statement(clerk: Client, account: str) -> list:
    """The two sums by prefix, if they differ."""
    today = datetime.datetime.now(datetime.UTC).date()
    first = datetime.datetime.fromtimestamp(clerk.network.rows[0]["at"], datetime.UTC).date()

    def lines(what: str, more: str = "") -> list[dict]:
        path = f"/v1/accounts/{KEYS[account].address}/{what}/{first}?last_day={today}{more}"
        until(f"{what} come", lambda: clerk.ask(what[:-1], path, account=account, day=0)["status"] == 200)
        return list(csv.DictReader(clerk.last_answer["csv"].splitlines()))

    ours, theirs = collections.Counter(), collections.Counter()
    for line in lines("statements")[1:-1]:
        head, delimiter, _ = line["reference"].partition("/")
        for group in (head + delimiter if delimiter else ""), "all":
            ours.update({f"{group} {line['kind']}": int(line[line["kind"]]), f"{group} {line['kind']}_count": 1})
    for line in lines("totals", "&delimiter=/"):
        group = line["prefix"] if line["kind"] == "prefix" else "all"
        theirs.update({f"{group} {it}": int(line[it]) for it in ("debit", "credit", "debit_count", "credit_count")})
    feed = next(it["items"] for it in clerk.network.rows if it["what"] == "whole-feed" and it["account"] == account)
    is_whole = ours["all debit_count"] + ours["all credit_count"] == len(feed)
    return [] if ours == theirs and is_whole else [[account, len(feed), ours, theirs]]


@story
def history_in_files(network: Network) -> tuple[bool, str]:
    """An archive is killed again and again as it moves rows to Parquet. Its answers stay whole. Then files are lost."""
    network.start(2, archive=True, gateways=2)
    files, rng = pathlib.Path(network.folder, "files"), random.Random(network.options.seed)
    network.archive.command += ["--files", str(files), "--keep", "1s", "--partition-size", "150"]
    network.load(12, 0.04)
    holders, ends = Holders(network), time.time() + 60
    network.spawn(Client(network, None).follow, "m0", True)
    network.spawn(Client(network, None).keep_books, "w1")
    network.spawn(disturb, network, ["0", "1"])
    while time.time() < ends:
        network.note("fault", kind="kill", victims=["archive"])
        network.archive.kill()
        network.archive.start()
        network.run(f"admin place {KEYS['m0'].address} --to {rng.randrange(2)} --no-wait --timeout 5")
        time.sleep(rng.uniform(0.5, 9))
    until("rows have moved", lambda: list(files.glob("debits/*.parquet")))
    found, clerk = close(network, holders=holders), Client(network, None)
    sums = [it for name in ACCOUNTS[:12] + ACCOUNTS[-6:] for it in totals_against_statement(clerk, name)]
    network.archive.kill()
    moved = max(int(file.stem.split("-")[1]) for file in files.glob("debits/*.parquet")) + 1
    files.rename(files.with_name("lost"))
    for gateway in network.gateways:
        gateway.kill()
        gateway.start()
    fare = next(row["id"] for row in network.rows if row["what"] == "pay" and row["status"] == 200)
    questions = lambda: clerk.look_up(fare, wait_ms=5000), lambda: clerk.list("feed", "m0", "limit=5")
    statuses = [until("the gateway answers", lambda ask=ask: ask()["status"]) for ask in questions]
    broken = {"P117 totals differ": sums, "P118 lost files are no error": [it for it in statuses if it != 503]}
    holds, seen = verdict(network, found | {promise: cases for promise, cases in broken.items() if cases})
    return holds, f"{moved} partitions moved; {seen}"


TABLES = "<HQ", "<HHQ", "<HHQ"  # of a token: heights, sent and received
ABSENT = 1000  # shards from this number on stand in for those of a large network


def tables_of(token: str) -> tuple[list[list[tuple]], bytes]:
    data, tables = base64.urlsafe_b64decode(token[6:] + "=="), []
    for layout in TABLES:
        end = 4 + int.from_bytes(data[:4], "little") * struct.calcsize(layout)
        tables.append([row for row in struct.iter_unpack(layout, data[4:end]) if row[0] < ABSENT])
        data = data[end:]
    return tables, data


class Traveller(Client):
    """Fills its token beyond 4 KB before each read, with the heights of shards that this network lacks."""

    def read(self, account: str, wait_ms: int = 2000) -> dict:
        if not self.token:
            return super().read(account, wait_ms)
        (heights, *counts), rest = tables_of(self.token)
        long = heights + [(ABSENT + n, 1) for n in range(310)], *counts
        data = b"".join(
            struct.pack("<I", len(rows)) + b"".join(struct.pack(layout, *row) for row in rows)
            for layout, rows in zip(TABLES, long, strict=True)
        )
        self.token = self.token[:6] + base64.urlsafe_b64encode(data + rest).decode().rstrip("=")
        if (row := super().read(account, wait_ms))["status"] == 200:
            (kept, _, received), shard = tables_of(self.token)[0], row["block"][0]
            dropped = {it[:2] for it in counts[1] if it[0] != shard} - {it[:2] for it in received}
            self.network.note("token", dropped=len(dropped), lowered=any(dict(kept).get(s, 0) < h for s, h in heights))
        return row


@story
def short_tokens(network: Network) -> tuple[bool, str]:
    """Gateways shorten long tokens while validators fail. Later reads still include all that their clients saw."""
    network.start(3, archive=True, gateways=2)
    network.load(0)
    for n in range(12):
        network.spawn(Traveller(network, f"traveller-{n}", network.options.seed).ride, 0.03)
    network.spawn(disturb, network, ["0", "1", "2"])
    time.sleep(40)
    tokens = [row for row in list(network.rows) if row["what"] == "token"]
    if not (shortened := sum(bool(row["dropped"]) for row in tokens)):
        raise Unfit(f"none of {len(tokens)} tokens was shortened")
    lowered = [row for row in tokens if row["lowered"]]
    return judge(network, {"P112 a height is lowered": lowered}, f"{shortened} of {len(tokens)} tokens were shortened")


@story
def deleted_history(network: Network) -> tuple[bool, str]:
    """An archive deletes old history, and then says `gap`. Nothing is paid again, and its record opens a network."""
    network.start(2, archive=True)
    stop_cleanly(network.archive)
    network.archive.command += ["--delete-after", "40s", "--sign-after", "1"]
    network.archive.start()
    payer, shop, rider = network.wallet_in(0), network.wallet_in(1), Client(network, "rider")
    pathlib.Path(network.folder, "wages.csv").write_text(f"payee,amount,reference\n{shop},7,wages\n")
    network.load()
    network.spawn(disturb, network, ["0", "1"])

    def run(line: str) -> tuple[int | None, dict]:
        return network.run(f"{line} --state state-{len(network.rows)} --timeout 30")

    fare = rider.pay(payer, shop, 250, lasts=10)["id"]
    run(f"payout prepare wages.csv --signer {payer} --plan wages.plan")
    jobs = [f"{it} --from {payer} --to {shop} --amount 10 --idempotency-key {it}" for it in ("pay", "top-up")]
    jobs += [f"payout run wages.csv --signer {payer} --plan wages.plan"]
    refund = f"refund {fare} --signer {shop} --amount 200 --idempotency-key"
    cases = {"at first": ([run(it)[0] for it in (*jobs, f"{refund} a")], [0] * 4)}
    began, kept = time.time(), []
    while time.time() < began + 130:  # until its shard has forgotten the fare too
        kept.append((time.time(), rider.pay(payer, "m0", 1, lasts=110)["id"]))
        at, id = next(it for it in kept if it[0] > time.time() - 25 or it is kept[-1])
        if (code := run(f"lookup {id}")[1].get("code")) in ("gap", "not-found") and time.time() < at + 40:
            cases[f"{id} is not yet due"] = code, "paid"
        time.sleep(2)
    network.end_load()
    gone = [f"lookup {fare}", f"{refund} a", f"{refund} b"]
    cases["what is gone"] = [run(it)[1].get("code") for it in gone], ["gap"] * 3
    cases["it is not denied"] = rider.look_up(fare, for_good=True, wait_ms=5000)["status"] != 404, True
    cases["repeats"] = [run(it)[0] for it in jobs], [0] * 3
    stop_cleanly(network.archive)
    shutil.rmtree(pathlib.Path(network.folder, "network/archive.index"))
    network.archive.start()
    last = rider.pay(payer, "m0", 1)["id"]
    until("the index is made again", lambda: run(f"lookup {last}")[0] == 0)
    cases["what is gone, by a new index"] = run(gone[0])[1].get("code"), "gap"
    stop_cleanly(network.archive)
    network.must("export last --record network/archive.record")
    open_anew(network, "last")
    cases["repeats in a new network"] = [run(f"{it} --dir new")[0] for it in jobs], [0] * 3
    balances = [run(f"balance {it} --dir new")[1].get("balance") for it in (payer, shop)]
    return compare(cases | {"balances": (balances, [10_000 - 78 - len(kept), 10_077])})
