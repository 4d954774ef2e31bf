"""The clients. Every request and its answer goes into the record."""

import base64
import datetime
import http.client
import json
import os
import random
import struct
import time

from telling import Unfit, wait_for
from wire import ACCOUNTS, FINAL, KEYS, WALLETS, Bytes, digest

BASE_PORT = 21000


class Client:
    """Does one thing at a time, at any gateway. One with a name keeps the read token, as docs/gateway.md says."""

    def __init__(self, network, name, seed=0):
        self.network, self.name, self.token, self.links = network, name, None, {}
        self.sends_token, self.last_answer = True, None
        self.rng = random.Random(f"{name} {seed}") if name else random.Random()

    def ask(self, what, path, body=None, gateway=None, more_headers=None, **fields):
        gateway = self.rng.randrange(len(self.network.gateways)) if gateway is None else gateway
        row = {"what": what, "client": self.name, "asked": time.time(), "path": path, "status": None, **fields}
        place = self.network.host, BASE_PORT + 900 + gateway
        link = self.links.setdefault(gateway, http.client.HTTPConnection(*place, timeout=40))
        headers = {"Read-Token": self.token or "none"} if self.sends_token else {}
        try:
            link.request("POST" if body else "GET", path, body, headers | (more_headers or {}))
            reply = link.getresponse()
            text = reply.read().decode()
            answer = {"csv": text} if "csv" in reply.getheader("content-type", "") else json.loads(text)
            row["status"] = reply.status
        except (OSError, http.client.HTTPException) as error:
            self.links.pop(gateway).close()
            answer = {"detail": repr(error)}
            time.sleep(0.05)
        self.last_answer = answer
        if self.name:
            self.token = answer.get("read_token") or self.token
        if answer.get("receipt"):
            row.update(self.take_apart(answer["receipt"]))
        elif answer.get("reading"):
            row.update(Bytes(answer["reading"]["bytes"]).reading(), balance=int(answer["balance"]))
            row.update(available=int(answer.get("available", answer["balance"])))
        elif "items" in answer and what != "events":
            row.update(items=[brief(item) for item in answer["items"]], next=answer["next"], behind=answer["behind"])
            row.update(unchecked=answer.get("unchecked"))
        else:
            row.update({"lines": [lean(line) for line in answer["csv"].splitlines()[1:]]} if "csv" in answer else {})
            row.update({"detail": answer["detail"]} if "detail" in answer else {})
        row["at"] = time.time()
        self.network.rows.append(row)
        return row

    def take_apart(self, receipt):
        return Bytes(receipt["bytes"]).receipt(self.network.sent)

    def sign(self, payer, payee, amount, lasts=30, reference="", nonce=None):
        expiry, text, nonce = int((time.time() + lasts) * 1e6), reference.encode(), nonce or os.urandom(16)
        fixed = struct.pack(
            "<16s32s32sQ16sI", self.network.id, KEYS[payer].key, KEYS[payee].key, amount, nonce, len(text)
        )
        transfer = fixed + text + struct.pack("<Q", expiry)
        id = digest(32, transfer)
        signed = base64.b64encode(transfer + KEYS[payer].sign(id)).decode()
        fare = {"id": id.hex(), "payer": payer, "payee": payee, "amount": amount, "expiry": expiry, "bytes": signed}
        self.network.sent[fare["id"]] = fare
        self.network.note("signed", **fare, nonce=nonce.hex(), reference=reference)
        return fare

    def send(self, fare, wait_ms=2000):
        return self.ask("pay", f"/v1/transfers?wait_ms={wait_ms}", json.dumps({"bytes": fare["bytes"]}), id=fare["id"])

    def settle(self, fare, seconds=40):
        """Sends the same bytes until they have an outcome."""
        return wait_for(lambda: (row := self.send(fare))["status"] in FINAL and row, seconds)

    def pay(self, *order, **more):
        row = self.settle(self.sign(*order, **more))
        if not row or row["status"] != 200:
            raise Unfit(f"the payment {order} was not made: {row}")
        return row

    def read(self, account, wait_ms=2000):
        return self.ask("read", f"/v1/accounts/{KEYS[account].address}/balance?wait_ms={wait_ms}", account=account)

    def look_up(self, id, for_good=False, wait_ms=500):
        path = f"/v1/transfers/{id}?wait_ms={wait_ms}"
        if for_good:
            path += "&expiry=" + timestamp(self.network.sent[id]["expiry"])
        return self.ask("lookup", path, id=id, for_good=for_good)

    def list(self, what, account, query):
        return self.ask(what, f"/v1/accounts/{KEYS[account].address}/{what}?{query}", account=account)

    def ride(self, pause):
        rng, mine, accounts = self.rng, [], ACCOUNTS[: WALLETS - 30] + ACCOUNTS[WALLETS:] * 8
        while self.network.loaded:
            time.sleep(rng.uniform(0, 2 * pause))
            draw = rng.random()
            if mine and draw < 0.12:
                self.send(rng.choice(mine[-rng.choice((3, 30, 300)) :]), 500)
            elif mine and draw < 0.16 and self.network.archive:
                self.look_up(rng.choice(mine[-rng.choice((3, len(mine))) :])["id"], rng.random() < 0.5, 200)
            elif draw < 0.26:
                self.read(rng.choice(accounts), 1000)
            else:
                amount = rng.randint(1, rng.choice((50, 50, 9000)))
                mine.append(fare := self.sign(*rng.sample(accounts, 2), amount, rng.choice((30, 30, 110, 2, 0.02))))
                if self.send(fare, rng.choice((1500,) * 9 + (1,)))["status"] not in FINAL:
                    continue
                if draw < 0.6:
                    self.read(fare[rng.choice(("payee", "payee", "payer"))], 1000)
                elif draw < 0.63 and self.network.archive:
                    self.list("history", fare["payee"], "limit=5&wait_ms=700")

    def inquire(self):
        """As a merchant would: with neither a token nor the expiry, and for as long as "not found" takes."""
        while self.network.loaded:
            time.sleep(0.2)
            if ids := [*self.network.sent][-200:]:
                self.look_up(self.rng.choice(ids), wait_ms=15_000)

    def follow(self, account, live):
        cursor, items, deadline = "", [], time.time() + 90
        while self.network.loaded if live else time.time() < deadline:
            page = self.list("feed", account, f"limit=1000&wait_ms={500 * live}{cursor}")
            if page["status"] == 200 and page["items"]:
                cursor, items = "&cursor=" + page["next"], items + page["items"]
            elif page["status"] == 200 and not page["behind"] and not live:
                self.network.note("whole-feed", account=account, items=items)
                return
            else:
                time.sleep(0.1)
        if live:
            self.network.note("live-feed", account=account, items=items)

    def keep_books(self, account):
        """Asks for the statements of the two days that meet, in some zone, at the next full hour."""
        hour = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(hours=1)
        offset = -hour.hour if hour.hour <= 12 else 24 - hour.hour
        zone, second = f"Etc/GMT{-offset:+}".replace("+", "%2B"), (hour + datetime.timedelta(hours=offset)).date()
        while self.network.loaded:
            for number, day in enumerate((second - datetime.timedelta(days=1), second)):
                path = f"/v1/accounts/{KEYS[account].address}/statements/{day}?zone={zone}&wait_ms=0"
                self.ask("statement", path, account=account, day=number)
                time.sleep(0.5)


def timestamp(microseconds: int) -> str:
    return (datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=microseconds)).strftime(
        "%Y-%m-%dT%H:%M:%S.%fZ"
    )


def lean(line):
    cells = line.split(",")
    return [cells[1], int(cells[4] or -1), cells[-2]]


def brief(item):
    if "cursor" not in item:
        return [item["id"], item["outcome"]]
    place = [int(part) for part in item["cursor"].split("-")[1:]]
    return [place, item["kind"], int(item["amount"]), int(item["balance"]), (item["transfer"] or {}).get("id")]
