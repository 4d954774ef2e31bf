"""Q2: after `repeated`, the client's next read has the first payment, though that went to another shard."""

import struct
import unittest
from base64 import urlsafe_b64decode

import test_network
from ridgeline import Client
from test_network import PATIENCE

setUpModule = test_network.setUpModule


def credits_demanded(client):
    """How many entries of each stream its token wants applied, by receiver and sender."""
    data, at = urlsafe_b64decode(client.read_token()[6:] + "==="), 0
    for size in (10, 12):
        at += 4 + size * struct.unpack_from("<I", data, at)[0]
    entries = struct.iter_unpack("<HHQ", data[at + 4 :][: 12 * struct.unpack_from("<I", data, at)[0]])
    return {(receiver, sender): count for receiver, sender, count in entries}


class Repeats(unittest.TestCase):
    def test_every_answer_that_shows_a_repeat_has_the_token_demand_the_first_credit(self):
        def fresh():
            return Client("network", gateway=test_network.URL, token=test_network.TOKEN, timeout=PATIENCE)

        client = fresh()
        payer = client.demo_key("w0")

        def order():
            return client.sign(payer, payee, 5, idempotency_key=payee)

        for number in range(1, 100):
            payee = client.demo_key(f"w{number}").address
            self.assertEqual(client.pay(order()).outcome, "paid")
            if first := credits_demanded(client):
                break
        [(stream, count)] = first.items()
        repeat = client.pay(order())
        self.assertEqual(repeat.outcome, "repeated")
        client.archive.history(payer.address)
        answers = {
            "pay": lambda it: it.pay(order()),
            "pay_all": lambda it: it.pay_all([order()], lambda _: None),
            "look_up": lambda it: it.look_up(repeat.receipt.id),
            "verify": lambda it: it.verify(repeat.receipt.file),
        }
        for name, ask in answers.items():
            with self.subTest(name):
                ask(other := fresh())
                self.assertGreaterEqual(credits_demanded(other).get(stream, 0), count)
                self.assertEqual(other.balance(payee).balance, 10_005)
