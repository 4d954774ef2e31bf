"""What the ledger does not know: whose card is whose, and what each ride costs."""

import sqlite3
from collections import Counter
from dataclasses import asdict, dataclass
from pathlib import Path

from ridgeline import Client

SCHEMA = """
CREATE TABLE IF NOT EXISTS riders (name TEXT PRIMARY KEY, account TEXT, mandate TEXT);
CREATE TABLE IF NOT EXISTS cards (name TEXT PRIMARY KEY, rider TEXT, id TEXT, lost REAL);
CREATE TABLE IF NOT EXISTS rides (
    name TEXT PRIMARY KEY, card TEXT, rider TEXT, operator TEXT, route TEXT, origin TEXT, time REAL, day TEXT,
    hold TEXT, destination TEXT, fare INTEGER, charge INTEGER, payment TEXT
);
CREATE INDEX IF NOT EXISTS rides_by_day ON rides (rider, day);
CREATE TABLE IF NOT EXISTS settled (operator TEXT PRIMARY KEY, sum INTEGER);
CREATE TABLE IF NOT EXISTS refunds (id TEXT, fare TEXT, amount INTEGER, PRIMARY KEY (id, fare));
CREATE TABLE IF NOT EXISTS strays (name TEXT PRIMARY KEY, rider TEXT, time REAL, day TEXT, charge INTEGER);
CREATE TABLE IF NOT EXISTS history_read (until REAL);
CREATE TABLE IF NOT EXISTS network (id TEXT);
CREATE TABLE IF NOT EXISTS seen (read_token TEXT);
"""
CARDS = "SELECT cards.*, account, mandate FROM cards JOIN riders ON riders.name = rider"


@dataclass(frozen=True)
class Card:
    name: str
    rider: str
    id: str
    lost: float | None
    account: str
    mandate: str


@dataclass(frozen=True)
class Ride:
    name: str
    card: str
    rider: str
    operator: str
    route: str
    origin: str
    time: float
    day: str
    hold: str | None = None
    destination: str | None = None
    # The tariff's price, and what the daily cap leaves of it.
    fare: int | None = None
    charge: int | None = None
    # The id of the debit that paid it. It is empty if there was nothing to pay.
    payment: str | None = None


@dataclass(frozen=True)
class Stray:
    """A fare that the ledger has, for a ride that books from a backup lack."""

    name: str
    rider: str
    time: float
    day: str
    charge: int


class Books:
    def __init__(self, path: Path, may_be_new: bool = False) -> None:
        if not (may_be_new or path.exists()):
            raise ValueError(f"{path} is missing. Put it back, or begin a new scheme with `join`")
        self._sql = sqlite3.connect(path, timeout=60, isolation_level=None)
        self._sql.executescript(SCHEMA)

    def enter(self, network: str) -> None:
        """After a recovery the network is a new one. It has the old one's keys, but not its history or its blocks."""
        with self._sql:
            self._sql.execute("BEGIN IMMEDIATE")
            if not self._sql.execute("SELECT * FROM network WHERE id = ?", [network]).fetchone():
                self._sql.execute("DELETE FROM seen")
            self._sql.execute("REPLACE INTO network (rowid, id) VALUES (1, ?)", [network])

    def share_read_token(self, client: Client) -> None:
        """Afterwards the client and the books have each seen all that the other has seen final."""
        with self._sql:
            self._sql.execute("BEGIN IMMEDIATE")
            for (token,) in self._sql.execute("SELECT read_token FROM seen"):
                client.observe(token)
            self._sql.execute("REPLACE INTO seen (rowid, read_token) VALUES (1, ?)", [client.read_token()])

    def keep_rider(self, name: str, account: str, mandate: str) -> None:
        self._sql.execute("REPLACE INTO riders VALUES (?, ?, ?)", [name, account, mandate])

    def account(self, rider: str) -> str | None:
        return self._sql.execute("SELECT max(account) FROM riders WHERE name = ?", [rider]).fetchone()[0]

    def add_card(self, name: str, rider: str, id: str) -> None:
        self._sql.execute("INSERT OR IGNORE INTO cards VALUES (?, ?, ?, NULL)", [name, rider, id])

    def lose_card(self, name: str, time: float) -> None:
        self._sql.execute("UPDATE cards SET lost = ? WHERE name = ? AND lost IS NULL", [time, name])

    def forget_time_of_loss(self, name: str) -> None:
        self._sql.execute("UPDATE cards SET lost = 0 WHERE name = ?", [name])

    def card(self, name: str) -> Card | None:
        row = self._sql.execute(f"{CARDS} WHERE cards.name = ?", [name]).fetchone()
        return row and Card(*row)

    def cards(self) -> list[Card]:
        return [Card(*row) for row in self._sql.execute(CARDS)]

    def riders_who_owe(self) -> set[str]:
        return {name for (name,) in self._sql.execute("SELECT rider FROM rides WHERE charge > 0 AND payment IS NULL")}

    def add_ride(self, ride: Ride) -> None:
        columns = asdict(ride)
        self._sql.execute(f"INSERT OR IGNORE INTO rides VALUES (:{', :'.join(columns)})", columns)

    def ride(self, name: str) -> Ride | None:
        row = self._sql.execute("SELECT * FROM rides WHERE name = ?", [name]).fetchone()
        return row and Ride(*row)

    def rides(self) -> list[Ride]:
        return [Ride(*row) for row in self._sql.execute("SELECT * FROM rides ORDER BY time")]

    def price(self, ride: Ride, destination: str | None, fare: int, cap: int) -> Ride:
        """A ride is priced once. Two at the same moment cannot both take what is left of the cap."""
        change = """
            UPDATE rides SET destination = :destination, fare = :fare, charge = max(0, min(:fare, :cap - (
                SELECT coalesce(sum(charge), 0) FROM rides WHERE rider = :rider AND day = :day
            ) - (
                SELECT coalesce(sum(charge), 0) FROM strays WHERE rider = :rider AND day = :day AND name != :name
                AND name NOT IN (SELECT name FROM rides WHERE rider = :rider AND fare IS NOT NULL)
            )))
            WHERE name = :name AND fare IS NULL
        """
        self._sql.execute(change, asdict(ride) | {"destination": destination, "fare": fare, "cap": cap})
        return self.ride(ride.name) or ride

    def mark_paid(self, ride: Ride, payment: str) -> None:
        self._sql.execute("UPDATE rides SET payment = ?, charge = ? WHERE name = ?", [payment, ride.charge, ride.name])

    def add_stray(self, stray: Stray) -> None:
        columns = asdict(stray)
        self._sql.execute(f"INSERT OR IGNORE INTO strays VALUES (:{', :'.join(columns)})", columns)

    def strays(self) -> dict[str, Stray]:
        """Those whose rides have not been entered again, by name."""
        query = "SELECT * FROM strays WHERE name NOT IN (SELECT name FROM rides) ORDER BY time"
        return {row[0]: Stray(*row) for row in self._sql.execute(query)}

    def has_refund(self, id: str, fare: str) -> bool:
        return bool(self._sql.execute("SELECT * FROM refunds WHERE id = ? AND fare = ?", [id, fare]).fetchone())

    def add_refund(self, id: str, fare: str, amount: int) -> None:
        self._sql.execute("INSERT OR IGNORE INTO refunds VALUES (?, ?, ?)", [id, fare, amount])

    def refunds(self) -> Counter[str]:
        """By the fare's id."""
        return Counter(dict(self._sql.execute("SELECT fare, sum(amount) FROM refunds GROUP BY fare")))

    def history_read_until(self) -> float:
        return self._sql.execute("SELECT coalesce(max(until), 0) FROM history_read").fetchone()[0]

    def keep_history_read(self, until: float) -> None:
        self._sql.execute("REPLACE INTO history_read (rowid, until) VALUES (1, ?)", [until])

    def settled(self, operator: str) -> int:
        query = "SELECT coalesce(max(sum), 0) FROM settled WHERE operator = ?"
        return self._sql.execute(query, [operator]).fetchone()[0]

    def keep_settled(self, operator: str, total: int) -> None:
        change = "INSERT INTO settled VALUES (?, ?) ON CONFLICT DO UPDATE SET sum = max(sum, excluded.sum)"
        self._sql.execute(change, [operator, total])
