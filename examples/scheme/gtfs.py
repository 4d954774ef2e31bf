"""The prices in a GTFS feed: Fares v1, by route and by the zones in which a ride begins and ends."""

import csv
import re
import zipfile
from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal
from itertools import product
from pathlib import Path
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

ANY = ""


class BadFeed(ValueError):
    pass


class Tariff:
    """A feed, as a zip or a folder. Prices are in minor units: with 2 `decimals`, 2.5 is 250."""

    def __init__(self, feed: Path, currency: str, decimals: int) -> None:
        try:
            self._files = feed if feed.is_dir() else zipfile.Path(feed)
        except zipfile.BadZipFile as error:
            raise BadFeed(f"{feed} is neither a folder nor a whole zip file") from error
        self.notes: set[str] = set()
        self._read_network()
        self._read_rules(self._read_prices(currency, decimals))

    def operator(self, route: str) -> str:
        if route not in self._routes:
            raise ValueError(f"the feed has no route {route!r}")
        return self._routes[route]

    def fare(self, route: str, origin: str, destination: str | None = None) -> int:
        """The cheapest fare that applies. Without a destination, it is that of the dearest ride from the origin."""
        ends = set(self._zones.values()) if destination is None else {self._zone(destination)}
        fares = [fare for end in ends if (fare := self._cheapest(route, self._zone(origin), end)) is not None]
        if not fares:
            raise ValueError(f"the feed has no fare on route {route} from {origin} to {destination or 'any stop'}")
        return max(fares)

    def _cheapest(self, route: str, start: str, end: str) -> int | None:
        rules = product((self.operator(route), ANY), (route, ANY), (start, ANY), (end, ANY))
        return min((price for rule in rules for price in self._prices.get(rule, ())), default=None)

    def _zone(self, stop: str) -> str:
        if stop not in self._zones:
            raise ValueError(f"the feed has no stop {stop!r}, and no such station whose platforms are in one zone")
        return self._zones[stop]

    def _read_network(self) -> None:
        self.agencies: list[str] = []
        for place, row in self._rows("agency.txt", "agency_name", "agency_timezone"):
            self.agencies.append(row["agency_id"] or row["agency_name"])
            try:
                self.timezone = ZoneInfo(row["agency_timezone"])
            except (ZoneInfoNotFoundError, ValueError) as error:
                raise BadFeed(f"{place}: {row['agency_timezone']!r} is no time zone") from error
        routes = self._rows("routes.txt", "route_id")
        self._routes = {row["route_id"]: self._agency(place, row) for place, row in routes}
        self._zones: dict[str, str] = {}
        stations: dict[str, set[str]] = defaultdict(set)
        for _, row in self._rows("stops.txt", "stop_id"):
            if row["location_type"] in ("", "0"):
                self._zones[row["stop_id"]] = row["zone_id"]
                stations[row["parent_station"]].add(row["zone_id"])
        # GTFS gives a station no zone of its own.
        self._zones |= {station: zones.pop() for station, zones in stations.items() if station and len(zones) == 1}

    def _agency(self, place: str, row: dict[str, str]) -> str:
        if len(self.agencies) == 1:
            return self.agencies[0]
        if row["agency_id"] not in self.agencies:
            raise BadFeed(f"{place}: agency.txt has no agency_id {row['agency_id']!r}")
        return row["agency_id"]

    def _read_prices(self, currency: str, decimals: int) -> dict[str, tuple[str, int]]:
        """By fare: its agency, and its price."""
        if (self._files / "fare_products.txt").exists():
            if not (self._files / "fare_attributes.txt").exists():
                raise BadFeed("the feed has only Fares v2, which is not supported. It needs fare_attributes.txt")
            self.notes.add("Fares v2 is ignored: prices come from fare_attributes.txt")
        fares: dict[str, tuple[str, int]] = {}
        for place, row in self._rows("fare_attributes.txt", "fare_id", "price", "currency_type"):
            if row["currency_type"] != currency:
                raise BadFeed(f"{place}: the fare is in {row['currency_type']}, and the scheme in {currency}")
            price = Decimal(row["price"]).scaleb(decimals) if re.fullmatch(r"\d{0,12}\.?\d+", row["price"]) else None
            if price is None or price % 1:
                raise BadFeed(f"{place}: {row['price']!r} is no price with at most {decimals} decimals, after a point")
            if row["fare_id"] in fares:
                raise BadFeed(f"{place}: the fare {row['fare_id']!r} is listed twice")
            if row["transfers"] != "0":
                self.notes.add("free transfers are ignored: each ride pays its own fare")
            fares[row["fare_id"]] = (row["agency_id"] and self._agency(place, row), int(price))
        return fares

    def _read_rules(self, fares: dict[str, tuple[str, int]]) -> None:
        rules: dict[str, list[tuple[str, str, str]]] = defaultdict(list)
        if (self._files / "fare_rules.txt").exists():
            for place, row in self._rows("fare_rules.txt", "fare_id"):
                if row["fare_id"] not in fares:
                    raise BadFeed(f"{place}: fare_attributes.txt has no fare {row['fare_id']!r}")
                if row["contains_id"]:
                    raise BadFeed(f"{place}: contains_id is not supported, since taps do not show the zones between")
                rules[row["fare_id"]].append((row["route_id"], row["origin_id"], row["destination_id"]))
        self._prices: dict[tuple[str, ...], list[int]] = defaultdict(list)
        for fare, (agency, price) in fares.items():
            if rules and fare not in rules:
                self.notes.add(f"the fare {fare!r} has no rules, so it applies to every ride of its agency")
            for rule in rules.get(fare, [(ANY, ANY, ANY)]):
                self._prices[agency, *rule].append(price)

    def _rows(self, name: str, *required: str) -> Iterator[tuple[str, dict[str, str]]]:
        """Each row, after its file and line. An optional column that is absent reads as empty."""
        if not (self._files / name).exists():
            raise BadFeed(f"the feed has no {name} at its top level")
        try:
            with (self._files / name).open(encoding="utf-8-sig", newline="") as file:
                lines = csv.reader(file, skipinitialspace=True)
                rows = (cells for line in lines if any(cells := [cell.strip() for cell in line]))
                columns = [column.lower() for column in next(rows, [])]
                if missing := [column for column in required if column not in columns]:
                    raise BadFeed(f"{name} has no column {missing[0]}. Its first line must name them, with commas")
                for cells in rows:
                    place, row = f"{name}, line {lines.line_num}", defaultdict(str, zip(columns, cells, strict=False))
                    if any(cells[len(columns) :]) or any("\n" in cell for cell in cells):
                        raise BadFeed(f"{place}: a comma or a quote is out of place")
                    if empty := [column for column in required if not row[column]]:
                        raise BadFeed(f"{place}: it has no {empty[0]}")
                    yield place, row
        except (UnicodeDecodeError, csv.Error, zipfile.BadZipFile) as error:
            raise BadFeed(f"{name} is damaged, or is not CSV in UTF-8: {error}") from error
