"""The shipped feed, as agencies and spreadsheets would have saved it."""

import shutil
import tempfile
import unittest
from pathlib import Path

from gtfs import BadFeed, Tariff

FEED = Path(__file__).with_name("feed")


def prices(tariff):
    rides = [("red", "harbour", "market"), ("red", "airport", "market"), ("red", "market"), ("10", "airport")]
    return [tariff.fare(*ride) for ride in rides]


class Feeds(unittest.TestCase):
    def feed(self, **changes):
        folder = shutil.copytree(FEED, Path(self.enterContext(tempfile.TemporaryDirectory()), "feed"))
        for name, change in changes.items():
            file = folder / f"{name}.txt"
            if change is None:
                file.unlink()
            else:
                file.write_text(change(file.read_text() if file.exists() else ""), "utf-8", newline="")
        return folder

    def test_a_zip_with_marks_quotes_and_crlf_has_the_same_prices(self):
        def saved(text):
            lines = [line if '"' in line else '"' + line.replace(",", '", "') + '"' for line in text.splitlines()]
            return "\ufeff" + "\r\n".join(lines) + "\r\n\r\n,,\r\n"

        folder = self.feed(**{file.stem: saved for file in FEED.iterdir()})
        for feed in (FEED, folder, Path(shutil.make_archive(folder, "zip", folder))):
            self.assertEqual(prices(Tariff(feed, "EUR", 2)), [200, 350, 350, 150])

    def test_decimal_prices_are_exact(self):
        feed = self.feed(fare_attributes=lambda it: it.replace("2.00", "1.1500").replace("3.50", "4.35"))
        self.assertEqual(prices(Tariff(feed, "EUR", 2)), [115, 435, 435, 150])
        self.assertEqual(prices(Tariff(feed, "EUR", 3)), [1150, 4350, 4350, 1500])

    def test_the_cheapest_fare_of_the_routes_agency_applies(self):
        feed = self.feed(fare_attributes=lambda it: it + "anywhere,rail,3,EUR,1,0\n")
        self.assertEqual(prices(Tariff(feed, "EUR", 2)), [200, 300, 300, 150])
        self.assertEqual(prices(Tariff(self.feed(fare_rules=None), "EUR", 2)), [200, 200, 200, 150])

    def test_a_ride_without_a_fare_is_not_free(self):
        tariff = Tariff(self.feed(stops=lambda it: it + "moon,Moon,0,0,far\n"), "EUR", 2)
        for ride, why in [
            (("red", "market", "moon"), "no fare"),
            (("red", "mars"), "no stop"),
            (("9", "moon"), "no route"),
        ]:
            self.assertRaisesRegex(ValueError, why, tariff.fare, *ride)

    def test_a_station_is_in_the_zone_of_its_platforms(self):
        stops = (
            "stop_id,zone_id,location_type,parent_station\na,,1,\nb,,1,\n1,city,0,a\n2,city,,a\n3,city,,b\n4,outer,,b"
        )
        tariff = Tariff(self.feed(stops=lambda _: stops), "EUR", 2)
        self.assertEqual(tariff.fare("red", "a", "4"), 350)
        self.assertRaisesRegex(ValueError, "one zone", tariff.fare, "red", "a", "b")

    def test_it_says_what_it_ignores(self):
        self.assertEqual(Tariff(FEED, "EUR", 2).notes, set())
        feed = self.feed(fare_attributes=lambda it: it.replace("EUR,0,0", "EUR,0,"), fare_products=lambda _: "")
        self.assertRegex(" ".join(sorted(Tariff(feed, "EUR", 2).notes)), "v2 is ignored.*transfers are ignored")

    def test_what_cannot_be_priced_is_refused_by_its_line(self):
        def fares(old, new):
            return {"fare_attributes": lambda it: it.replace(old, new)}

        for changes, why in [
            (fares("3.50", "3.505"), "line 3: '3.505' is no price"),
            (fares("3.50", '"3,50"'), "line 3: '3,50' is no price"),
            (fares("3.50", "3,50"), "line 3: a comma"),
            (fares("3.50", "-3.50"), "line 3: '-3.50' is no price"),
            (fares("3.50,EUR", "3.50,USD"), "line 3: the fare is in USD"),
            (fares("two-zones", "one-zone"), "line 3: the fare 'one-zone' is listed twice"),
            (fares(",", ";"), "no column fare_id"),
            ({"fare_rules": lambda it: it.replace("destination_id", "contains_id")}, "line 2: contains_id"),
            ({"fare_attributes": None, "fare_products": lambda _: ""}, "only Fares v2"),
            ({"stops": None}, "no stops.txt"),
        ]:
            self.assertRaisesRegex(BadFeed, why, Tariff, self.feed(**changes), "EUR", 2)
