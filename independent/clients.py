"""The clients: they pay, resend and read through the gateways and the command line, and record every exchange."""

import asyncio
import base64
import json
import random
import shutil
from datetime import timedelta

import aiohttp
import nacl.signing

from formats import Refused, address, bucket_of, decode, digest, encode_transfer, shard_number
from record import EPOCH, now
from verifier import Token

SECOND = 10**6
FINAL = (200, 402, 410)


class Accounts:
    def __init__(self, seed):
        self.rng, self.secrets, self.openings = random.Random(f"accounts {seed}"), {}, {}
        self.wallets = self._open(240, 10_000)
        self.merchants = self._open(12, 1_000_000)
        self.hot = self._open(3, 2**61)  # many payments in flight at once, and sums beyond a double
        self.poor = self._open(9, 500)  # shared by all, and always near an overdraft
        self.absent = self._open(24, 0)  # made by a credit, and emptied again

    def _open(self, count, units):
        secrets = [nacl.signing.SigningKey(self.rng.randbytes(32)) for _ in range(count)]
        keys = [bytes(secret.verify_key) for secret in secrets]
        self.secrets.update(zip(keys, secrets))
        self.openings.update(dict.fromkeys(keys, units))
        return keys


class Traffic:
    """What all clients share. Nothing here is used by the checker, which has only the record."""

    def __init__(self, network, accounts, record):
        self.network, self.accounts, self.record, self.running = network, accounts, record, True
        self.network_id = bytes.fromhex(network.genesis["network"])
        self.http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=40)
        )
        self.signed, self.settled, self.receipts = [], set(), set()
        self.denied = []  # transfers of which the archive has said that they never will run
        self.newest_final = {}  # by shard: when the newest transfer that it has made final was signed
        self.newest_read = {}  # by shard: when the newest read that it has answered was asked

    async def ask(self, kind, url, path, token=None, signed=None, **fields):
        asked, headers = now(), {"Read-Token": token or "none"}
        body = {"bytes": base64.b64encode(signed).decode()} if signed else None
        try:
            async with self.http.request("POST" if signed else "GET", url + path, json=body, headers=headers) as reply:
                status, text = reply.status, await reply.text()
                answer = (
                    {"csv": text, "read_token": reply.headers.get("Read-Token")}
                    if reply.content_type == "text/csv"
                    else json.loads(text)
                )
        except (TimeoutError, aiohttp.ClientError) as error:
            status, answer = None, {"error": repr(error)}
        self.record.add(
            kind, asked=asked, url=url, path=path, token=token, sent=body, status=status, answer=answer, **fields
        )
        if answer.get("receipt"):
            self.receipts.add(answer["receipt"]["bytes"])
        if status is None:
            await asyncio.sleep(0.05)
        return status, answer


class Client:
    """Does one thing at a time, at any gateway. Odd ones keep a token of their own; even ones keep the gateway's."""

    def __init__(self, traffic, name, seed, own_token=False):
        self.traffic, self.accounts, self.name = traffic, traffic.accounts, name
        self.rng, self.own, self.token = random.Random(f"{name} {seed}"), Token() if own_token else None, None

    async def ask(self, kind, path, **fields):
        url = self.rng.choice(self.traffic.network.urls)
        status, answer = await self.traffic.ask(
            kind, url, path, self.token, client=self.name, own_token=self.own is not None, **fields
        )
        if self.own is None:
            self.token = answer.get("read_token") or self.token
            return status, answer
        for proof, add in ("receipt", self.own.add_receipt), ("reading", self.own.add_reading):
            if answer.get(proof):
                try:
                    add(decode(proof, base64.b64decode(answer[proof]["bytes"])))
                except Refused:
                    continue  # the checker will find it in the record
                self.token = self.own.text()
        return status, answer

    def sign(self, payer, payee, amount, lasts=30.0, network=None):
        reference = self.rng.choice(["", "gate 12", "Zürich–Bern", "x" * 32])
        nonce, expiry = self.rng.randbytes(16), now() + int(lasts * SECOND)
        transfer = encode_transfer(network or self.traffic.network_id, payer, payee, amount, nonce, reference, expiry)
        return transfer + self.accounts.secrets[payer].sign(digest(32, transfer)).signature

    async def send(self, signed, wait_ms=2000):
        status, answer = await self.ask("pay", f"/v1/transfers?wait_ms={wait_ms}", signed=signed)
        if status in FINAL:
            self.traffic.settled.add(signed)
        return status, answer

    async def pay(self, signed, wait_ms=2000):
        made = now()
        self.traffic.signed.append(signed)
        status, answer = await self.send(signed, wait_ms)
        if status in FINAL:
            newest, shard = self.traffic.newest_final, answer["receipt"]["shard"]
            newest[shard] = max(newest.get(shard, 0), made)
        return status

    async def read(self, key, wait_ms=2000):
        asked, path = now(), f"/v1/accounts/{address(key)}/balance?wait_ms={wait_ms}"
        status, answer = await self.ask("read", path, account=key.hex())
        if status == 200:
            newest, shard = self.traffic.newest_read, answer["reading"]["shard"]
            newest[shard] = max(newest.get(shard, 0), asked)
        return status, answer

    async def look_up(self, signed, wait_ms=1000, for_good=False):
        transfer, _ = decode("signed_transfer", signed)
        path = f"/v1/transfers/{transfer.id.hex()}?wait_ms={wait_ms}"
        if for_good:
            path += "&expiry=" + (EPOCH + timedelta(microseconds=transfer.expiry)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        return await self.ask("lookup", path, id=transfer.id.hex(), for_good=for_good)

    async def directory(self):
        for _ in range(12):
            status, answer = await self.ask("directory", "/v1/directory")
            if status == 200:
                return decode("directory", base64.b64decode(answer["bytes"]))
        return None

    async def wallets_of(self, shard):
        directory = await self.directory()

        def owner(key):
            return next(shard for start, shard, _ in reversed(directory.placement) if start <= bucket_of(key))

        return [key for key in self.accounts.wallets if directory and owner(key) == shard_number(shard)]

    def choose(self):
        rng, accounts = self.rng, self.accounts
        groups = accounts.wallets, accounts.merchants, accounts.hot, accounts.poor, accounts.absent
        payer = rng.choice(rng.choices(groups, (40, 5, 25, 20, 10))[0])
        payee = rng.choice(rng.choices(groups, (30, 45, 5, 12, 8))[0])
        if payee in accounts.absent or payer in accounts.absent:
            return payer, payee, 100
        return (
            payer,
            payee,
            rng.choices((rng.randint(1, 400), 2**54 + 1, 2**64 - 1), (996, 1 * (payee in accounts.hot), 3))[0],
        )

    async def pay_and_read(self):
        payer, payee, amount = self.choose()
        signed = self.sign(payer, payee, amount, self.rng.choice((30, 30, 30, 110, 2)))
        if await self.pay(signed) not in FINAL:
            return
        draw = self.rng.random()
        if draw < 0.4:
            await self.read(payee if draw < 0.3 else payer)
        elif draw < 0.41:
            await self.look_up(signed)
        elif draw < 0.42:
            await self.ask(
                "history", f"/v1/accounts/{address(payee)}/history?limit=30&wait_ms=1000", account=payee.hex()
            )

    async def pay_at_the_edges(self):
        """About to expire, expired, at the end of the grace, past it, and too early."""
        lasts = self.rng.choice((self.rng.uniform(0, 0.05), self.rng.uniform(0, 0.5), -1, -55, -59.95, -70, 900))
        signed = self.sign(*self.choose(), lasts)
        if await self.pay(signed, wait_ms=300) not in FINAL:
            await self.look_up(signed, wait_ms=500, for_good=True)
            await self.send(signed, wait_ms=300)

    async def pay_impatiently(self):
        await self.pay(self.sign(*self.choose(), self.rng.choice((0.3, 30))), wait_ms=self.rng.choice((0, 1, 5)))

    async def pay_twice_at_once(self):
        signed = self.sign(*self.choose())
        twins = [Client(self.traffic, None, self.rng.random()) for _ in range(2)]
        await asyncio.gather(self.pay(signed), *(twin.send(signed) for twin in twins))

    async def pay_invalidly(self):
        payer, payee, amount = self.choose()
        good = self.sign(payer, payee, amount)
        forged = good[:-64] + self.sign(payer, payee, amount)[-64:]
        weak = (1).to_bytes(32, "little")
        others = self.sign(payer, payee, 0), self.sign(payer, weak, 1), self.sign(payer, payee, 1, network=bytes(16))
        sent = self.rng.choice((forged, *others))
        await self.send(sent)
        if sent is forged and self.rng.random() < 0.5:
            await self.pay(good)  # it has the forgery's id

    async def resend(self):
        if signed := self.traffic.signed:
            await self.send(self.rng.choice(signed[-self.rng.choice((50, 3000, len(signed))) :]), wait_ms=500)

    async def read_any(self):
        await self.read(self.choose()[self.rng.randrange(2)])

    async def run(self):
        weights = {
            self.pay_and_read: 68,
            self.read_any: 10,
            self.resend: 10,
            self.pay_at_the_edges: 3,
            self.pay_impatiently: 4,
            self.pay_twice_at_once: 3,
            self.pay_invalidly: 2,
        }
        while self.traffic.running:
            await self.rng.choices(list(weights), list(weights.values()))[0]()
            await asyncio.sleep(self.rng.uniform(0, 0.12))

    async def burst(self, size):
        """Many transfers of one payer in flight at once."""
        payer = self.rng.choice(self.accounts.hot + self.accounts.poor)
        signed = [self.sign(payer, self.rng.choice(self.accounts.merchants), 7) for _ in range(size)]
        await asyncio.gather(*(Client(self.traffic, None, self.rng.random()).pay(one) for one in signed))

    async def probe_denials(self):
        """Asks after a transfer whose grace has just ended, until the archive says "never". Only then is it sent."""
        while self.traffic.running:
            signed = self.sign(self.rng.choice(self.accounts.wallets), self.accounts.merchants[0], 1, lasts=-60)
            while self.traffic.running and (await self.look_up(signed, 500, for_good=True))[0] != 404:
                await asyncio.sleep(0.2)
            if self.traffic.running:
                self.traffic.denied.append(signed)
                await self.pay(signed, wait_ms=300)

    async def follow_feed(self, key, kind, until_empty):
        cursor, failures = "", 0
        while (until_empty or self.traffic.running) and failures < 2000:
            path = f"/v1/accounts/{address(key)}/feed?limit=500&wait_ms={0 if until_empty else 500}{cursor}"
            status, page = await self.ask(kind, path, account=key.hex())
            if status != 200:
                failures += 1
                await asyncio.sleep(0.1)
            elif page["items"]:
                cursor = "&cursor=" + page["next"]
            elif until_empty:
                return

    async def run_command_line(self):
        network, folder = self.traffic.network, self.traffic.network.out / "command-line"
        folder.mkdir()
        # With a checkpoint, `verify` may exit with 6 if a seat changes hands just after the payment. Both are tried.
        shutil.copy(network.folder / "genesis.json", folder)
        key, saved, receipt = folder / "payer.key", folder / "transfer.json", folder / "receipt.json"
        options = "--state", folder / "state", "--timeout", 3
        while self.traffic.running:
            payer, payee, amount = self.choose()
            key.touch(0o600)
            key.write_text(json.dumps({"public": payer.hex(), "secret": bytes(self.accounts.secrets[payer]).hex()}))
            paid = await network.command(
                "pay",
                "--from",
                key,
                "--to",
                address(payee),
                "--amount",
                amount,
                "--allow-duplicate",  # each is a new purchase, even if chance repeats an order
                "--save-transfer",
                saved,
                "--receipt",
                receipt,
                *options,
            )
            if saved.exists():
                paid["signed"] = json.loads(saved.read_text())["signed"]
                self.traffic.signed.append(bytes.fromhex(paid["signed"]))
            if receipt.exists():
                paid["proof"] = json.loads(receipt.read_text())["proof"]
                paid["verify_code"] = (await network.command("verify", receipt, "--dir", folder))["code"]
                paid["checkpoint_code"] = (await network.command("verify", receipt))["code"]
            self.traffic.record.add("command-pay", client=self.name, **paid)
            saved.unlink(missing_ok=True)
            receipt.unlink(missing_ok=True)
            await network.recorded(
                "command-read", "balance", address(payee), *options, client=self.name, account=payee.hex()
            )
            await asyncio.sleep(0.2)
