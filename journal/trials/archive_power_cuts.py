#!/usr/bin/env python3
"""An archive on an ext4 disk of its own loses power again and again under load, and twice the disk fills.

Run `archive_power_cuts.py power-cuts` as root from the project's root, with the options of independent/stories/play.py.
The disk is a loop device. A copy of its image has what the file system has written, and not what it holds in memory.
"""

import contextlib
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import time

sys.path.insert(0, "independent/stories")
import play
from harness import Network
from of_operating import judge
from of_records import stop_cleanly
from telling import story, until

ARCHIVE = ["--sign-after", "1", "--partition-size", "400", "--keep", "0s", "--checkpoint-every", "200000"]


def run(*command: object) -> str:
    return subprocess.check_output([str(it) for it in command], text=True).strip()


def fill(disk: pathlib.Path) -> None:
    with contextlib.suppress(OSError), (disk / "filler").open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))


def bytes_on(disk: pathlib.Path) -> int:
    return sum(it.stat().st_size for it in disk.rglob("*") if it.is_file())


def cut_power(network: Network, disk: pathlib.Path, image: pathlib.Path) -> int:
    """Returns by how many bytes the files have shrunk."""
    network.archive.signal(signal.SIGSTOP)
    counters = pathlib.Path("/sys/block", run("findmnt", "-no", "SOURCE", disk).removeprefix("/dev/"), "stat")
    seen = None
    while seen != (seen := counters.read_text().split()[4:9]) or seen[-1] != "0":
        run("cp", "--sparse=always", image, image.with_suffix(".next"))
    network.archive.kill()
    before = bytes_on(disk)
    run("umount", "--lazy", disk)
    image.with_suffix(".next").rename(image)
    run("mount", "-o", "loop", image, disk)
    return before - bytes_on(disk)


@story
def power_cuts(network: Network) -> tuple[bool, str]:
    """Validators drop each block that the archive has signed for, so one that it loses is lost for good."""
    small = {"retain_bytes": 0, "segment_bytes": 65_536, "snapshot_every_bytes": 100_000}
    network.start(2, archive=True, recent_blocks_bytes=100_000, **small)
    folder, rng = pathlib.Path(network.folder), random.Random(network.options.seed)
    shrunk: list[int] = []
    disk, image = folder / "disk", folder / "disk.img"
    stop_cleanly(network.archive)
    disk.mkdir()
    run("mkfs.ext4", "-q", "-m0", image, "160M")
    run("mount", "-o", "loop", image, disk)
    try:
        for name in "archive.record", "archive.index":
            run("cp", "-a", folder / "network" / name, disk)
            shutil.rmtree(folder / "network" / name)
            (folder / "network" / name).symlink_to(disk / name)
        run("sync", "--file-system", disk)
        data = pathlib.Path(network.seats("0")[0].data)
        early = {it for it in data.rglob("*") if "log" in str(it.relative_to(data)) and it.is_file()}
        network.archive.start(*ARCHIVE)
        network.load(12, 0.02)
        until("a validator has dropped blocks", lambda: not all(file.exists() for file in early))
        end = time.time() + network.options.seconds
        while time.time() < end:
            if len(shrunk) in (3, 9):
                fill(disk)
            time.sleep(rng.uniform(1, 7) * rng.choice((1, 1, 4)))
            network.note("fault", kind="power-cut", victims=["archive"])
            shrunk.append(cut_power(network, disk, image))
            (disk / "filler").unlink(missing_ok=True)
            network.archive.start(*ARCHIVE)
        time.sleep(5)
        said = network.archive.said()
        counts = {words: said.count(words) for words in ("index is damaged", "No space left", "transfers, is in")}
        return judge(network, {}, f"{len(shrunk)} cuts, {sum(it > 0 for it in shrunk)} of which lost bytes; {counts}")
    finally:
        network.archive.kill()
        run("umount", "--lazy", disk)


sys.exit(play.main())
