"""A transit scheme on Ridgeline. docs/scheme.md plays a day of it. It works in a folder that has scheme.toml."""

import json
import os
import sqlite3
import sys
import tomllib
from argparse import ArgumentParser, Namespace
from dataclasses import asdict, dataclass
from datetime import UTC, datetime
from pathlib import Path

from books import Books, Ride
from gtfs import Tariff
from office import Office, Refused, Tap, checked
from ridgeline import Client, Error
from settlement import settle

BOOKS = Path("scheme.db")
COMMANDS = {
    "fare": ("route origin destination", "prints a price from the feed, and notes on how the feed is read"),
    "join": ("rider card", "opens an account with a card, and prints its address"),
    "tap-in": ("ride card route stop", "holds the highest fare, and opens the gate"),
    "tap-out": ("ride stop", "charges the fare, within the daily cap"),
    "deny-list": ("", "prints the cards that buses must refuse"),
    "board": ("ride card route stop", "prints a tap for a bus's log. It needs only the feed and denied.txt"),
    "upload": ("log", "charges the taps of a bus's log"),
    "replace": ("card new_card", "closes a lost card, and issues another"),
    "payment": ("ride", "prints the id of a ride's debit, for `ridgeline refund`"),
    "settle": ("", "charges what is still owed, and pays the operators"),
}


@dataclass(frozen=True)
class Settings:
    feed: str
    currency: str
    decimals: int
    daily_cap: int
    controller: str
    gateway: str
    operators: dict[str, str]


def text_of(path: Path) -> str:
    try:
        return path.read_text("utf-8-sig")
    except UnicodeDecodeError as error:
        raise ValueError(f"{path} is not UTF-8") from error


def read_settings() -> Settings:
    try:
        settings = Settings(**tomllib.loads(text_of(Path("scheme.toml"))))
    except tomllib.TOMLDecodeError as error:
        raise ValueError(f"scheme.toml: {error}") from error
    except TypeError as error:
        raise ValueError(f"scheme.toml must have exactly these: {', '.join(Settings.__annotations__)}") from error
    if not all(type(it) is int and it >= 0 for it in (settings.decimals, settings.daily_cap)):
        raise ValueError("scheme.toml: decimals and daily_cap are whole numbers, and the cap is in minor units")
    return settings


def outcome_of(ride: Ride) -> str:
    return f"{ride.name}: fare {ride.fare}, {'owes' if ride.payment is None else 'charged'} {ride.charge}"


def upload(office: Office, log: Path) -> None:
    """A bad line holds up no other."""
    bad = []
    for number, line in enumerate(text_of(log).splitlines(), 1):
        try:
            if line.strip():
                tap = json.loads(line)
                print(outcome_of(office.upload(Tap(**tap["tap"]), datetime.fromisoformat(tap["time"]))))
        except (KeyError, TypeError, json.JSONDecodeError):
            bad.append(f"{log}, line {number}: it is not a tap as `board` prints it")
        except ValueError as error:
            bad.append(f"{log}, line {number}: {error}")
    if bad:
        raise ValueError("\n".join(bad))


def run(args: Namespace) -> None:
    settings = read_settings()
    tariff = Tariff(Path(settings.feed), settings.currency, settings.decimals)

    def office() -> Office:
        client = Client("network", gateway=settings.gateway, token=os.environ.get("OFFICE_TOKEN"), timeout=30)
        books = Books(BOOKS, may_be_new=args.command == "join")
        books.enter(json.loads(text_of(Path("network/genesis.json")))["network"])
        return Office(client, books, tariff, settings.daily_cap)

    match args.command:
        case "fare":
            print(tariff.fare(args.route, args.origin, args.destination), *sorted(tariff.notes), sep="\n")
        case "join":
            print(office().join(args.rider, args.card, settings.controller))
        case "tap-in":
            office().tap_in(Tap(args.ride, args.card, args.route, args.stop))
            print(f"{args.ride}: open")
        case "tap-out":
            print(outcome_of(office().finish(args.ride, args.stop)))
        case "deny-list":
            print(*office().denied_cards(), sep="\n")
        case "board":
            tariff.fare(args.route, args.stop)
            # Even a list of no cards ends so. The shell leaves an empty file if `deny-list` fails.
            if not (denied := text_of(Path("denied.txt"))).endswith("\n"):
                raise ValueError("denied.txt is empty or cut short. Run `scheme deny-list` again")
            if args.card in denied.split():
                raise Refused(f"denied: {args.card} is on the deny list")
            tap = Tap(checked(args.ride), args.card, args.route, args.stop)
            print(json.dumps({"tap": asdict(tap), "time": datetime.now(UTC).isoformat()}))
        case "upload":
            upload(office(), Path(args.log))
        case "replace":
            office().replace(args.card, args.new_card)
            print(f"{args.new_card} replaces {args.card}")
        case "payment":
            ride = Books(BOOKS).ride(args.ride)
            if not (ride and ride.payment):
                raise ValueError(f"nothing has been paid for a ride with the name {args.ride}")
            print(ride.payment)
        case "settle":
            for line in settle(office(), settings.operators):
                print(line)


def main() -> int:
    """Its exit codes are those of `ridgeline`."""
    parser = ArgumentParser(prog="scheme", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    for name, (arguments, purpose) in COMMANDS.items():
        command = commands.add_parser(name, help=purpose, description=purpose)
        for argument in arguments.split():
            command.add_argument(argument)
    try:
        run(parser.parse_args())
        return 0
    except Refused as error:
        code, words = 3, str(error)
    except Error as error:
        code, words = 6, f"unknown, so run this again. {error}"
        if error.code in ("unauthorized", "forbidden"):
            code, words = 1, f"check OFFICE_TOKEN and network/access.key. {error}"
        elif error.code == "malformed":
            code, words = 1, str(error)
    except sqlite3.Error as error:
        code, words = 1, f"{BOOKS}: {error}"
    except (OSError, ValueError) as error:
        code, words = 1, str(error)
    print(words, file=sys.stderr)
    return code


if __name__ == "__main__":
    sys.exit(main())
