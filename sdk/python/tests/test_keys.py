"""Idempotency keys, top-ups and refunds, against two real shards. Each test has accounts of its own."""

import os
import signal
import tempfile
import time
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir
from pathlib import Path

from ridgeline import Authority, Client, Control, Error, Key, Leg
from test_network import PATIENCE, private_host, run, start


def setUpModule():
    global PIDS, URL, client
    unittest.enterModuleContext(chdir(unittest.enterModuleContext(tempfile.TemporaryDirectory())))
    run(f"init --shards 2 --archive --host {private_host()} --wallets 100 --merchants 10 --ignore-size")
    PIDS = start("up --ignore-size", "ready")["pids"]
    start("archive", None)
    URL = start("gateway --listen 127.0.0.1:0 --archive network/archive.sqlite --anonymous history:all", "listening")
    client = Client("network", gateway=URL["url"], timeout=PATIENCE)


def keys(*names):
    return map(client.demo_key, names)


def elsewhere(timeout=PATIENCE):
    return Client("network", timeout=timeout)


def card_of(owner):
    chip = Key.generate()
    return Authority(owner.address, client.pay(client.sign_authorization(owner, chip.address, 5000)).signed.id, chip)


class Keys(unittest.TestCase):
    def test_an_invoice_is_paid_once_whoever_signs_it_and_in_whichever_language(self):
        owner, shop = keys("w0", "m0")

        def pay(by, key, amount=1200):
            return elsewhere().pay(client.sign(by, shop.address, amount, idempotency_key=key))

        paid = pay(owner, "é-17")
        for again in pay(owner, "é-17"), pay(card_of(owner), "é-17"):
            self.assertEqual((again.outcome, again.first, bool(again)), ("repeated", paid.signed.id, True))
        self.assertEqual(client.verify(again.receipt.file).first, paid.signed.id)
        reused = pay(owner, "é-17", 1)
        self.assertEqual((reused.outcome, reused.detail, bool(reused)), ("denied", "key-reused", False))
        line = f"pay --from w0 --to m0 --amount 1200 --timeout {PATIENCE} --idempotency-key"
        self.assertIn(paid.signed.id, str(run(f"{line} é-17")))
        self.assertEqual(run(f"{line} 18")["id"], pay(owner, "18").first)
        self.assertIn("deposit", client.pay(client.sign(owner, shop.address, 10**6, idempotency_key="19")).detail)
        self.assertEqual(client.balance(owner.address).balance, 7600)

    def test_a_controller_freezes_an_account_and_gives_it_a_new_key(self):
        (owner, shop), issuer, new = keys("w40", "m0"), Key.generate(), Key.generate()
        controller, heir = (Authority(owner.address, None, it) for it in (issuer, new))

        def pay(by, key):
            paid = client.pay(client.sign(by, shop.address, 1, idempotency_key=key))
            return paid.detail if paid.outcome == "denied" else paid.outcome

        self.assertTrue(client.pay(client.sign_set_controller(owner, issuer.address)))
        self.assertTrue(client.pay(client.sign_freeze(controller, reference="case-1")))
        self.assertEqual((pay(owner, "a"), pay(owner, None)), ("frozen", "declined"))
        self.assertEqual(client.pay(client.sign(owner, shop.address, 1)).detail, "frozen")
        self.assertTrue(client.pay(client.sign_set_key(controller, new.address)))
        self.assertEqual(client.balance(owner.address).control, Control(new.address, issuer.address, True))
        self.assertTrue(client.pay(client.sign_freeze(controller, frozen=False)))
        self.assertEqual((pay(owner, "a"), pay(heir, "a")), ("not-authorized", "paid"))
        mandate = client.sign_authorization(heir, shop.address, 9, payees=[shop.address], period_s=120, shift_minutes=1)
        self.assertTrue(client.pay(mandate))
        self.assertTrue(client.pay(client.sign_set_mandate_key(controller, mandate.id, issuer.address)))
        self.assertEqual([it.key for it in client.balance(owner.address).authorizations], [issuer.address])

    def test_a_cash_out_empties_an_account_and_its_retry_is_a_repeat(self):
        owner, bank = keys("w1", "m0")
        legs = [[Leg(bank.address, amount)] for amount in (10_000, 0)]
        ended = [client.pay(client.sign_debit(owner, it, cash_out=True, idempotency_key="leaving")) for it in legs]
        self.assertEqual([it.outcome for it in ended], ["paid", "repeated"])

    def test_a_key_that_would_protect_nothing_is_refused(self):
        owner, shop = keys("w2", "m0")
        bad = [{"idempotency_key": it} for it in ("", 17, "\ud800", None)]
        for options in bad + [{"idempotency_key": "a", "key_days": it} for it in (0, 401, 1.5)]:
            self.assertRaisesRegex(Error, "malformed", client.top_up, owner, shop.address, 1, **options)
        self.assertRaisesRegex(Error, "needs an", client.sign, owner, shop.address, 1, key_days=3)
        batch = [client.sign(owner, shop.address, 1)]
        self.assertRaisesRegex(Error, "needs an", client.pay_all, batch, self.fail, top_ups=True)

    def test_a_top_up_that_is_handled_twice_is_paid_once_also_after_thousands_of_others(self):
        (issuer, other), rider, ended = keys("m1", "w3"), Key.generate().address, []
        paid = client.top_up(issuer, rider, 500, idempotency_key="psp-1")
        others = (client.sign(issuer, other.address, 1, idempotency_key=f"other-{n % 2100}") for n in range(2200))
        client.pay_all(others, ended.append, top_ups=True)
        self.assertEqual(Counter(it.outcome for it in ended), {"paid": 2100, "repeated": 100})
        self.assertEqual(elsewhere().top_up(issuer, rider, 500, idempotency_key="psp-1").first, paid.signed.id)
        self.assertEqual([client.balance(it).balance for it in (rider, other.address)], [500, 12_100])

    def test_a_top_up_is_unknown_while_its_riders_shard_lacks_the_credit_and_so_is_its_repeat(self):
        shards = {run(f"balance w{n} --timeout {PATIENCE}")["shard"]: f"w{n}" for n in range(50, 75)}
        (issuer, rider), hasty = keys(shards["0"], shards["1"]), elsewhere(timeout=3)
        with ExitStack() as outage:
            for pid in (pid for folder, pid in PIDS.items() if folder.startswith("shard-1-")):
                os.kill(pid, signal.SIGSTOP)
                outage.callback(os.kill, pid, signal.SIGCONT)
            stuck, deadline = 0, time.monotonic() + PATIENCE
            while stuck < 2:
                ended = hasty.top_up(issuer, rider.address, 500, idempotency_key="psp-2")
                self.assertEqual((ended.outcome, time.monotonic() < deadline), ("unknown", True))
                stuck += ended.code == "awaiting-credit"
        self.assertEqual(client.top_up(issuer, rider.address, 500, idempotency_key="psp-2").outcome, "repeated")
        self.assertTrue(elsewhere().pay(client.sign(rider, issuer.address, 10_500)))

    def test_refunds_from_several_clients_at_once_stay_within_the_fare(self):
        rider, shop = keys("w4", "m2")
        fare, tills = client.pay(client.sign(rider, shop.address, 250)).receipt, [shop, card_of(shop), card_of(shop)]
        with ThreadPoolExecutor() as pool:
            raced = list(pool.map(lambda by, key: elsewhere().refund(by, fare, 100, idempotency_key=key), tills, "abc"))
        self.assertEqual(Counter(it.receipt.refunded for it in raced), {None: 2, 200: 1})
        key, paid = next(it for it in zip("abc", raced, strict=True) if it[1])
        self.assertEqual(client.refund(shop, fare.id, 100, idempotency_key=key).first, paid.signed.id)
        line = f"refund {fare.id} --account m2 --signer m2 --amount 100 --idempotency-key {key} --timeout {PATIENCE}"
        self.assertEqual(run(line)["id"], paid.signed.id)
        client.balance(shop.address)
        self.assertEqual(client.balance(rider.address).balance, 9950)

    def test_a_fare_that_another_client_has_paid_back_by_hand_is_not_refunded_again(self):
        rider, shop = keys("w44", "m2")
        fare = client.pay(client.sign(rider, shop.address, 250)).receipt
        self.assertTrue(elsewhere().pay(client.sign(shop, rider.address, 250, fare.id)))
        self.assertRaisesRegex(Error, "^gap", client.refund, shop, fare, 250, idempotency_key="a")

    def test_a_fare_that_was_not_paid_or_not_to_this_account_is_not_refunded(self):
        rider, shop, stranger = keys("w5", "m3", "m4")
        declined, paid = (client.pay(client.sign_debit(rider, [Leg(shop.address, it)])).receipt for it in (10**6, 250))
        for by, fare, why in (shop, declined, "nothing"), (stranger, paid, "nothing"), (shop, "17" * 32, "not-found"):
            self.assertRaisesRegex(Error, why, client.refund, by, fare, 9, idempotency_key="a")
        back = client.refund(shop, paid, 9, idempotency_key="a")
        self.assertRaisesRegex(Error, "a fare is", client.refund, rider, back.receipt, 9, idempotency_key="a")

    def test_a_fare_that_may_have_had_refunds_before_the_upgrade_is_left_to_the_command(self):
        run(f"init --dir early --shards 1 --archive --host {private_host()} --wallets 3 --ignore-size")
        genesis = Path("early/genesis.json")
        genesis.write_text(genesis.read_text().replace('"version": 9', '"version": 7', 1))
        start("up --dir early --ignore-size", "ready", self.addCleanup)
        start("archive --dir early", None, self.addCleanup)
        line = "gateway --dir early --listen 127.0.0.1:0 --archive early/archive.sqlite --anonymous history:all"
        early = Client("early", gateway=start(line, "listening", self.addCleanup)["url"], timeout=PATIENCE)
        rider, shop, till = keys("w0", "m0", "w1")
        refunded, returned, other = (early.pay(early.sign(rider, shop.address, 250)).receipt for _ in range(3))
        self.assertTrue(early.pay(early.sign(shop, rider.address, 250, refunded.id)))
        self.assertTrue(early.pay(early.sign(till, rider.address, 250, f"unused/{returned.id[:32]}")))
        run(f"admin upgrade --dir early --timeout {PATIENCE}")
        for fare in refunded, returned:
            self.assertRaisesRegex(Error, "^gap", early.refund, shop, fare, 250, idempotency_key="a")
        self.assertRaisesRegex(Error, "^other-network", client.refund, shop, other, 250, idempotency_key="a")
        ended = [early.refund(shop, other, 100, idempotency_key=key).outcome for key in "aabc"]
        self.assertEqual(ended, ["paid", "repeated", "paid", "denied"])
