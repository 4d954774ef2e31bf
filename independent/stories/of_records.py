"""Stories of what must not be lost or changed in silence: history, lists and opening balances."""

import codecs
import collections
import pathlib
import random
import shutil
import signal
import time

from harness import RIDGELINE, Network, Process
from judge import close, verdict
from of_operating import judge
from riders import Client
from storms import Storm
from telling import Unfit, story, until
from wire import ACCOUNTS, KEYS


def stop_cleanly(archive: Process) -> None:
    archive.signal(signal.SIGTERM)
    until(f"{archive.name} has stopped", lambda: not archive.runs())


def delete_archive(network: Network) -> None:
    for name in "archive.record", "archive.index":
        shutil.rmtree(pathlib.Path(network.folder, "network", name))


def restore_from(network: Network, record: str) -> None:
    """As the runbook says: only the finished files, while their archive runs."""
    for name in "segments", "snapshots":
        to = pathlib.Path(network.folder, "network/archive.record", name)
        shutil.copytree(pathlib.Path(network.folder, record, name), to)


@story
def two_archives(network: Network) -> tuple[bool, str]:
    """On a real network, an archive loses its disk after blocks have gone. It is restored from the other."""
    small = {"retain_bytes": 100_000, "segment_bytes": 65_536, "snapshot_every_bytes": 100_000}
    network.start(1, archive=True, real=True, recent_blocks_bytes=100_000, **small)
    keys = next(row["answer"]["archives"] for row in network.rows if row.get("line", "").startswith("init"))
    own = ["--key", "network/archives/archive-2.key", "--database", "second.sqlite"]
    network.others.append(second := Process(network, "archive-2", [RIDGELINE, "archive", *own]).start())
    network.load(12, 0.02)
    data = pathlib.Path(network.seats("0")[0].data)
    time.sleep(5)
    early = {file for file in data.rglob("*") if "log" in str(file.relative_to(data)) and file.is_file()}
    broken = {
        "P81 fewer than two are listed": keys * (len(keys) < 2),
        "P81 an archive may be removed": [key for key in keys if network.run(f"admin remove-archive {key}")[0] == 0],
    }
    for archive in network.archive, second:
        stop_cleanly(archive)  # so that it has a checkpoint to sign for
        archive.start()
    until("a validator has dropped blocks", lambda: not all(file.exists() for file in early))
    network.note("fault", kind="lost-database", victims=["archive"])
    network.archive.kill()
    delete_archive(network)
    time.sleep(3)
    restore_from(network, "second.record")
    network.archive.start()
    time.sleep(5)
    return judge(network, broken, "the gateway was not restarted")


def flip_bits(index: pathlib.Path, rng: random.Random) -> None:
    files = sorted(file for file in index.rglob("*") if file.is_file() and file.stat().st_size > 4096)
    for file in rng.choices(files, [file.stat().st_size for file in files], k=40):
        data = bytearray(file.read_bytes())
        data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        file.write_bytes(data)


def cut_short(index: pathlib.Path, rng: random.Random) -> None:
    file = max((file for file in index.rglob("*") if file.is_file()), key=lambda file: file.stat().st_size)
    file.write_bytes(file.read_bytes()[: rng.randrange(file.stat().st_size)])


@story
def damaged_lists(network: Network) -> tuple[bool, str]:
    """Bits of the archive's index are flipped, and a file is cut short. A list is true, an error, or `unchecked`."""
    network.start(2, archive=True)
    network.load(12, 0.02)
    time.sleep(10)
    found, rng = close(network), random.Random(network.options.seed)
    true = {row["account"]: row["items"] for row in network.rows if row["what"] == "whole-feed"}
    if len(true) < len(ACCOUNTS):
        return verdict(network, found)
    network.gateways[0].kill()
    stop_cleanly(network.archive)
    database, good = pathlib.Path(network.folder, "network/archive.index"), pathlib.Path(network.folder, "good")
    shutil.copytree(database, good, ignore=shutil.ignore_patterns("socket"))
    clerk, answers, wrong = Client(network, None), collections.Counter(), []
    for harm, archive_runs in (None, False), (flip_bits, False), (cut_short, False), (flip_bits, True):
        shutil.rmtree(database)
        shutil.copytree(good, database)
        if harm:
            network.note("fault", kind=harm.__name__)
            harm(database, rng)
        if archive_runs:
            network.archive.start()
        network.gateways[0].start()
        until("the gateway answers", lambda: clerk.read("m0")["status"] == 200)
        for name in ACCOUNTS:
            page = clerk.list("history", name, "limit=1000&wait_ms=3000")
            if page.get("items") == true[name][::-1]:
                answers["true"] += 1
            elif harm and page["status"] == 503:
                answers[503] += 1
            elif harm and not archive_runs and page.get("unchecked") and page["items"] == true[name][-2::-1]:
                answers["unchecked, and without the newest"] += 1
            else:
                wrong.append(page)
        network.gateways[0].kill()
    if not wrong and not answers[503]:
        raise Unfit("no damage was reached")
    holds, counts = verdict(network, found | ({"P82 a damaged list is given as true": wrong} if wrong else {}))
    return holds, f"lists: {dict(answers)}; {counts}"


@story
def saved_files(network: Network) -> tuple[bool, str]:
    """Opening balances as editors and spreadsheets save them give the clean file's books, or a refusal by line."""
    rows = [(KEYS[f"w{n}"].address, 1000 * 2**n) for n in range(12)]

    def table(form: str = "{},{}", end: str = "\n", above: str = "", sixth: str = "") -> str:
        lines = [form.format(*row) for row in rows]
        return above + end.join([*lines[:5], sixth or lines[5], *lines[6:]]) + end

    same = {
        "clean": table().encode(),
        "a byte order mark and CRLF": codecs.BOM_UTF8 + table(end="\r\n", above="address,balance\r\n").encode(),
        "CR": table(end="\r", above="# opening\r").encode(),
        "UTF-16 with tabs": table("{}\t{}", "\r\n", "Address\tBalance\r\n").encode("utf-16"),
        "UTF-16, big end first": codecs.BOM_UTF16_BE + table().encode("utf-16-be"),
        "semicolons and quotes": table('"{}";"{}"').encode(),
        "a title and more columns": table("{1},Zoë,{0}", above="Wallets\n\nBALANCE,name,Address\n").encode(),
        "no last line end": table().encode()[:-1],
    }
    address = rows[5][0]
    bad = "#N/A,32000", "#REF!,32000", f"{address},#N/A", f'{address},"32,000"', f"{address},32.000"
    bad += f"{address},3E+04", f"{address},32,000", "Total,32000", f"{address},", f"{address[:-1]},32000"
    wrong = []
    for n, (name, data) in enumerate({**same, **{it: table(sixth=it).encode() for it in bad}}.items()):
        pathlib.Path(network.folder, f"{n}.csv").write_bytes(data)
        code, made = network.run(f"init --shards 1 --balances {n}.csv --dir made-{n} --ignore-size")
        if name in same:
            is_right = [code, made.get("accounts"), made.get("supply")] == [0, 12, sum(it[1] for it in rows)]
            is_right = is_right and len(list(pathlib.Path(network.folder, f"made-{n}/archives").glob("*.key"))) == 2
        else:
            is_made = pathlib.Path(network.folder, f"made-{n}/genesis.json").exists()
            is_right = code == 1 and "line 6" in str(made) and not is_made
        wrong += [[name, code, made]] * (not is_right)
    return not wrong, f"{len(same)} files must be read, and {len(bad)} refused; wrong (P87): {wrong or 'none'}"


@story
def lists_through_restores(network: Network) -> tuple[bool, str]:
    """The database goes back, again and again, under a gateway whose callers list what they have just paid."""
    network.start(1, archive=True)
    storm = Storm(network, 1, reboots=False, liars=False)
    network.load()
    ends = time.time() + 40

    def pay_and_list(client: Client, account: str) -> None:
        while time.time() < ends:
            client.pay("m1", account, 1)
            for _ in range(30):
                client.list("history", account, "limit=5&wait_ms=700")

    for n in range(100, 116):
        network.spawn(pay_and_list, Client(network, f"lister-{n}"), f"w{n}")
    while time.time() < ends:
        network.note("fault", kind="old-archive", victims=["archive"])
        storm.roll_back_the_archive(0.5)
        time.sleep(0.5)
    return verdict(network, close(network))
