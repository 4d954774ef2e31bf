"""Stories of what must outlive a rescue and a recovery: idempotency keys, refunds, jobs, a freeze and a new key."""

import pathlib
import shutil

from harness import Network, kill_at_once
from of_devices import compare
from of_recovery import accounts, open_anew
from riders import Client
from telling import story, until
from wire import KEYS, OPENING


def recover_without_shard_0(network: Network, payee: str, balance: int, other: str) -> None:
    """The archive is down. It gets shard 1's blocks up to a unit that the payee pays on, once it has that balance."""
    until("the credits have landed", lambda: Client(network, None).read(payee).get("balance") == balance)
    kill_at_once(network.seats("0"))
    network.archive.start()
    seen = network.must(f"pay --from {payee} --to {other} --amount 1")["id"]
    until("the archive has the credits", lambda: network.run(f"lookup {seen}")[0] == 0)
    kill_at_once(network.processes())
    network.must(f"export last --archive network/archive.index --shortfalls-from {KEYS['m5'].address}")
    open_anew(network, "last")


def gains(network: Network) -> dict[str, int]:
    return {name: gain for name, (balance, _) in accounts(network).items() if (gain := balance - OPENING[name[0]])}


@story
def jobs_after_a_recovery(network: Network) -> tuple[bool, str]:
    """A collection, a capture and a payout reach their payee, and their debits are lost. Run again, each pays once."""
    network.start(2, archive=True)
    payer, payee, other = network.wallet_in(0), network.wallet_in(1), network.wallet_in(1, 1)
    terms = f"--key {KEYS['w0'].address} --to {payee}"
    mandate = network.must(f"mandate --owner {payer} {terms} --limit 900")["id"]
    hold = network.must(f"hold --signer {payer} {terms} --amount 900 --valid-for 4h")["id"]
    wages = "".join(f"{payee},{n},wages-{n}\n" for n in range(1, 21))
    pathlib.Path(network.folder, "wages.csv").write_text("payee,amount,reference\n" + wages)
    network.must(f"payout prepare wages.csv --signer {payer} --plan wages.plan")
    last = network.must(f"pay --from {payer} --to {other} --amount 1")["id"]
    until("the archive has it all", lambda: network.run(f"lookup {last}")[0] == 0)
    network.archive.kill()
    jobs = [
        f"collect {mandate} --account {payer} --signer w0 --to {payee} --owed 500",
        f"capture {hold} --account {payer} --signer w0 --to {payee}=300",
        f"payout run wages.csv --signer {payer} --plan wages.plan",
    ]
    for line in jobs:
        network.must(line)
    recover_without_shard_0(network, payee, 11_010, other)
    codes = [network.run(f"{line} --dir new --state first --timeout 50")[0] for line in jobs]
    for line in jobs:
        network.run(f"{line} --dir new --state second --timeout 50")
    return compare({"the jobs": (codes, [0] * 3), "gains": (gains(network), {payer: -1011, payee: 1009, other: 2})})


@story
def keys_through_disasters(network: Network) -> tuple[bool, str]:
    """A shard is rescued, and then lost with a keyed payment. No key pays again, and no freeze or new key is undone."""
    network.start(2, 3, archive=True)
    payer, whole, shop, frozen, rekeyed, leaver = (network.wallet_in(0, n) for n in range(6))
    payee, other, cases = network.wallet_in(1), network.wallet_in(1, 1), {}
    fare = network.must(f"pay --from {payee} --to {shop} --amount 250")["id"]
    new_key = network.must("keygen new.key")["address"]
    refund = f"refund {fare} --signer {shop} --idempotency-key"
    once = [
        f"pay --from {payer} --to {payee} --amount 100 --idempotency-key invoice",
        f"pay --from {whole} --to {payee} --amount 10000 --idempotency-key everything",
        f"{refund} first --amount 200",
        f"cash-out --from {leaver} --to m4 --idempotency-key bank",
    ]
    ids = [network.must(line)["id"] for line in once]
    network.must(f"pay --from {payer} --to {leaver} --amount 9")
    card = network.must(f"card issue --owner {rekeyed} --key {KEYS['w0'].address} --limit 900")["id"]
    network.must(f"account set-key {KEYS[rekeyed].address} {new_key} --signer {rekeyed}")
    network.must(f"account open --key {frozen} --controller {KEYS['m0'].address}")
    network.must(f"account freeze {KEYS[frozen].address} --signer m0")
    excess = f"{refund} second --amount 51"
    refused = {
        f"pay --from {payer} --to {payee} --amount 101 --idempotency-key invoice": 3,
        excess: 1,
        f"pay --from {frozen} --to {payee} --amount 1": 3,
        f"pay --from {rekeyed} --to {payee} --amount 1": 3,
        f"debit --account {rekeyed} --under {card} --signer w0 --to {payee}=1": 3,
    }

    def run(line: str) -> tuple[int, dict]:
        """As from another machine."""
        where = f"--state state-{len(network.rows)} --timeout 50"
        if network.gateways[0].name == "new-gateway":
            where += " --dir new" + " --old-database network/archive.index" * line.startswith(("refund", "reconcile"))
        return network.run(f"{line} {where}")

    def try_again(when: str, codes: dict[str, int]) -> None:
        cases[f"repeats {when}"] = [(code, it.get("id")) for code, it in map(run, once)], [(0, id) for id in ids]
        cases[f"refusals {when}"] = {line: run(line)[0] for line in codes}, codes

    try_again("at first", refused)
    seats = network.seats("0")
    kill_at_once(seats[:3])
    for validator in seats[:3]:
        shutil.rmtree(network.validators.pop(validator.name).folder)
    until("the rescue is ordered", lambda: network.run("admin rescue 0 --survivors 3,4,5,6 --vouch --no-wait")[0] == 0)
    until("the shard is rescued", network.is_whole, 150)
    try_again("after a rescue", refused)

    last = network.must(f"pay --from {payer} --to {payee} --amount 1")["id"]
    until("the archive has it all", lambda: network.run(f"lookup {last}")[0] == 0)
    network.archive.kill()
    lost = f"pay --from {payer} --to {payee} --amount 30 --idempotency-key lost"
    network.must(f"{lost} --receipt lost.json")
    recover_without_shard_0(network, payee, 20_081, other)
    try_again("after a recovery", refused | {excess: 6})
    cases["what may have been paid"] = [run(it)[1].get("code") for it in (lost, excess)], ["gap"] * 2
    cases["a credit that may be its own"] = run(f"reconcile --owner {payer}")[0], 6
    owners = f"{payer} lost.json", shop
    cases["reconciling"] = [run(f"reconcile --owner {it} --nothing-else")[0] for it in owners], [0, 0]
    try_again("once reconciled", refused)
    code, answer = run(lost)
    cases["the lost key, once reconciled"] = (code, answer.get("outcome")), (0, "repeated")
    cases["a new key"] = run(f"pay --from {payer} --to m5 --amount 30 --idempotency-key debt")[1].get("outcome"), "paid"
    cases["the new key"] = run(f"pay --account {rekeyed} --from new.key --to {payee} --amount 2")[0], 0
    due = {payer: -140, whole: -10_000, shop: 50, rekeyed: -2, payee: 10_082, other: 1}
    due |= {leaver: 9 - 10_000, "m4": 10_000}
    return compare(cases | {"gains": (gains(network), due)})
