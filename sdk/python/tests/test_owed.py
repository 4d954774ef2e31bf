"""A rider's word settles nothing that it owes under a mandate, before a recovery or after one."""

import subprocess
import tempfile
import time
import unittest
from contextlib import ExitStack, chdir

from ridgeline import Authority, Client, Error, Key
from test_network import PATIENCE, PROGRAM, private_host, run, start


def archived(id):
    deadline = time.monotonic() + PATIENCE
    while subprocess.run([PROGRAM, "lookup", id], capture_output=True).returncode:
        assert time.monotonic() < deadline
        time.sleep(0.1)


class Owed(unittest.TestCase):
    def test_a_key_that_the_rider_reconciles_is_paid_unless_a_recovery_may_have_lost_it(self):
        self.enterContext(chdir(self.enterContext(tempfile.TemporaryDirectory())))
        run(f"init --shards 2 --archive --host {private_host()} --wallets 40 --merchants 1 --ignore-size")
        start("up --ignore-size", "ready", self.addCleanup)
        client, office = Client("network", timeout=PATIENCE), Key.generate()
        shards = {run(f"balance w{it} --timeout {PATIENCE}")["shard"]: f"w{it}" for it in range(40)}
        rider, shop = client.demo_key(shards["0"]), client.demo_key(shards["1"])

        def claim(key, more=""):
            options = f"--timeout {PATIENCE} {more}"
            run(f"reconcile --owner {shards['0']} --paid {key} {shop.address} 300 --nothing-else {options}")

        def debit(at, key):
            return at.pay(at.sign(mandate, shop.address, 300, idempotency_key=key))

        with ExitStack() as whole:
            start("archive --record shares.record", None, whole.callback)
            made = client.pay(client.sign_authorization(rider, office.address, 2000, payees=[shop.address]))
            mandate = Authority(rider.address, made.signed.id, office)
            archived(made.signed.id)
            claim("ride-1")
            paid, again = debit(client, "ride-1"), debit(client, "ride-1")
            self.assertEqual((paid.outcome, again.outcome, again.first), ("paid", "repeated", paid.signed.id))
            archived(paid.signed.id)

        start("archive --record shares.record --share 2/2", None, self.addCleanup)
        client.pay(client.sign(rider, shop.address, 32))
        archived(client.pay(client.sign(shop, shop.address, 10_332)).signed.id)
        run(f"export last --archive network/archive.sqlite --shortfalls-from {client.demo_key('m0').address}")
        run(f"init --dir new --balances last --shards 1 --lose-history --ignore-size --host {private_host()}")
        start("up --ignore-size --dir new", "ready", self.addCleanup)
        claim("ride-2", "--dir new")
        later = Client("new", timeout=PATIENCE)
        repeat, doubt, new = (debit(later, key) for key in ("ride-1", "ride-2", "ride-3"))
        self.assertEqual((repeat.first, doubt.code, new.outcome), (paid.signed.id, "gap", "paid"))
        self.assertRaisesRegex(Error, "it may have been paid", bool, doubt)
