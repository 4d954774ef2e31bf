"""Stories of who may use a gateway."""

import base64
import contextlib
import csv
import http.client
import json
import pathlib
import sys
import time

from harness import RIDGELINE, Network, Process, kill_at_once
from holders import SIGNERS, Holder, authorize, close, debit, in_seconds
from of_office import gains_other_than
from of_riders import GUARDED, ask
from riders import BASE_PORT, Client
from telling import story, until, wait_for
from wire import KEYS, Account


def guard(network: Network, *options: str) -> Process:
    command = [RIDGELINE, "gateway", "--listen", f"{network.host}:{GUARDED}", "--archive", "network/archive.sqlite"]
    network.others.append(gateway := Process(network, "guarded", [*command, *options]).start())
    until("the gateway answers", lambda: ask(network, "/v1/genesis", "none")["status"])
    return gateway


def submit(network: Network, signed: dict, bearer: str) -> int | None:
    path, status = "/v1/operations" if "action" in signed else "/v1/transfers", None
    headers = {"Read-Token": "none", "Authorization": f"Bearer {bearer}"}
    with contextlib.closing(http.client.HTTPConnection(network.host, GUARDED, timeout=40)) as link:
        with contextlib.suppress(OSError, http.client.HTTPException):
            link.request("POST", f"{path}?wait_ms=30000", json.dumps({"bytes": signed["bytes"]}), headers)
            status = link.getresponse().status
    network.note("submitted", id=signed["id"], status=status)
    return status


def jwt(signer: Account, **claims: object) -> str:
    def part(data: bytes) -> bytes:
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    message = b".".join(part(json.dumps(it).encode()) for it in ({"alg": "EdDSA", "typ": "JWT"}, claims))
    return (message + b"." + part(signer.sign(message))).decode()


def compare(cases: dict[str, tuple]) -> tuple[bool, str]:
    """Each case has what came, and what was due."""
    wrong = {name: pair for name, pair in cases.items() if pair[0] != pair[1]}
    return not wrong, f"{len(cases)} cases; wrong: {wrong or 'none'}"


@story
def device_credentials(network: Network) -> tuple[bool, str]:
    """A device keeps to its payees and amount. Revoked, it stays so through an older list, an outage and a restart."""
    network.start(2, archive=True)
    network.load()
    port, folder = BASE_PORT + 920, pathlib.Path(network.folder)
    network.must(f"credential new-issuer metro --revocations http://{network.host}:{port}/revoked.jwt")
    (folder / "gates.csv").write_text("device,payees,max_amount\ngate,w101 w102,500\nbus,w101,any\n")
    network.must("credential issue gates.csv --out credentials.csv")
    gate, bus = (row["credential"] for row in csv.DictReader((folder / "credentials.csv").read_text().splitlines()))
    serve = [sys.executable, "-m", "http.server", str(port), "--bind", network.host, "--directory", "issuer/public"]
    network.others.append(server := Process(network, "issuer", serve).start())
    gateway, rider, holder = guard(network), Client(network, "rider"), Holder(network, "holder")

    def pay(bearer: str, amount: int = 2**40, payee: str = "w101") -> int | None:
        return submit(network, rider.sign("w100", payee, amount), bearer)

    def operate(action: tuple) -> int | None:
        return submit(network, holder.sign_operation("w100", KEYS["w100"], action), gate)

    until("the gateway has the list", lambda: pay(bus) == 402)
    fare = rider.sign("w100", "w101", 500, lasts=110)
    cases = {
        "its most": (submit(network, fare, gate), 200),
        "more": (pay(gate, 501), 403),
        "another payee": (pay(gate, 1, "w103"), 403),
        "a split": (operate(debit(None, [("w101", 20), ("w102", 30)])), 200),
        "a split of more": (operate(debit(None, [("w101", 300), ("w102", 300)])), 403),
        "a leg to another": (operate(debit(None, [("w101", 1), ("w103", 1)])), 403),
        "a card": (operate(authorize(None, min(SIGNERS), [], 5)), 403),
        "a hold for anyone": (operate(authorize(None, min(SIGNERS), [], 5, hold=True)), 403),
        "another's signature": (pay(bus.rpartition(".")[0] + "." + gate.rpartition(".")[2], 1), 401),
    }
    older = (listed := folder / "issuer/public/revoked.jwt").read_bytes()
    network.run("credential revoke gate", code=6)
    time.sleep(15)
    cases["revoked"] = (submit(network, fare, gate), pay(bus)), (401, 402)
    listed.write_bytes(older)
    time.sleep(15)
    cases["an older list"] = (pay(gate, 1), pay(bus)), (401, 402)
    kill_at_once([server, gateway])
    gateway.start()
    cases["a restart, with no list to fetch"] = (wait_for(lambda: pay(gate, 1), 30), pay(bus)), (401, 402)
    return compare(cases | {"gains": (gains_other_than(network, {"w100": -550, "w101": 520, "w102": 30}), {})})


@story
def riders_jwts(network: Network) -> tuple[bool, str]:
    """An owner and its card read and pay for their own account alone, and the card only until it is closed."""
    network.start(2, archive=True)
    network.load()
    guard(network, "--riders")
    owner, (card, office, stranger, brief, _) = KEYS["w100"], SIGNERS.values()
    rider, holder = Client(network, "rider"), Holder(network, "holder")
    issued = holder.operate("w100", owner, authorize(None, card.key.hex(), [], 900))["id"]
    holder.operate("w100", owner, authorize(None, office.key.hex(), ["w101"], 900))
    holder.operate("w100", owner, authorize(None, office.key.hex(), [], 900, hold=True))
    holder.operate("w100", owner, authorize(None, brief.key.hex(), [], 900, ends=(lapses := in_seconds(15))))

    def bearer(signer: Account, **other: object) -> str:
        claims = {"iss": signer.key.hex(), "sub": owner.address, "aud": network.id.hex(), "exp": int(time.time()) + 200}
        return jwt(signer, **claims | other)

    def reads(token: str, account: str = "w100") -> set[int]:
        paths = (f"/v1/accounts/{KEYS[account].address}/{it}" for it in ("balance", "history"))
        return {ask(network, path, token)["status"] for path in paths}

    lost, lapsing = bearer(card), bearer(brief)
    fare = holder.sign_operation("w100", card, debit(issued, [("w101", 7)]))
    until("the last card is known", lambda: reads(lapsing) == {200}, 12)
    cases = {
        "the owner": (reads(bearer(owner)), {200}),
        "its card": (reads(lost), {200}),
        "another account": (reads(bearer(owner), "w101"), {403}),
        "the key of a mandate and a hold": (reads(bearer(office)) - {401, 403}, set()),
        "a stranger": (reads(bearer(stranger)) - {401, 403}, set()),
        "in the owner's name": (reads(bearer(stranger, iss=owner.key.hex())), {401}),
        "another network": (reads(bearer(owner, aud="00" * 16)), {401}),
        "expired": (reads(bearer(owner, exp=int(time.time()) - 5)), {401}),
        "too long": (reads(bearer(owner, exp=int(time.time()) + 400)), {401}),
        "the card's debit": (submit(network, fare, lost), 200),
        "the owner's transfer": (submit(network, rider.sign("w100", "w101", 10), bearer(owner)), 200),
        "another's transfer": (submit(network, rider.sign("w102", "w101", 1), bearer(owner)), 403),
    }
    holder.operate("w100", owner, close(issued))
    time.sleep(10)
    cases["a closed card"] = reads(lost) - {401, 403}, set()
    time.sleep(max(0, lapses / 1e6 + 10 - time.time()))
    cases["a lapsed card"] = reads(lapsing) - {401, 403}, set()
    return compare(cases | {"gains": (gains_other_than(network, {"w100": -17, "w101": 17}), {})})
