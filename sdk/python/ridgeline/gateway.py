"""Questions to a gateway, over HTTP."""

import json
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from ipaddress import ip_address
from urllib.parse import quote, urlencode, urlsplit

from ._native import Link
from .errors import Error

LONGEST_WAIT_S = 30
SLACK_S = 10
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


def problem_of(answer: HTTPResponse) -> Error:
    with suppress(ValueError, LookupError, TypeError):
        problem = json.load(answer)
        return Error(problem["code"], problem.get("detail", answer.reason))
    return Error(
        REFUSALS.get(answer.status, "unreachable"), f"the answer {answer.status} is not from a Ridgeline gateway"
    )


class Gateway:
    def __init__(self, url: str, token: str | None, link: Link, timeout: float) -> None:
        self._url, self._link, self._wait = urlsplit(url), link, min(timeout, LONGEST_WAIT_S)
        if self._url.scheme != "https" and not (self._url.scheme == "http" and is_local(self._url.hostname or "")):
            raise Error("malformed", "a gateway's URL begins with https://, or with http:// if it is on this machine")
        token = (token or "").strip()
        if not (token.isascii() and token.isprintable()):
            raise Error("unauthorized", "a token is one word of ASCII; copy it again")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}

    @contextmanager
    def get(self, *path: str, signature: object = None, **query: object) -> Iterator[HTTPResponse]:
        """Whatever goes wrong while the answer is read becomes an `Error` too."""
        given = {name: it for name, it in query.items() if it is not None} | {"wait_ms": int(self._wait * 1000)}
        target = "/".join([self._url.path.rstrip("/"), "v1", *(quote(part, safe="") for part in path)])
        headers = self._headers | {"Read-Token": self._link.read_token()}
        if signature:
            headers["Transfer-Signature"] = str(signature)
        connect = HTTPSConnection if self._url.scheme == "https" else HTTPConnection
        try:
            with closing(connect(self._url.netloc, timeout=self._wait + SLACK_S)) as connection:
                connection.request("GET", f"{target}?{urlencode(given)}", headers=headers)
                with connection.getresponse() as answer:
                    if answer.status != 200:
                        raise problem_of(answer)
                    yield answer
        except (OSError, HTTPException, json.JSONDecodeError) as why:
            code = "timed-out" if isinstance(why, TimeoutError) else "unreachable"
            raise Error(code, f"no whole answer from {self._url.netloc}: {why}") from why
        except (ValueError, LookupError, TypeError, AttributeError) as why:
            raise Error("bad-answer", f"cannot understand the gateway's answer: {why!r}") from why
