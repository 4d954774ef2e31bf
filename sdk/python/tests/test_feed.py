"""A feed from an archive that has a gap."""

import io
import json
import unittest
from datetime import UTC, datetime
from unittest.mock import Mock

from ridgeline import Error
from ridgeline.archive import Archive

OPENED, GAP_ENDED = datetime(2027, 1, 1, tzinfo=UTC), datetime(2027, 1, 3, tzinfo=UTC)


def cursor_at(time):
    return f"{int(time.timestamp()) * 10**6}-1-9-0"


def first(whole_since, **options):
    page = {"items": [{"amount": "5"}], "whole_since": whole_since.isoformat(), "read_token": "none"}
    gateway = Mock(get=lambda *_, **__: io.StringIO(json.dumps(page)))
    return next(Archive(gateway, Mock(opened_at=lambda: int(OPENED.timestamp()) * 10**6)).feed("shop", **options))


class Feed(unittest.TestCase):
    def test_it_passes_no_gap_unless_it_is_told_to(self):
        for options in {}, {"cursor": cursor_at(OPENED)}, {"start": OPENED}:
            with self.assertRaises(Error) as raised:
                first(GAP_ENDED, **options)
            self.assertEqual(raised.exception.code, "gap")
            self.assertEqual(first(GAP_ENDED, accept_gaps=True, **options).amount, 5)

    def test_an_idle_feed_of_a_recovered_network_goes_on(self):
        self.assertEqual(first(OPENED, cursor="0-0-0-0").amount, 5)

    def test_it_goes_on_after_a_gap_and_from_the_opening_of_a_recovered_network(self):
        for movement in first(GAP_ENDED, cursor=cursor_at(GAP_ENDED)), first(GAP_ENDED, start=GAP_ENDED), first(OPENED):
            self.assertEqual(movement.amount, 5)

    def test_a_page_that_is_unchecked_or_reaches_back_to_a_gap_is_an_error_unless_that_is_accepted(self):
        def archive(**said):
            gateway = Mock(get=lambda *_, **__: io.StringIO(json.dumps({"items": [], "read_token": "none"} | said)))
            return Archive(gateway, Mock(opened_at=lambda: int(OPENED.timestamp()) * 10**6))

        gap = {"whole_since": GAP_ENDED.isoformat()}
        self.assertRaisesRegex(Error, "could not check", archive(unchecked=True).history, "shop")
        self.assertRaisesRegex(Error, "^gap", archive(**gap, next=cursor_at(OPENED)).history, "shop")
        self.assertRaisesRegex(Error, "^gap", archive(**gap).search, "shop", "invoice-17")
        for said in gap | {"next": cursor_at(GAP_ENDED)}, {"whole_since": OPENED.isoformat()}:
            self.assertEqual(archive(**said).history("shop").items, [])
        accepted = archive(**gap, unchecked=True).history("shop", accept_gaps=True, accept_unchecked=True)
        self.assertTrue(accepted.unchecked)

    def test_it_says_when_the_archive_is_behind(self):
        pages = [{"items": items, "behind": True, "read_token": "none"} for items in ([{"amount": "5"}], [])]
        gateway = Mock(get=Mock(side_effect=[io.StringIO(json.dumps(page)) for page in pages]))
        feed = Archive(gateway, Mock(opened_at=lambda: 0)).feed("shop")
        self.assertEqual(next(feed).amount, 5)
        with self.assertRaises(Error) as raised:
            next(feed)
        self.assertEqual(raised.exception.code, "behind")
