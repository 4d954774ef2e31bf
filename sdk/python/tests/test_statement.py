"""Statements that a proxy has ended early, or whose ends the gateway could not check."""

import io
import unittest
from datetime import date
from email.message import Message
from unittest.mock import Mock

from ridgeline import Error
from ridgeline.archive import Archive

OPENING, CLOSING = b'{"kind":"opening"}\n', b'{"kind":"closing"}\n'


def statement(text, unchecked, **options):
    answer = io.BytesIO(text)
    answer.headers = Message()
    if unchecked is not None:
        answer.headers["Unchecked"] = unchecked
    return list(Archive(Mock(get=lambda *_, **__: answer), Mock()).statement("shop", date(2027, 1, 1), **options))


class Statement(unittest.TestCase):
    def test_it_ends_in_an_error_unless_the_gateway_says_that_it_has_checked_the_ends(self):
        self.assertFalse(statement(OPENING + CLOSING, "false")[-1].unchecked)
        for said in "true", None:
            self.assertRaisesRegex(Error, "could not check", statement, OPENING + CLOSING, said)
            self.assertTrue(statement(OPENING + CLOSING, said, accept_unchecked=True)[-1].unchecked)

    def test_no_part_of_it_passes_for_the_whole(self):
        for length in range(len(OPENING + CLOSING)):
            self.assertRaisesRegex(Error, "broke off", statement, (OPENING + CLOSING)[:length], "false")
