"""The installed wheel, against two real shards, an archive and a gateway. Each test has accounts of its own."""

import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
import unittest
from base64 import urlsafe_b64encode
from contextlib import ExitStack, chdir, suppress
from datetime import UTC, datetime, timedelta
from itertools import islice
from pathlib import Path

from ridgeline import Authority, Client, Error, Key, Leg, Signed

PROGRAM, PATIENCE = os.environ["RIDGELINE"], 120


def run(line, **env):
    ended = subprocess.run([PROGRAM, "--json", *line.split()], capture_output=True, timeout=300, env=os.environ | env)
    return json.loads(ended.stdout.splitlines()[-1])


def start(line, event, clean_up=unittest.addModuleCleanup):
    process = subprocess.Popen([PROGRAM, "--json", *line.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    clean_up(process.communicate)
    clean_up(process.terminate)
    return event and next(it for it in map(json.loads, process.stdout) if it.get("event") == event)


def private_host():
    return "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))


def setUpModule():
    global URL, TOKEN, client
    unittest.enterModuleContext(chdir(unittest.enterModuleContext(tempfile.TemporaryDirectory())))
    run(f"init --shards 2 --archive --host {private_host()} --wallets 100 --merchants 10 --ignore-size")
    start("up --ignore-size", "ready")
    start("archive", None)
    TOKEN = run("token add office --scope history:all")["token"]
    URL = start("gateway --listen 127.0.0.1:0 --archive network/archive.sqlite", "listening")["url"]
    client = Client("network", gateway=URL, token=TOKEN, timeout=PATIENCE)


def keys(*names):
    return map(client.demo_key, names)


class Network(unittest.TestCase):
    def fails(self, code, call, *arguments, **options):
        with self.assertRaises(Error) as caught:
            call(*arguments, **options)
        self.assertEqual(caught.exception.code, code, caught.exception)

    def test_a_transfer_is_paid_once_and_receipts_go_to_and_from_the_command(self):
        rider, shop = keys("w1", "m1")
        signed = client.sign(rider, shop.address, 250, "Tøyen & 1")
        first, again = client.pay(signed), client.pay(Signed(bytes(signed)))
        self.assertEqual((first.outcome, again.outcome), ("paid", "paid"))
        self.assertEqual([client.balance(it.address).balance for it in (rider, shop)], [9750, 100_000_250])
        self.assertEqual(client.look_up(signed.id).legs, [(shop.address, 250, "Tøyen & 1")])
        self.assertEqual([it.id for it in client.archive.search(shop.address, "Tøyen & 1").items], [signed.id])
        self.assertIsNone(client.look_up("07" * 32))
        Path("ours.json").write_text(first.receipt.file)
        self.assertEqual(run("verify ours.json --offline")["outcome"], "paid")
        theirs = run(f"pay --from w1 --to m1 --amount 99999 --receipt theirs.json --timeout {PATIENCE}")
        self.assertEqual(client.verify(Path("theirs.json").read_text()).id, theirs["id"])
        declined = client.pay(client.sign(rider, shop.address, 2**64 - 1))
        self.assertEqual((declined.code, theirs["code"], bool(declined)), ("declined", "declined", False))
        self.fails("invalid", client.verify, first.receipt.file.replace('"amount":250', '"amount":950'))

    def test_a_batch_that_breaks_tells_of_all_it_sent_and_the_books_have_each_once(self):
        (payer, shop), ended = keys("w2", "m2"), []

        def batch():
            yield from (client.sign(payer, shop.address, amount) for amount in range(1, 41))
            raise KeyError

        with self.assertRaises(KeyError):
            client.pay_all(batch(), ended.append, concurrency=16)
        self.assertEqual([it.outcome for it in ended], ["paid"] * 40)
        page = client.archive.history(shop.address, limit=25)
        history = page.items + client.archive.history(shop.address, cursor=page.next).items
        self.assertEqual(sorted(it.amount for it in history), list(range(1, 41)))
        fed = list(islice(client.archive.feed(shop.address), 15))
        fed += islice(client.archive.feed(shop.address, cursor=fed[-1].cursor), 25)
        self.assertEqual(fed, history[::-1])
        events, _ = next(client.archive.events())
        transfers = (it.transfer for batch, _ in client.archive.events() for it in batch if it.transfer)
        to_shop = islice((it for it in transfers if it.payee == shop.address), 40)
        self.assertEqual((type(events[0].height), set(to_shop)), (int, {it.transfer for it in fed}))
        lines = list(client.archive.statement(shop.address, fed[0].time.date(), last_day=fed[-1].time.date()))
        self.assertEqual((len(lines), lines[-1].credit, lines[-1].balance), (42, 820, 100_000_820))

    def test_a_callback_that_raises_is_still_told_of_every_payment(self):
        (payer, payee), ended = keys("m6", "w6"), []

        def tell(payment):
            ended.append(payment)
            raise KeyError(len(ended))

        with self.assertRaisesRegex(KeyError, "^1$"):
            client.pay_all((client.sign(payer, payee.address, 1) for _ in range(60)), tell)
        self.assertEqual([it.outcome for it in ended], ["paid"] * 60)

    def test_a_signal_at_any_moment_ends_a_batch_that_has_told_once_of_every_payment(self):
        (payer, payee), ended = keys("m7", "w7"), []
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, signal.default_int_handler))

        def batch(delay):
            signal.setitimer(signal.ITIMER_REAL, delay, 2 * PATIENCE)  # The second ends a batch that hangs.
            while True:
                yield client.sign(payer, payee.address, 1)

        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        for nth in range(1, 21):
            with self.assertRaises(KeyboardInterrupt):
                client.pay_all(batch(nth * 0.007), lambda it: ended.append(it), concurrency=8)
            self.assertEqual(len(ended), client.balance(payee.address).balance - 10_000)
        self.assertIs(signal.getsignal(signal.SIGALRM), signal.default_int_handler)

    def test_a_payment_that_lapsed_unsent_is_never_executed_by_the_word_of_its_shard(self):
        payer, payee = keys("m9", "w9")
        signed, paid = (client.sign(payer, payee.address, 5) for _ in range(2))
        self.assertTrue(client.pay(paid))
        time.sleep(100)  # Its 30 s, and its shard's memory of it.
        alone = Client("network", timeout=2)
        outcomes = (alone.pay(signed).outcome for _ in range(60))
        self.assertEqual(next((it for it in outcomes if it != "unknown"), None), "never-executed")
        self.assertIn(alone.pay(paid).outcome, ("paid", "unknown"))
        self.assertEqual(client.pay(paid).outcome, "paid")

    def test_a_lists_false_read_token_is_taken_back_once_a_later_header_refutes_it(self):
        boast = struct.pack("<IHQHQIIQ", 2, 0, 1 << 40, 1, 1 << 40, 0, 0, 0)
        boast = "seen1." + urlsafe_b64encode(boast).decode().rstrip("=")
        deceived, account, balance = Client("network", timeout=2), Key.generate().address, None
        deceived._link.hear(boast)
        self.assertRaises(Error, deceived.balance, account)
        deadline = time.monotonic() + PATIENCE
        while balance is None and time.monotonic() < deadline:
            with suppress(Error):
                balance = deceived.balance(account).balance
        self.assertEqual(balance, 0)
        self.assertRaisesRegex(Error, "false read token", deceived._link.hear, boast)

    def test_a_lists_false_read_token_is_not_handed_on(self):
        boast = struct.pack("<IHQIIQ", 1, 0, 1 << 40, 0, 0, 0)
        deceived, heir = (Client("network", timeout=PATIENCE) for _ in range(2))
        payer, payee = keys("w60", "w61")
        self.assertTrue(deceived.pay(deceived.sign(payer, payee.address, 5)))
        proven = deceived.read_token()
        deceived._link.hear("seen1." + urlsafe_b64encode(boast).decode().rstrip("="))
        self.assertNotEqual(deceived._link.read_token(), proven)
        self.assertEqual(deceived.read_token(), proven)
        heir.observe(deceived.read_token())
        self.assertEqual(heir.balance(payee.address).balance, 10_005)

    def test_a_receipt_that_an_editor_saved_again_still_verifies(self):
        payer, payee = keys("m8", "w8")
        receipt = client.pay(client.sign(payer, payee.address, 5, "Tøyen")).receipt
        for encoding in ("utf-8-sig", "utf-16"):
            self.assertEqual(client.verify(receipt.file.encode(encoding)).legs, receipt.legs)

    def test_a_statement_that_breaks_off_within_a_line_is_unreachable(self):
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def answer():
            with listener.accept()[0] as caller:
                caller.recv(1 << 16)
                caller.sendall(f'HTTP/1.1 200 OK\r\nRead-Token: {client.read_token()}\r\n\r\n{{"time":"20'.encode())

        threading.Thread(target=answer, daemon=True).start()
        cut_off = Client("network", gateway=f"http://127.0.0.1:{listener.getsockname()[1]}")
        self.fails("unreachable", list, cut_off.archive.statement(Key.generate().address, datetime.now(UTC).date()))

    def test_a_new_client_looks_up_a_fare_of_a_retired_shards_later_committee(self):
        run(f"init --dir retiring --shards 2 --standbys 1 --archive --host {private_host()} --wallets 30 --ignore-size")
        start("up --dir retiring --ignore-size", "ready", self.addCleanup)
        start("archive --dir retiring", None, self.addCleanup)
        token = run("token add office --dir retiring --scope history:all")["token"]
        line = "gateway --dir retiring --listen 127.0.0.1:0 --archive retiring/archive.sqlite"
        url, there = start(line, "listening", self.addCleanup)["url"], f"--dir retiring --timeout {PATIENCE}"
        rider = next(f"w{n}" for n in range(30) if run(f"balance w{n} {there}")["shard"] == "0")
        deadline = time.monotonic() + PATIENCE
        while run(f"admin replace 0/3 {there}").get("event") != "done":
            self.assertLess(time.monotonic(), deadline, "governance finds no standby")
        fare = run(f"pay --from {rider} --to m0 --amount 7 {there}")
        self.assertEqual(run(f"admin retire 0 {there}")["event"], "done")
        os.mkdir("newcomer")
        for name in ("genesis.json", "access.key"):
            shutil.copy(f"retiring/{name}", "newcomer")
        newcomer = Client("newcomer", gateway=url, token=token, timeout=PATIENCE)
        self.assertEqual(newcomer.look_up(fare["id"]).outcome, "paid")

    def test_a_look_up_needs_no_governance_and_a_recovered_network_denies_no_earlier_payment(self):
        run(f"init --dir old --shards 1 --host {private_host()} --wallets 3 --ignore-size")
        with ExitStack() as governance:
            for seat in range(7):
                start(f"node old/validators/shard-gov-seat-{seat}", None, governance.callback)
                start(f"node old/validators/shard-0-seat-{seat}", None, self.addCleanup)
            start("archive --dir old", None, self.addCleanup)
            run(f"status --dir old --wait {PATIENCE}")
            line = "gateway --dir old --listen 127.0.0.1:0 --archive old/archive.sqlite --anonymous history:all"
            old = Client("old", gateway=start(line, "listening", self.addCleanup)["url"], timeout=PATIENCE)
            paid = old.pay(old.sign(old.demo_key("w0"), old.demo_key("m0").address, 250))
        self.assertEqual(old.look_up(paid.signed.id).outcome, "paid")

        run("export last --dir old --archive old/archive.sqlite")
        run(f"init --dir new --balances last --shards 1 --host {private_host()} --ignore-size")
        new = Client("new", timeout=PATIENCE)
        again = new.pay(paid.signed)
        self.assertEqual((again.outcome, again.code), ("unknown", "other-network"))
        self.fails("other-network", new.verify, paid.receipt.file)

    def test_a_list_of_more_top_ups_than_a_text_names_leaves_the_mark_for_the_rest(self):
        mark = struct.pack("<32x2HQQ?", 0, 0, 0, time.time_ns() // 1000, False)
        text = "seen2." + urlsafe_b64encode(struct.pack("<3IQI", 0, 0, 0, 0, 1) + mark).decode().rstrip("=")
        reader = Client("network")
        reader._link.hear(text)
        self.assertEqual(reader.read_token(), text)

    def test_a_late_look_up_shows_the_fares_signature(self):
        listener, asked = self.enterContext(socket.create_server(("127.0.0.1", 0))), []

        def answer():
            with listener.accept()[0] as caller:
                asked.append(caller.recv(1 << 16).decode())

        threading.Thread(target=answer, daemon=True).start()
        late = Client("network", gateway=f"http://127.0.0.1:{listener.getsockname()[1]}")
        signed = late.sign(late.demo_key("w0"), late.demo_key("m0").address, 250)
        self.assertEqual(late._payment(signed, '{"code": "past-grace", "detail": ""}').outcome, "unknown")
        self.assertIn(f"Transfer-Signature: {bytes(signed)[-64:].hex()}\r\n", asked[0])

    def test_a_statement_says_when_its_day_began_before_a_recovery(self):
        listener, opened = self.enterContext(socket.create_server(("127.0.0.1", 0))), "2027-01-09T12:00:00.000000Z"

        def answer():
            with listener.accept()[0] as caller:
                caller.recv(1 << 16)
                head = f"HTTP/1.1 200 OK\r\nRead-Token: {client.read_token()}\r\nWhole-Since: {opened}\r\n\r\n"
                caller.sendall(f"{head}{json.dumps({'time': opened, 'kind': 'so far'})}\n".encode())

        threading.Thread(target=answer, daemon=True).start()
        recovered = Client("network", gateway=f"http://127.0.0.1:{listener.getsockname()[1]}")
        [line] = recovered.archive.statement(Key.generate().address, datetime.now(UTC).date(), accept_unchecked=True)
        self.assertEqual(line.whole_since, datetime.fromisoformat(opened))

    def test_no_receipt_is_verified_on_a_word_of_governance_that_may_be_over_ten_seconds_old(self):
        run(f"init --dir mute --shards 1 --host {private_host()} --wallets 3 --ignore-size")
        with ExitStack() as quorum:
            for seat in range(7):
                start(
                    f"node mute/validators/shard-gov-seat-{seat}",
                    None,
                    quorum.callback if seat > 3 else self.addCleanup,
                )
                start(f"node mute/validators/shard-0-seat-{seat}", None, self.addCleanup)
            run(f"status --dir mute --wait {PATIENCE}")
            patient = Client("mute", timeout=PATIENCE)
            paid = patient.pay(patient.sign(patient.demo_key("w0"), patient.demo_key("m0").address, 250))
            self.assertEqual(patient.verify(paid.receipt.file).outcome, "paid")
        # Four still show governance's last header. Its leader may have dated that 5 s ahead.
        time.sleep(5.5)
        with self.assertRaises(Error) as caught:
            Client("mute", timeout=10).verify(paid.receipt.file)
        self.assertIn(caught.exception.code, ("stale", "wrong-clock"))

    def test_a_card_taps_in_and_out_until_it_is_closed(self):
        (owner, metro), chip, office = keys("w3", "m3"), Key.generate(), Key.generate()
        issue = client.pay(client.sign_authorization(owner, chip.address, 2000))
        card, until = Authority(owner.address, issue.receipt.id, chip), datetime.now(UTC) + timedelta(hours=4)
        entry = client.pay(client.sign_authorization(card, office.address, 900, hold=True, until=until))
        read = client.balance(owner.address)
        self.assertEqual((read.available, [it.until for it in read.authorizations]), (9090, [None, until]))
        hold, legs = Authority(owner.address, entry.receipt.id, office), [Leg(metro.address, 300)]
        capture = client.pay(client.sign_debit(hold, legs, close=True))
        self.assertEqual((capture.outcome, client.look_up(capture.signed.id).legs), ("paid", legs))
        self.assertEqual(client.pay(client.sign_close(owner, card.id)).outcome, "done")
        self.assertEqual(client.pay(client.sign_debit(card, legs)).receipt.denial, "not-authorized")

    def test_bad_input_is_refused(self):
        rider, shop = keys("w4", "m4")
        for fare in [(shop.address, it) for it in (-1, 2.5, 2**64, True)] + [("toll1", 1), (shop.address, 1, "x" * 65)]:
            self.fails("malformed", client.sign, rider, *fare)
        self.fails("malformed", client.sign_debit, rider, [Leg(shop.address, 1)] * 9)
        self.fails("malformed", client.archive.history, shop.address, limit=0)
        self.fails("malformed", Client, "nowhere")
        self.fails("malformed", client.sign_authorization, rider, shop.address, 5, payees=[])
        self.assertEqual(client.pay(client.sign(rider, shop.address, 0)).outcome, "invalid")

    def test_a_wrong_token_is_named_here_and_by_the_command(self):
        stranger = Client("network", gateway=URL, token="rlt_wrong", timeout=PATIENCE)
        self.fails("unauthorized", stranger.archive.history, Key.generate().address)
        self.assertEqual(run(f"history m0 --gateway {URL}", RIDGELINE_TOKEN="rlt_wrong")["code"], "unauthorized")

    def test_a_wrong_access_key_is_refused(self):
        os.mkdir("stranger")
        shutil.copy("network/genesis.json", "stranger")
        Key.generate().save("stranger/access.key")
        stranger, (rider, shop) = Client("stranger", timeout=1), keys("w5", "m5")
        tries = (stranger.pay(client.sign(rider, shop.address, 1)) for _ in range(PATIENCE))
        self.assertIn(("refused", "unauthorized"), ((it.outcome, it.code) for it in tries))
        self.assertRaises(Error, bool, next(tries))

    def test_the_readme_runs(self):
        page, printed = Path(os.environ["REPO"], "sdk/python/README.md").read_text(), []
        code = "".join(re.findall(r"```python\n(.*?)```", page, re.S))
        exec(code, {"GATEWAY": URL, "TOKEN": TOKEN, "print": lambda *it: printed.append(" ".join(map(str, it)))})
        self.assertEqual(printed, re.findall(r"# prints: (.*)", code))
