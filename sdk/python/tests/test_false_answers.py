"""A gateway whose answers never end, or make no sense, and a proxy on the way to one."""

import json
import os
import socket
import subprocess
import threading
import time
import unittest
from contextlib import suppress
from datetime import date
from itertools import repeat
from unittest.mock import Mock, patch

from ridgeline import Error, Key
from ridgeline.archive import Archive
from ridgeline.gateway import Gateway

HEAD = b"HTTP/1.1 200 OK\r\nUnchecked: false\r\n"
PAGE = {"items": [], "next": "0-0", "more": False, "behind": True, "as_of": "2027-01-01T00:00:00Z", "read_token": ""}


def slowly(parts, pause=0.2):
    for part in parts:
        yield part
        time.sleep(pause)


class FalseAnswers(unittest.TestCase):
    def serve(self, *parts):
        """One caller gets all that these yield."""
        listener, self.asked = self.enterContext(socket.create_server(("127.0.0.1", 0))), []

        def answer():
            with suppress(OSError), listener.accept()[0] as caller:
                self.asked.append(caller.recv(1 << 16).decode())
                for part in parts:
                    for data in [part] if isinstance(part, bytes) else part:
                        caller.sendall(data)

        threading.Thread(target=answer, daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def archive(self, url, timeout):
        link = Mock(read_token=lambda: "none", opened_at=lambda: 0)
        return Archive(Gateway(url, None, link, timeout), link)

    def code_of(self, call, *arguments):
        with self.assertRaises(Error) as caught:
            call(*arguments)
        return caught.exception.code

    def test_an_answer_that_trickles_ends_with_the_timeout(self):
        for begun in HEAD + b"Slow: ", HEAD + b"\r\n":
            archive = self.archive(f"http://{self.serve(begun, slowly(repeat(b' ', 40)))}", timeout=0)
            self.assertEqual(self.code_of(archive.history, "shop"), "timed-out")

    def test_the_command_leaves_a_silent_gateway_soon_after_its_timeout(self):
        url = f"http://{self.serve(slowly([b''], pause=9))}"
        line = f"--json history {Key.generate().address} --gateway {url} --timeout 1"
        ended = subprocess.run([os.environ["RIDGELINE"], *line.split()], capture_output=True)
        self.assertEqual(json.loads(ended.stdout)["code"], "timed-out")

    def test_a_statement_may_outlast_the_timeout_while_its_lines_come(self):
        lines = slowly(repeat(b'{"kind":"credit"}\n', 20))
        url = self.serve(HEAD + b"\r\n", lines, b'{"kind":"closing"}\n')
        self.assertEqual(len(list(self.archive(f"http://{url}", timeout=1).statement("shop", date(2027, 1, 1)))), 21)

    def test_a_huge_answer_is_refused(self):
        for parts in [HEAD + b"\r\n", repeat(b" " * (1 << 20), 65)], [HEAD + b"Content-Length: %d\r\n\r\n" % 10**30]:
            self.assertEqual(self.code_of(self.archive(f"http://{self.serve(*parts)}", 100).history, "a"), "bad-answer")

    def test_a_malformed_page_is_a_bad_answer(self):
        changes = [{"next": 5}, {"items": [5]}, {"items": None}, {"read_token": None, "items": {}}]
        changes += [{"items": [{"transfer": "x"}]}, {"items": [{"amount": 1e999, "shard": 1e999}]}]
        bodies = [json.dumps(PAGE | it) for it in changes] + ["[]", "[" * 100_000]
        cases = [(body, ask) for body in bodies for ask in (lambda it: it.history("a"), lambda it: next(it.events()))]
        for change in {"next": "x"}, {"next": "9" * 30}, {"whole_since": "2027-01-01T00:00:00"}:
            cases.append((json.dumps(PAGE | change), lambda it: it.history("a")))
        for body, ask in cases:
            with self.subTest(body[:120]):
                url = self.serve(HEAD + b"\r\n" + body.encode())
                self.assertEqual(self.code_of(ask, self.archive(f"http://{url}", timeout=100)), "bad-answer")

    def test_it_goes_through_the_proxy_unless_no_proxy_names_the_gateway(self):
        proxy = self.serve(b"HTTP/1.1 403 Not today\r\n\r\n")
        with patch.dict(os.environ, {"HTTPS_PROXY": f"http://me:a%40b@{proxy}", "NO_PROXY": "near.test"}, clear=True):
            far, near = (self.archive(f"https://{name}.test", timeout=100) for name in ("far", "near"))
        connect, dialled = socket.create_connection, []

        def only_the_proxy(address, *rest):
            dialled.append(address[0])
            if address[0] != "127.0.0.1":
                raise OSError("no route")
            return connect(address, *rest)

        with patch("socket.create_connection", only_the_proxy):
            self.assertRaisesRegex(Error, "403 Not today", far.history, "shop")
            self.assertRaisesRegex(Error, "no route", near.history, "shop")
        self.assertEqual(dialled, ["127.0.0.1", "near.test"])
        self.assertRegex(self.asked[0], r"(?s)^CONNECT far\.test:443 .*Proxy-Authorization: Basic bWU6YUBi\r\n")
