"""Stories of what rules 5 keep private: balances in receipts, and accounts and blocks from keys without the role."""

import base64
import json
import pathlib
import shutil
import struct
import time

from harness import RIDGELINE, Network, Process, kill_at_once
from of_operating import get, judge
from of_riders import GUARDED, ask, bytes_in, disturb, own_verifier
from riders import BASE_PORT, Client
from telling import story, until, wait_for
from wire import KEYS


@story
def paying_key(network: Network) -> tuple[bool, str]:
    """An access key gains and loses roles, while validators fail. It always pays, and reads only by its roles."""
    network.start(2)
    (guest := pathlib.Path(network.folder, "guest")).mkdir()
    shutil.copy(pathlib.Path(network.folder, "network/genesis.json"), guest)
    key = network.must("keygen guest/access.key")["address"]
    wrong: list[object] = []
    paid: list[int | None] = []
    wallets = network.wallet_in(0), network.wallet_in(1)
    network.must(f"admin grant-access {key}")
    listen = ["--listen", f"{network.host}:{GUARDED}", "--anonymous", "pay,balance:all"]
    network.load(8, 0.05)
    network.spawn(disturb, network, ["0", "1", "gov"])

    def try_everything(roles: str) -> None:
        for payer in wallets:
            line = f"pay --from {payer} --to w90 --amount {len(paid) + 1}"
            paid.append(network.run(f"{line} --dir guest --timeout 40")[0])
        for line, role in *((f"balance {it}", "read") for it in wallets), ("audit", "follow"):
            code, answer = network.run(f"{line} --dir guest --timeout 40")
            if not (code == 0 if role in roles else code == 6 and f"role `{role}`" in json.dumps(answer)):
                wrong.append([roles, line, code, answer])

    def gateway_reads() -> list[bool]:
        paths = (f"/v1/accounts/{KEYS[it].address}/balance" for it in wallets)
        return [get(network, path, port=GUARDED - BASE_PORT)[0] == 200 for path in paths]

    def set_roles(roles: str) -> None:
        network.must(f"admin set-roles {key} {roles} --timeout 60")

    try_everything("none")
    for roles in "read,follow", "read":
        set_roles(roles)
        try_everything(roles)
    network.others.append(Process(network, "guest", [RIDGELINE, "gateway", "--dir", "guest", *listen]).start())
    until("the key's gateway reads", lambda: all(gateway_reads()))
    set_roles("none")
    wrong += ["an open connection keeps its role"] * (not wait_for(lambda: not any(gateway_reads()), 20))
    try_everything("none")
    wrong += ["an open connection has its role again"] * any(gateway_reads())
    network.end_load()
    kill_at_once(network.validators.values())
    for validator in network.validators.values():
        validator.start()
    try_everything("none")
    return not wrong and not any(paid), f"its payments exit with {paid}; wrong reads: {wrong or 'none'}"


@story
def sealed_receipts(network: Network) -> tuple[bool, str]:
    """While validators fail, a payee gets receipts that we can verify. They and saved ones hide the payer's balance."""
    network.start(2, archive=True)
    decode, verifier = own_verifier(network)
    token = network.must(f"token add payee --scope history:{KEYS['w100'].address}")["token"]
    command = [RIDGELINE, "gateway", "--listen", f"{network.host}:{GUARDED}", "--archive", "network/archive.sqlite"]
    network.others.append(Process(network, "guarded", command).start())
    network.load(8, 0.05)
    network.spawn(disturb, network, ["0", "1"])
    rider, shown, ends = Client(network, "rider"), [], time.time() + 20
    pads: list[int] = []
    while time.time() < ends:
        paid = rider.pay(f"m{len(pads) % 6}", "w100", 7, lasts=110)
        path, left = f"/v1/transfers/{paid['id']}", paid["settled"][4]
        answer = until("the payee has it", lambda path=path: ask(network, path, token)["answer"].get("receipt"))
        verifier.receipt(receipt := decode("receipt", bytes_in(answer)))
        pads.append(receipt.settlement.seal[1] ^ left)
        saved = pathlib.Path(network.folder, f"{paid['id']}.json")
        network.must(f"lookup {paid['id']} --receipt {saved} --timeout 40")
        file, verified = json.loads(saved.read_text()), network.must(f"verify {saved} --offline")
        proofs = bytes_in(answer) + base64.b64decode(file["proof"])
        if struct.pack("<Q", left) in proofs or str(left) in json.dumps([answer, file, verified]):
            shown.append([left, answer, file, verified])
    broken = {"P93 a balance is shown": shown, "P93 a pad is used twice": pads * (len(set(pads)) < len(pads))}
    return judge(network, broken, f"{len(pads)} receipts were looked up, saved and verified")
