"""The steps of a run. Each is given to every host, and does nothing on those that have no part in it."""

import itertools
import json
import math
import shutil
import subprocess
import sys
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import rush

from . import figures, files, usage
from .hosts import Run

SEATS = 7
# Making a network of 300,000,000 wallets takes eight cores about ten minutes.
MAKING_PATIENCE_S = 1800
PATIENCE_S = 120
# For a file that is there, or never will be.
RETRY_S = 5
# M7: a key has few connections, so each host has its own: a gateway's, and one that may follow logs.
ACCESS_KEYS = {"access.key": False, "archives-access.key": True}
# What a host needs besides the genesis and its validators, from the checker's folder of its name.
OWN_FILES = {"load": [*ACCESS_KEYS, "credentials.csv"], "archive": [*ACCESS_KEYS, "archive.key"]}
COMMON_FILES = {"load": ["tls.pem", "issuers.json"]}
GATEWAY_PORT, FIRST_MONITOR_PORT = 6998, 9000
# The gates of a site that is cut off go on trying for so long.
LAB_OPTIONS = ["--verify-each", "--patience-ms=15000"]


def call(*command: object, cwd: Path | None = None) -> str:
    return subprocess.run(list(map(str, command)), cwd=cwd, check=True, stdout=subprocess.PIPE, text=True).stdout


def prepare(run: Run, shards: int, wallets: int, gates: int) -> None:
    if run.folder.exists():
        raise ValueError(f"{run.folder} exists, and a run needs an unused network: `clear` it, or take another name")
    run.folder.mkdir(parents=True)
    (run.folder / "size.json").write_text(json.dumps({"shards": shards, "wallets": wallets}))
    if run.me == run.checker:
        make(run, shards, wallets, gates)
    else:
        fetch(run)


def seat(servers: Path, shards: int) -> str:
    return call(sys.executable, "-B", Path(rush.__file__).with_name("machines.py"), "seat", servers, "--shards", shards)


def kept_opening(run: Run, opening: dict[str, Any]) -> Path:
    """Openings are the bulk of a network, and the same in every one of its size, so they outlast a run."""
    return run.work / ".openings" / str(opening["root"])


def init(run: Run, endpoints: Path, shards: int, wallets: int) -> dict[str, Any]:
    """Returns the genesis. Only the first network of a size has its wallets derived."""
    summaries = run.work / ".openings" / f"{shards}-{wallets}.json"
    size = ["--shards", shards, "--wallets", 0 if summaries.exists() else wallets, "--merchants", rush.MERCHANTS]
    call(run.programs / "ridgeline", "init", "--dir", run.network, "--endpoints", endpoints, "--ignore-size", *size)
    genesis: dict[str, Any] = json.loads((run.network / "genesis.json").read_text())
    paths = [run.network / f"openings/shard-{shard}.bin" for shard in range(shards)]
    if not summaries.exists():
        summaries.parent.mkdir(exist_ok=True)
        for path, opening in zip(paths, genesis["openings"], strict=True):
            shutil.move(path, kept_opening(run, opening))
        summaries.write_text(json.dumps(genesis["openings"]))
    genesis["openings"] = json.loads(summaries.read_text())
    for path, opening in zip(paths, genesis["openings"], strict=True):
        path.unlink(missing_ok=True)
        path.symlink_to(kept_opening(run, opening))
    return genesis


def keygen(run: Run, key_file: Path) -> str:
    key_file.parent.mkdir(exist_ok=True)
    return str(json.loads(call(run.programs / "ridgeline", "keygen", "--json", key_file))["key"])


def enroll(run: Run, gates: int) -> None:
    """Makes the gateways' certificate, and a credential for each of a load host's `gates`."""
    identity = run.network / "tls.pem"
    ecdsa = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", identity, "-out", identity]
    names = ["-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost"]
    call("openssl", "req", "-x509", *ecdsa, *names, "-addext", "basicConstraints=critical,CA:FALSE")
    revocations = f"http://{run.me.name}:{run.port}/{run.name}/network/issuer/public/revoked.jwt"
    credential, scope = [run.programs / "ridgeline", "credential"], ["--scope", "pay,balance:all"]
    call(*credential, "new-issuer", "fleet", "--revocations", revocations, "--dir", ".", *scope, cwd=run.network)
    for host in run.loaders:
        devices = run.folder / host.name / "gates.csv"
        devices.write_text("device,payees,max_amount\n" + "".join(f"{host.name}-{n},any,any\n" for n in range(gates)))
        call(*credential, "issue", devices, "--out", devices.with_name("credentials.csv"), *scope, cwd=run.network)


def make(run: Run, shards: int, wallets: int, gates: int) -> None:
    servers, endpoints = run.folder / "servers.txt", run.folder / "endpoints.txt"
    servers.write_text("".join(f"{host.name} {host.site}\n" for host in run.having("server")))
    endpoints.write_text(seat(servers, shards))
    genesis = init(run, endpoints, shards, wallets)
    for host, (name, may_follow) in itertools.product(run.loaders + run.having("archive"), ACCESS_KEYS.items()):
        key = keygen(run, run.folder / host.name / name)
        genesis["directory"]["access_keys"].append(key)
        genesis["roles"].append([key, {"read": True, "follow": may_follow}])
    genesis["directory"]["archives"] = [
        keygen(run, run.folder / it.name / "archive.key") for it in run.having("archive")
    ]
    (run.network / "genesis.json").write_text(json.dumps(genesis))
    enroll(run, gates)

    validators = [f"validators/shard-{shard}-seat-{n}" for shard in ["gov", *range(shards)] for n in range(SEATS)]
    homes = [line.partition(":")[0] for line in endpoints.read_text().splitlines()]
    for host in run.hosts:
        own = [name for name, home in zip(validators, homes, strict=True) if home == host.name]
        parcel = run.folder / f"{host.name}.tar"
        with tarfile.open(files.draft(parcel), "w") as tar:
            for name in ["genesis.json", *own, *COMMON_FILES.get(host.role, [])]:
                tar.add(run.network / name, name)
            for name in OWN_FILES.get(host.role, []):
                tar.add(run.folder / host.name / name, name)
        files.draft(parcel).rename(parcel)


def fetch(run: Run) -> None:
    with tarfile.open(files.copy(run, run.checker, f"{run.me.name}.tar", MAKING_PATIENCE_S)) as tar:
        tar.extractall(run.network, filter="data")
    genesis = json.loads((run.network / "genesis.json").read_text())
    (run.network / "openings").mkdir()
    names = (folder.name.split("-") for folder in run.network.glob("validators/shard-[0-9]*"))
    seats = sorted((int(words[3]), int(words[1])) for words in names)
    if run.me.role == "archive":
        seats = [(SEATS, shard) for shard in range(len(genesis["openings"]))]
    for number, shard in seats:
        # The checker sends each once, to the host of the first seat, which passes it on.
        first = genesis["directory"]["committees"][shard + 1]["members"][0]["endpoint"].partition(":")[0]
        source = next(host for host in run.hosts if host.name == first) if number else run.checker
        name, kept = f"openings/shard-{shard}.bin", kept_opening(run, genesis["openings"][shard])
        if not kept.exists():
            files.copy(run, source, f"network/{name}", MAKING_PATIENCE_S, kept)
        (run.network / name).symlink_to(kept)
    # Or a power cut would take the validators' keys.
    call("sync", "--file-system", run.network)


def play(run: Run, loads: list[tuple[int, int]], start_in_s: int, seed: int, is_day: bool) -> None:
    run.results.mkdir(parents=True, exist_ok=True)
    ridgeline, monitor = run.programs / "ridgeline", run.me.address(FIRST_MONITOR_PORT)
    match run.me.role:
        case "server":
            usage.watch(run, [[ridgeline, "up", "--dir", run.network, "--host", run.me.name]], monitor_validators(run))
        case "archive":
            usage.watch(run, [[ridgeline, "archive", "--dir", run.network, "--monitor", monitor]], {"archive": monitor})
        case "load":
            listen = ["--listen", run.me.address(GATEWAY_PORT), "--monitor", monitor]
            tls = ["--tls-cert", run.network / "tls.pem", "--tls-key", run.network / "tls.pem"]
            gateway = [ridgeline, "gateway", "--dir", run.network, *listen, *tls]
            part = run.loaders.index(run.me)
            try:
                usage.watch(run, [lab(run, loads, start_in_s, seed, is_day), gateway], {"gateway": monitor})
            finally:
                (run.folder / f"ended-{part}").touch()
            waits = figures.tally(run.folder / f"part-{part}/requests.csv")
            start_at = int((run.folder / "start-at").read_text())
            (run.results / "waits.json").write_text(json.dumps({"start_at": start_at, "seconds": waits}))


def monitor_validators(run: Run) -> dict[str, str]:
    """Sends their logs to the results, and returns the address of each one's metrics."""
    folders = sorted(run.network.glob("validators/*"))
    monitors = {folder.name: run.me.address(port) for port, folder in enumerate(folders, FIRST_MONITOR_PORT)}
    for folder in folders:
        log, settings = folder / "node.log", folder / "node.toml"
        if not log.is_symlink():
            settings.write_text(f'monitor = "{monitors[folder.name]}"\n{settings.read_text()}')
            log.symlink_to(run.results / f"{folder.name}.log")
    return monitors


def lab(run: Run, loads: list[tuple[int, int]], start_in_s: int, seed: int, is_day: bool) -> list[object]:
    """Its gates use their own host's gateway, and have their spares in the other sites."""
    size = json.loads((run.folder / "size.json").read_text())
    gateways = [run.me, *(host for host in run.loaders if host.site != run.me.site)]
    via = ["--via", ",".join(host.address(GATEWAY_PORT) for host in gateways)]
    start = run.folder / "start-at"
    if run.me == run.loaders[0]:
        files.draft(start).write_text(str(math.ceil(time.time()) + start_in_s))
        files.draft(start).rename(start)
    else:
        files.copy(run, run.loaders[0], start.name, PATIENCE_S)
    (rate, seconds), *later = [(per_shard * size["shards"], seconds) for per_shard, seconds in loads]
    part = run.loaders.index(run.me)
    command = [run.programs / "ridgeline-lab", "run", "--network", run.network, "--out", run.folder / f"part-{part}"]
    sharing = ["--part", f"{part}/{len(run.loaders)}", "--start-at", start.read_text(), "--seed", seed]
    load = ["--wallets", size["wallets"], "--merchants", rush.MERCHANTS, "--rate", rate, "--seconds", seconds]
    if is_day:
        day = run.folder / "day"
        call(run.programs / "ridgeline-lab", "day", "--out", day, "--shards", size["shards"], "--seed", seed, *load)
        (day / "faults.csv").unlink()
        load = ["--workload", day]
    return [*command, *via, *sharing, *load, *(f"--then={it[0]}:{it[1]}" for it in later), *LAB_OPTIONS]


def gather(run: Run, part: int) -> Path:
    if run.loaders[part] != run.me:
        files.copy(run, run.loaders[part], f"ended-{part}", MAKING_PATIENCE_S)
        copy, record = partial(files.copy, run, run.loaders[part], patience_s=RETRY_S), f"record/part-{part}"
        sealed = json.loads(copy(f"part-{part}/{record}/seal.json").read_text())["file_bytes"]
        for name in ["record/setup.json", "findings", *(f"{record}/{name}" for name in sealed)]:
            copy(f"part-{part}/{name}")
    return run.folder / f"part-{part}"


def check(run: Run) -> int:
    """Returns the lab's exit code."""
    if run.me != run.checker:
        return 0
    with ThreadPoolExecutor() as threads:
        parts = list(threads.map(partial(gather, run), range(len(run.loaders))))
    # A lone part has checked itself.
    whole = run.folder / "whole" if len(parts) > 1 else parts[0]
    openings = ["--openings", run.network / "openings"]
    step = ["merge", "--out", whole, *openings, *parts] if len(parts) > 1 else ["check", whole]
    code = subprocess.run(list(map(str, [run.programs / "ridgeline-lab", *step]))).returncode
    for path in [whole / "report.json", whole / "report.html", run.folder / "endpoints.txt"]:
        shutil.copy(path, run.results)
    return code


def clear(run: Run) -> None:
    if not (run.folder / "size.json").exists():
        raise ValueError(f"{run.folder} is not the folder of a run, so it is left alone")
    shutil.rmtree(run.folder)
