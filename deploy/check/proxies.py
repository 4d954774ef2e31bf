"""The settings in deploy/proxies, with the real programs before two real gateways that restart and hang under load."""

import base64
import json
import os
import random
import signal
import socket
import ssl
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path

import tools
from stage import DEADLINE_S, DEPLOY, Stage, eventually

GATES = 4
NGINX = """daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http { access_log off; client_body_temp_path a; proxy_temp_path b; fastcgi_temp_path c; uwsgi_temp_path d;
scgi_temp_path e; include site; }"""


def answers(connection: HTTPConnection, path: str) -> bool:
    with suppress(OSError), closing(connection):
        connection.request("GET", path)
        return connection.getresponse().status == 200
    return False


class Site:
    """A network, two gateways, and a proxy's address."""

    def __init__(self, stage: Stage, home: Path, settings: str) -> None:
        subnet = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
        self.stage, self.front, self.hosts = stage, f"{subnet}.3", [f"{subnet}.1", f"{subnet}.2"]
        certify = "req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -keyout tls.key -out tls.crt -addext"
        openssl = tools.debian(home, "openssl", "openssl", version="version")
        stage.run(*openssl, *certify.split(), f"subjectAltName=IP:{self.front}")
        (stage.folder / "tls.pem").write_text("".join((stage.folder / it).read_text() for it in ("tls.crt", "tls.key")))
        self.tls = ssl.create_default_context(cafile=stage.folder / "tls.crt")
        text = (DEPLOY / "proxies" / settings).read_text().replace("10.0.0.", f"{subnet}.")
        text = text.replace(" :443 ", " 443 ").replace(" 443 ", f" {self.front}:8443 ")
        (stage.folder / "site").write_text(text.replace("/etc/ridgeline", str(stage.folder)))

        stage.ridgeline("init", "--shards", 1, "--wallets", 10, "--merchants", 1, "--host", f"{subnet}.4")
        for folder in (stage.folder / "network/validators").iterdir():
            stage.start(folder.name, stage.binary, "node", folder)
        self.gateways = {host: self.start_gateway(host) for host in self.hosts}
        self.fare = self.sign_fare()

    def start_gateway(self, host: str) -> subprocess.Popen[bytes]:
        options = f"--plain-http --anonymous pay --cores 1 --listen {host}:8080 --monitor {host}:8444"
        gateway: subprocess.Popen[bytes] = self.stage.start(host, self.stage.binary, "gateway", *options.split())
        eventually("the gateway is ready", lambda: answers(HTTPConnection(host, 8444), "/ready"))
        return gateway

    def connect(self) -> HTTPSConnection:
        return HTTPSConnection(self.front, 8443, context=self.tls, timeout=DEADLINE_S)

    def sign_fare(self) -> str:
        """It is paid already. Sent again, it takes a new fare's way to the validators, and has the same receipt."""
        saving = ["--allow-duplicate", "--save-transfer", "fare"]
        self.stage.ridgeline(*"pay --from w0 --to m0 --amount 1 --timeout 100 --expires-in 100".split(), *saving)
        saved = self.stage.folder / "fare"
        signed = bytes.fromhex(json.loads(saved.read_text())["signed"])
        saved.unlink()
        return json.dumps({"bytes": base64.b64encode(signed).decode()})

    def tap(self, is_over: threading.Event, paid: Callable[[], None]) -> None:
        """A gate that never asks twice, on one connection."""
        with closing(self.connect()) as connection:
            while not is_over.wait(0.01):
                connection.request("POST", "/v1/transfers?wait_ms=30000", self.fare, {"Read-Token": "none"})
                answer = connection.getresponse()
                said = answer.status, answer.headers["Keep-Alive"], answer.read()
                assert said[:2] == (200, "timeout=120"), said
                paid()

    def rehearse(self) -> None:
        eventually("the proxy answers", lambda: answers(self.connect(), "/v1/genesis"))
        with closing(self.connect()) as connection:
            connection.request("GET", "/v1/genesis", headers={"Read-Token": "a" * 77_000})
            assert connection.getresponse().status == 200, "the longest read token does not pass"

        is_over, paid = threading.Event(), threading.Semaphore(0)
        with ThreadPoolExecutor(GATES) as pool:
            gates = [pool.submit(self.tap, is_over, paid.release) for _ in range(GATES)]

            def let_riders_pass() -> None:
                while paid.acquire(blocking=False):
                    pass
                for _ in range(5 * GATES):
                    eventually("a fare is paid", lambda: any(it.done() for it in gates) or paid.acquire(timeout=1))

            try:
                self.fare = self.sign_fare()
                let_riders_pass()
                # Each fare that goes to the hung one stops a gate.
                with self.hung(self.hosts[0]):
                    let_riders_pass()
                for host in self.hosts:
                    self.fare = self.sign_fare()
                    let_riders_pass()
                    self.gateways[host].terminate()
                    assert self.gateways[host].wait(DEADLINE_S) == 0
                    let_riders_pass()
                    self.gateways[host] = self.start_gateway(host)
                let_riders_pass()
            finally:
                is_over.set()
            for gate in gates:
                gate.result()

        with self.hung(*self.hosts):
            with closing(self.connect()) as connection, suppress(TimeoutError):
                connection.request("POST", "/v1/transfers", self.fare, {"Read-Token": "none"})
                connection.sock.settimeout(1)
                connection.getresponse()
            eventually("the proxy drops the fare of a gate that has left", lambda: not self.has_gates())

    @contextmanager
    def hung(self, *hosts: str) -> Iterator[None]:
        for host in hosts:
            self.gateways[host].send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self.gateways[host].pid, os.WSTOPPED)
        try:
            yield
        finally:
            for host in hosts:
                self.gateways[host].send_signal(signal.SIGCONT)

    def has_gates(self) -> bool:
        """Whether the proxy holds a caller's socket, which is then ESTABLISHED or in CLOSE_WAIT."""
        local = f"{int.from_bytes(socket.inet_aton(self.front), sys.byteorder):08X}:{8443:04X}"
        sockets = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
        return any(it[1] == local and it[3] in ("01", "08") for it in sockets)


def nginx(stage: Stage, home: Path) -> None:
    program, site = tools.debian(home, "nginx", "nginx", version="-v"), Site(stage, home, "nginx.conf")
    (stage.folder / "nginx.conf").write_text(NGINX)
    stage.start("nginx", *program, "-e", "stderr", "-p", stage.folder, "-c", "nginx.conf")
    site.rehearse()
    with closing(site.connect()) as connection:
        connection.request("POST", "/v1/transfers", headers={"Content-Length": "900000"})
        assert connection.getresponse().status == 413, "a body that is too large goes on to a gateway"


def haproxy(stage: Stage, home: Path) -> None:
    program, site = tools.debian(home, "haproxy", "haproxy", version="-v"), Site(stage, home, "haproxy.cfg")
    stage.start("haproxy", *program, "-db", "-f", "site")
    site.rehearse()
