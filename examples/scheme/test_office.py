"""The back office before a real network, through crashes, races and riders who cannot pay."""

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir, suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from itertools import count
from pathlib import Path
from unittest.mock import patch

from books import Books
from gtfs import Tariff
from office import Office, Refused, Tap, key_of
from ridgeline import Authority, Client, Error, Key
from ridgeline.archive import Archive
from settlement import settle

TARIFF, CAP = Tariff(Path(__file__).resolve().with_name("feed"), "EUR", 2), 800


def run(line):
    return json.loads(subprocess.check_output([os.environ["RIDGELINE"], "--json", *line.split()], timeout=300))


def start(line, event):
    process = subprocess.Popen([os.environ["RIDGELINE"], "--json", *line.split()], stdout=subprocess.PIPE)
    unittest.addModuleCleanup(process.communicate)
    unittest.addModuleCleanup(process.terminate)
    return event and next(it for it in map(json.loads, process.stdout) if it.get("event") == event)


def setUpModule():
    global NETWORK, ACCESS, PIDS
    NETWORK = Path(unittest.enterModuleContext(tempfile.TemporaryDirectory()), "network")
    unittest.enterModuleContext(chdir(NETWORK.parent))
    host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
    run(f"init --shards 2 --archive --host {host} --wallets 100 --merchants 10 --ignore-size")
    PIDS = start("up --ignore-size", "ready")["pids"]
    start("archive", None)
    url = start("gateway --listen 127.0.0.1:0 --anonymous history:all --archive network/archive.index", "listening")[
        "url"
    ]
    ACCESS = {"gateway": url, "timeout": 120}


class Crash(Exception):
    pass


class Scheme(unittest.TestCase):
    """Each test has a scheme of its own."""

    def setUp(self):
        self.enterContext(chdir(self.enterContext(tempfile.TemporaryDirectory())))
        # No midnight falls within a test.
        self.enterContext(patch.object(Office, "day_of", lambda _, at: str(round((at - self.began) / timedelta(1)))))
        for name in ("clearing", "office"):
            Key.generate().save(f"{name}.key")
        self.began, self.client, self.issuer = datetime.now(UTC), Client(NETWORK, **ACCESS), Key.generate()
        self.operators = {name: Key.generate().address for name in TARIFF.agencies}
        self.office = self.open(self.client)
        self.top_up(self.office.clearing.address, 1000)

    def open(self, client=None):
        return Office(client or Client(NETWORK, **ACCESS), Books(Path("scheme.db"), may_be_new=True), TARIFF, CAP)

    def top_up(self, to, amount):
        self.assertTrue(self.client.top_up(self.client.demo_key("m0"), to, amount, idempotency_key=os.urandom(8).hex()))

    def join(self, amount):
        account = self.office.join("ada", "ada-1", self.issuer.address)
        self.top_up(account, amount)
        return account

    def balance(self, account):
        self.office.books.share_read_token(self.client)
        return self.client.balance(account)

    def settled(self):
        lines = list(settle(self.office, self.operators))
        return [self.balance(it).balance for it in self.operators.values()], lines[: -len(self.operators)]

    def crashing(self, step):
        """Runs it again and again. Each run dies one answer of the ledger later, before it can note that."""
        pay = Client._pay
        for fatal in count():
            answers = count()

            def dying(*arguments, answers=answers, fatal=fatal, **options):
                payment = pay(*arguments, **options)
                if next(answers) == fatal:
                    raise Crash
                return payment

            with patch.object(Client, "_pay", dying), suppress(Crash):
                result = step(self.open())
                self.assertGreater(fatal, 0)
                return result

    def test_a_crash_after_any_payment_changes_nothing(self):
        account = self.crashing(lambda it: it.join("ada", "ada-1", self.issuer.address))
        self.top_up(account, 2000)
        for ride, stop in [("a", "airport"), ("b", "airport"), ("c", "market"), ("d", "market")]:
            self.crashing(lambda it, ride=ride: it.tap_in(Tap(ride, "ada-1", "red", "harbour")))
            self.crashing(lambda it, ride=ride, stop=stop: it.finish(ride, stop))
        yesterday = self.began - timedelta(1)
        self.crashing(lambda it: it.upload(Tap("e", "ada-1", "10", "market"), yesterday))
        self.crashing(lambda it: it.replace("ada-1", "ada-2"))
        self.crashing(lambda it: list(settle(it, self.operators)))

        self.assertEqual(self.settled(), ([800, 150], []))
        rider = self.balance(account)
        self.assertEqual((rider.balance, rider.available), (1065, 1050))
        self.assertEqual([it.kind for it in rider.authorizations], ["mandate", "card"])
        self.assertEqual(rider.control.controller, self.issuer.address)
        self.assertEqual(self.balance(self.office.clearing.address).balance, 985)

    def test_a_tap_in_that_crashed_goes_on_after_other_rides(self):
        account, tap = self.join(2000), Tap("a", "ada-1", "red", "harbour")
        with patch.object(Books, "add_ride", side_effect=Crash):
            self.assertRaises(Crash, self.office.tap_in, tap)
        for ride in "bcde":
            self.office.upload(Tap(ride, "ada-1", "10", "market"), self.began)
        self.office.tap_in(tap)
        self.assertEqual(self.office.finish("a", "airport").charge, 200)
        self.assertEqual(self.balance(account).available, 1200)

    def test_offices_at_once_keep_to_the_cap_and_settle_once(self):
        account = self.join(2000)

        def work(_):
            office = self.open()
            for ride in random.sample(range(8), 8):
                office.upload(Tap(str(ride), "ada-1", "10", "market"), self.began)
            with suppress(Refused):
                list(settle(office, self.operators))

        with ThreadPoolExecutor() as pool:
            list(pool.map(work, range(4)))
        self.assertEqual(self.settled(), ([0, 800], []))
        self.assertEqual(self.balance(account).balance, 1215)

    def test_who_cannot_pay_is_denied_until_a_top_up(self):
        account = self.join(100)
        self.assertRaisesRegex(Refused, "declined", self.office.tap_in, Tap("a", "ada-1", "red", "harbour"))
        self.office.upload(Tap("b", "ada-1", "10", "market"), self.began)
        self.assertEqual(self.settled(), ([0, 0], ["ada owes 150 for b"]))
        self.assertEqual(list(self.office.denied_cards()), ["ada-1"])
        self.top_up(account, 100)
        self.assertEqual(self.settled(), ([0, 150], []))
        self.assertEqual(list(self.office.denied_cards()), [])

    def test_a_ride_without_an_exit_has_the_highest_fare_even_if_its_hold_is_gone(self):
        account = self.join(2000)
        for ride in "ab":
            self.office.tap_in(Tap(ride, "ada-1", "red", "harbour"))
        self.assertEqual(self.settled(), ([0, 0], []))
        hold = self.office.books.ride("a").hold
        self.assertTrue(self.client.pay(self.client.sign_close(Authority(account, hold, self.office.key), hold)))
        with patch("settlement.LONGEST_RIDE", timedelta()):
            self.assertEqual(self.settled(), ([700, 0], []))

    def test_a_refund_after_a_settlement_comes_off_the_next(self):
        self.join(2000)
        fare = self.office.upload(Tap("a", "ada-1", "10", "market"), self.began).payment
        self.assertEqual(self.settled(), ([0, 150], []))
        run(f"refund {fare} --dir {NETWORK} --signer clearing.key --amount 100 --idempotency-key case --timeout 120")
        self.office.upload(Tap("b", "ada-1", "10", "market"), self.began)
        self.assertEqual(self.settled(), ([0, 200], []))

    def test_a_card_that_was_closed_elsewhere_costs_its_rider_nothing(self):
        self.join(2000)
        self.assertTrue(
            self.client.pay(self.client.sign_close(key_of("riders", "ada"), self.office.books.card("ada-1").id))
        )
        self.assertEqual(self.office.upload(Tap("a", "ada-1", "10", "market"), datetime.now(UTC)).charge, 0)
        self.assertEqual(list(self.office.denied_cards()), ["ada-1"])

    def test_rides_from_before_a_key_was_stolen_are_charged(self):
        account, before = self.join(2000), datetime.now(UTC)
        Path("riders/ada.key").unlink()
        new_key = self.client.sign_set_key(Authority(account, None, self.issuer), key_of("riders", "ada").address)
        self.assertTrue(self.office.send(new_key))
        self.office.replace("ada-1", "ada-2")
        self.assertEqual(self.office.upload(Tap("a", "ada-1", "10", "market"), before).charge, 150)
        self.assertEqual(self.office.upload(Tap("b", "ada-1", "10", "market"), datetime.now(UTC)).charge, 0)
        self.assertEqual(self.settled(), ([0, 150], []))

    def test_an_operator_is_called_paid_only_once_its_shard_has_the_money(self):
        def shard_of(account):
            return run(f"balance {account} --dir {NETWORK} --timeout 120")["shard"]

        away = str(1 - int(shard_of(self.office.clearing.address)))
        keys = iter(Key.generate, None)
        self.operators = {
            name: next(it.address for it in keys if shard_of(it.address) == away) for name in self.operators
        }
        self.join(2000)
        self.office.upload(Tap("a", "ada-1", "10", "market"), self.began)
        hasty = self.open(Client(NETWORK, **ACCESS | {"timeout": 2}))
        stopped = [pid for name, pid in PIDS.items() if name.startswith(f"shard-{away}-")]
        with ExitStack() as outage:
            # The archive would be found behind first.
            outage.enter_context(patch("settlement.history", return_value=[]))
            for pid in stopped:
                os.kill(pid, signal.SIGSTOP)
                outage.callback(os.kill, pid, signal.SIGCONT)
            self.assertRaises(Error, list, settle(hasty, self.operators))
        self.assertEqual(self.settled(), ([0, 150], []))

    def ride(self, name, stop):
        self.office.tap_in(Tap(name, "ada-1", "red", "harbour"))
        return self.office.finish(name, stop)

    def test_no_list_of_a_gateway_gets_an_operator_paid_again(self):
        self.join(2000)
        for name, stop in [("a", "airport"), ("b", "market")]:
            self.ride(name, stop)
            paid = self.settled()
        history = Archive.history

        def without_the_first(*arguments, **options):
            page = history(*arguments, **options)
            return replace(page, items=[it for it in page.items if (it.kind, it.amount) != ("debit", 350)])

        with patch.object(Archive, "history", without_the_first):
            self.assertEqual(self.settled(), paid)
            # As books that were restored, or are of an earlier version.
            self.office.books._sql.execute("DELETE FROM settled")
            self.assertRaises(Refused, self.settled)
        self.assertEqual([self.settled(), paid], [([550, 0], [])] * 2)

    def test_the_books_go_on_in_a_recovered_network_that_has_no_history(self):
        self.office.books.enter("old")
        self.join(2000)
        fare = self.ride("a", "airport").payment
        run(f"refund {fare} --dir {NETWORK} --signer clearing.key --amount 100 --idempotency-key case --timeout 120")
        self.assertEqual(self.settled(), ([250, 0], []))
        self.office.books.enter("new")
        self.assertEqual(self.office.books._sql.execute("SELECT * FROM seen").fetchall(), [])
        self.ride("b", "market")
        history = Archive.history
        with patch.object(Archive, "history", lambda *it, **more: replace(history(*it, **more), items=[])):
            self.assertEqual(self.settled(), ([450, 0], []))

    def test_a_ride_whose_exit_the_books_have_lost_is_found_paid(self):
        account = self.join(2000)
        payment = self.ride("a", "market").payment
        self.office.books._sql.execute(
            "UPDATE rides SET destination = NULL, fare = NULL, charge = NULL, payment = NULL"
        )
        with patch("settlement.LONGEST_RIDE", timedelta()):
            self.assertEqual(self.settled(), ([200, 0], []))
        self.assertEqual((self.office.books.ride("a").payment, self.balance(account).balance), (payment, 1815))

    def test_a_loss_is_dated_at_its_report_though_the_ledger_is_away(self):
        self.join(2000)
        with patch.object(Client, "balance", side_effect=Crash):
            self.assertRaises(Crash, self.office.replace, "ada-1", "ada-2")
        found = datetime.now(UTC)
        self.office.replace("ada-1", "ada-2")
        self.assertEqual(self.office.upload(Tap("a", "ada-1", "10", "market"), self.began).charge, 150)
        self.assertEqual(self.office.upload(Tap("b", "ada-1", "10", "market"), found).charge, 0)

    def test_a_ride_that_a_new_feed_cannot_price_holds_up_no_settlement(self):
        account = self.join(2000)
        for ride in "ab":
            self.office.tap_in(Tap(ride, "ada-1", "red", "harbour"))
        hold = self.office.books.ride("b").hold
        self.assertTrue(self.office.send(self.client.sign_close(Authority(account, hold, self.office.key), hold)))
        with patch("settlement.LONGEST_RIDE", timedelta()), patch.object(Tariff, "fare", side_effect=ValueError("no")):
            self.assertEqual(self.settled(), ([350, 0], ["b has no price: no"]))

    def refund(self, fare, amount):
        self.assertTrue(self.office.client.refund(self.office.clearing, fare, amount, idempotency_key="case"))

    def listing(self, change):
        history = Archive.history
        return patch.object(Archive, "history", lambda *it, **more: change(history(*it, **more), **more))

    def test_no_list_takes_back_a_refund_or_adds_to_one(self):
        self.join(2000)
        self.refund(self.ride("a", "airport").payment, 100)

        def doubled(page, **_):
            return replace(page, items=[replace(it, amount=2 * it.amount) for it in page.items])

        with self.listing(doubled):
            self.assertEqual(self.settled(), ([250, 0], []))
        with self.listing(lambda page, **_: replace(page, items=[])):
            self.assertEqual(self.settled(), ([250, 0], []))

    def test_it_settles_when_the_archive_has_deleted_what_an_earlier_run_read(self):
        def deleted_until(time):
            def change(page, accept_gaps=False, **_):
                if not accept_gaps:
                    raise Error("gap", "deleted")
                return replace(page, items=[it for it in page.items if it.time > time], whole_since=time)

            return self.listing(change)

        self.join(2000)
        self.refund(self.ride("a", "airport").payment, 100)
        before = datetime.now(UTC)
        self.assertEqual(self.settled(), ([250, 0], []))
        self.ride("b", "market")
        with deleted_until(datetime.now(UTC)):
            self.assertRaisesRegex(Error, "^gap", self.settled)
        with deleted_until(before):
            self.assertEqual(self.settled(), ([450, 0], []))

    def test_fares_that_restored_books_lack_count_toward_the_cap_and_can_be_entered_again(self):
        account = self.join(2000)
        for name in "ab":
            self.ride(name, "airport")
        self.office.books._sql.execute("DELETE FROM rides")
        lacking = [f"ada has paid 350 for {name}, which scheme.db lacks" for name in "ab"]
        self.assertEqual(self.settled(), ([0, 0], lacking))
        self.assertEqual(self.ride("c", "airport").charge, 100)
        self.assertEqual([self.ride(name, "airport").charge for name in "ab"], [350, 350])
        self.assertEqual((self.settled(), self.balance(account).balance), (([800, 0], []), 1215))

    @unittest.expectedFailure
    def test_restored_books_keep_the_cap_before_the_next_settlement(self):
        self.join(2000)
        for name in "ab":
            self.ride(name, "airport")
        self.office.books._sql.execute("DELETE FROM rides")
        self.assertEqual(self.ride("c", "airport").charge, 100)

    def test_books_that_name_no_network_drop_their_read_token(self):
        self.office.books.enter("new")
        self.assertEqual(self.office.books._sql.execute("SELECT * FROM seen").fetchall(), [])

    def test_a_log_that_comes_between_a_new_key_and_the_new_card_is_charged(self):
        account, before = self.join(2000), datetime.now(UTC)
        Path("riders/ada.key").unlink()
        new_key = self.client.sign_set_key(Authority(account, None, self.issuer), key_of("riders", "ada").address)
        self.assertTrue(self.office.send(new_key))
        self.office.upload(Tap("a", "ada-1", "10", "market"), before)
        self.office.replace("ada-1", "ada-2")
        self.assertEqual(self.settled(), ([0, 150], []))

    def test_a_lost_card_opens_nothing_for_a_ride_under_way(self):
        self.join(2000)
        self.office.tap_in(tap := Tap("a", "ada-1", "red", "harbour"))
        self.office.replace("ada-1", "ada-2")
        self.assertRaises(Refused, self.office.tap_in, tap)
        self.assertEqual(self.office.finish("a", "market").charge, 200)

    def test_a_bus_takes_no_list_that_a_failed_command_has_left(self):
        folder = Path(__file__).resolve().parent
        settings = {"feed": str(folder / "feed"), "currency": "EUR", "decimals": 2, "daily_cap": CAP}
        lines = [f"{name} = {json.dumps(it)}" for name, it in (settings | {"controller": "", "gateway": ""}).items()]
        Path("scheme.toml").write_text("\n".join([*lines, "[operators]"]))
        for denied, code in ("", 1), ("ben-1\nad", 1), ("\n", 0), ("ada-1\n", 3):
            Path("denied.txt").write_text(denied)
            board = [sys.executable, "-B", folder, "board", "a", "ada-1", "10", "market"]
            self.assertEqual(subprocess.run(board, capture_output=True).returncode, code, denied)

    def test_a_name_is_not_taken_twice(self):
        self.join(2000)
        self.office.tap_in(Tap("a", "ada-1", "red", "harbour"))
        self.assertRaisesRegex(ValueError, "another ride", self.office.tap_in, Tap("a", "ada-1", "red", "market"))
        self.assertRaisesRegex(ValueError, "is ada's", self.office.join, "ben", "ada-1", self.issuer.address)
        self.assertRaisesRegex(ValueError, "no name", self.office.join, "../ben", "ben-1", self.issuer.address)
        self.office.finish("a", "market")
        self.assertRaisesRegex(ValueError, "has ended", self.office.tap_in, Tap("a", "ada-1", "red", "harbour"))
        self.assertRaisesRegex(ValueError, "ended at market", self.office.finish, "a", "airport")

    def test_a_bus_with_a_wrong_clock_charges_nothing(self):
        self.join(2000)
        for when in (self.began + timedelta(1), datetime.fromtimestamp(0, UTC), datetime.now()):
            self.assertRaisesRegex(ValueError, "clock", self.office.upload, Tap("a", "ada-1", "10", "market"), when)

    def test_a_frozen_account_is_denied_and_rides_again_with_a_new_key(self):
        account = self.join(2000)
        issuer = Authority(account, None, self.issuer)
        self.assertTrue(self.office.send(self.client.sign_freeze(issuer)))
        self.assertEqual(list(self.office.denied_cards()), ["ada-1"])
        Path("riders/ada.key").unlink()
        self.assertTrue(self.office.send(self.client.sign_set_key(issuer, key_of("riders", "ada").address)))
        self.assertRaisesRegex(Refused, "frozen.*ada-2 is not issued", self.office.replace, "ada-1", "ada-2")
        self.assertTrue(self.office.send(self.client.sign_freeze(issuer, frozen=False)))
        self.office.replace("ada-1", "ada-2")
        self.office.upload(Tap("a", "ada-2", "10", "market"), datetime.now(UTC))
        self.assertEqual(self.settled(), ([0, 150], []))
        self.assertEqual(list(self.office.denied_cards()), ["ada-1"])
