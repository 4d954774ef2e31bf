"""Questions to a gateway, over HTTP."""

import json
import math
import ssl
import time
import weakref
from base64 import b64encode
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from email.utils import parsedate_to_datetime
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from ipaddress import ip_address
from os import getpid
from urllib.parse import SplitResult, quote, unquote, urlencode, urlsplit
from urllib.request import getproxies, proxy_bypass

from ._native import Link
from .answer import Allowance, Answer
from .errors import Error

LONGEST_WAIT_S = 30
# Beyond the timeout, for the answer of a gateway that has waited for all of it.
SLACK_S = 2
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 1.0
# Routers on the way forget a connection that is idle for long, and tell neither end.
LONGEST_IDLE_S = 60
MOST_IDLE = 16
# What a status says by itself, as on a proxy's own page.
REFUSALS = {
    400: "malformed",
    401: "unauthorized",
    403: "forbidden",
    404: "no-such-route",
    405: "wrong-method",
    413: "too-large",
    422: "malformed",
}


def is_local(host: str) -> bool:
    with suppress(ValueError):
        return ip_address(host).is_loopback
    return host == "localhost"


def proxy_for(url: SplitResult) -> SplitResult | None:
    """By HTTPS_PROXY and NO_PROXY. No proxy can reach a gateway on this machine."""
    named = getproxies().get("https")
    if not named or is_local(url.hostname or "") or proxy_bypass(url.netloc):
        return None
    proxy = urlsplit(named if "://" in named else f"http://{named}")
    if proxy.scheme != "http" or not proxy.hostname:
        raise Error("malformed", "HTTPS_PROXY must be as in http://HOST:PORT, unless NO_PROXY names the gateway")
    return proxy


def through(proxy: SplitResult, to: str, tls: ssl.SSLContext) -> HTTPSConnection:
    login = unquote(f"{proxy.username}:{proxy.password or ''}").encode()
    headers = {"Proxy-Authorization": f"Basic {b64encode(login).decode()}"} if proxy.username else {}
    connection = HTTPSConnection(proxy.hostname or "", proxy.port or 80, context=tls)
    connection.set_tunnel(to, headers=headers)
    return connection


def problem_of(answer: HTTPResponse) -> Error:
    with suppress(ValueError, LookupError, TypeError):
        problem = json.load(answer)
        return Error(str(problem["code"]), problem.get("detail", answer.reason))
    return Error(
        REFUSALS.get(answer.status, "unreachable"), f"the answer {answer.status} is not from a Ridgeline gateway"
    )


def least_pause(answer: HTTPResponse) -> float:
    """Infinite if asking again will not help. The gateway's own problems come only once it has waited for us."""
    if answer.status not in (429, 502, 503) or answer.headers.get_content_type() == "application/problem+json":
        return math.inf
    asked = answer.headers.get("Retry-After", "").strip()
    with suppress(ValueError):
        return int(asked) if asked.isdigit() else parsedate_to_datetime(asked).timestamp() - time.time()
    return 0


def close_all(idle: deque[tuple[HTTPConnection, float, int]]) -> None:
    for connection, _, _ in idle:
        connection.close()


class Gateway:
    def __init__(self, url: str, token: str | None, link: Link, timeout: float) -> None:
        self._url, self._link, self._timeout = urlsplit(url), link, timeout
        if self._url.scheme != "https" and not (self._url.scheme == "http" and is_local(self._url.hostname or "")):
            raise Error("malformed", "a gateway's URL begins with https://, or with http:// if it is on this machine")
        token = (token or "").strip()
        if not (token.isascii() and token.isprintable()):
            raise Error("unauthorized", "a token is one word of ASCII; copy it again")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        # One for all connections, since making it reads all of the machine's authorities.
        self._tls = ssl.create_default_context() if self._url.scheme == "https" else None
        self._proxy = proxy_for(self._url)
        # Each with the time of its last answer, and the process that opened it: a fork must not share one.
        self._idle: deque[tuple[HTTPConnection, float, int]] = deque()
        weakref.finalize(self, close_all, self._idle)

    @contextmanager
    def get(self, *path: str, signature: object = None, **query: object) -> Iterator[HTTPResponse]:
        """Whatever goes wrong while the answer is read becomes an `Error` too."""
        given = {name: it for name, it in query.items() if it is not None}
        target = "/".join([self._url.path.rstrip("/"), "v1", *(quote(part, safe="") for part in path)])
        headers = self._headers | {"Read-Token": self._link.read_token()}
        if signature:
            headers["Transfer-Signature"] = str(signature)
        try:
            connection, answer = self._ask(target, given, headers)
            is_whole = False
            try:
                if answer.status != 200:
                    raise problem_of(answer)
                yield answer
                is_whole = answer.isclosed() and not answer.will_close
            finally:
                answer.close()
                if is_whole and len(self._idle) < MOST_IDLE:
                    self._idle.append((connection, time.monotonic(), getpid()))
                else:
                    connection.close()
        except (OSError, HTTPException, json.JSONDecodeError) as why:
            code = "timed-out" if isinstance(why, TimeoutError) else "unreachable"
            raise Error(code, f"no whole answer from {self._url.netloc}: {why}") from why
        except (ValueError, LookupError, TypeError, AttributeError, OverflowError, RecursionError, MemoryError) as why:
            raise Error("bad-answer", f"cannot understand the gateway's answer: {why!r}") from why

    def _ask(self, path: str, query: dict[str, object], headers: dict[str, str]) -> tuple[HTTPConnection, HTTPResponse]:
        """Asks again, until the timeout, if the gateway restarts or a proxy turns us away."""
        deadline, backoff = time.monotonic() + self._timeout, FIRST_PAUSE_S
        allowance = Allowance(self._timeout + SLACK_S)
        while True:
            wait = min(max(deadline - time.monotonic(), 0), LONGEST_WAIT_S)
            connection, pause = self._connection(allowance), backoff
            was_idle = connection.sock is not None
            try:
                connection.request("GET", f"{path}?{urlencode(query | {'wait_ms': int(wait * 1000)})}", headers=headers)
                answer = connection.getresponse()
            except BaseException as why:
                connection.close()
                is_gone = isinstance(why, ConnectionError | ssl.SSLEOFError | ssl.SSLZeroReturnError)
                if is_gone and was_idle:
                    continue
                if not is_gone or time.monotonic() + pause >= deadline:
                    raise
            else:
                pause = max(pause, least_pause(answer))
                if time.monotonic() + pause >= deadline:
                    return connection, answer
                answer.close()
                connection.close()
            time.sleep(pause)
            backoff = min(2 * backoff, LONGEST_PAUSE_S)

    def _connection(self, allowance: Allowance) -> HTTPConnection:
        timeout, connection = allowance.seconds_left(), self._idle_or_new()
        connection.timeout = timeout
        connection.response_class = partial(Answer, allowance=allowance)  # type: ignore[assignment]
        if connection.sock:
            connection.sock.settimeout(timeout)
        return connection

    def _idle_or_new(self) -> HTTPConnection:
        with suppress(IndexError):
            while True:
                connection, since, owner = self._idle.pop()
                if time.monotonic() - since < LONGEST_IDLE_S and owner == getpid():
                    return connection
                connection.close()
        if not self._tls:
            return HTTPConnection(self._url.netloc)
        if self._proxy:
            return through(self._proxy, self._url.netloc, self._tls)
        return HTTPSConnection(self._url.netloc, context=self._tls)
