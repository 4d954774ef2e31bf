"""The answers of the table of cases (docs/testing.md), as this SDK and the command meet them when they read."""

import json
import os
import subprocess
import tempfile
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from ridgeline import Client, Error, Key

CASES = json.loads(Path(os.environ["REPO"], "crates/client/tests/cases.json").read_text())["answers"]


class Answering(BaseHTTPRequestHandler):
    """A URL's path begins with the number of its case."""

    def do_GET(self):
        case = CASES[int(self.path.split("/")[1])]
        self.send_response_only(case["status"])
        self.end_headers()
        self.wfile.write((case["body"] if isinstance(case["body"], str) else json.dumps(case["body"])).encode())


class Cases(unittest.TestCase):
    def test_each_answer_has_the_same_code_here_and_in_the_command(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Answering))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)

        def run(line):
            ended = subprocess.run([os.environ["RIDGELINE"], "--json", *line.split()], capture_output=True, cwd=folder)
            return json.loads(ended.stdout.splitlines()[-1])

        run("init --shards 1 --wallets 1 --merchants 1 --ignore-size --host 127.83.1.1")
        account = Key.generate().address
        for number, case in enumerate(CASES):
            if case.get("only_for_fares"):
                continue
            url = f"http://127.0.0.1:{server.server_port}/{number}"
            with self.subTest(case["name"]):
                with self.assertRaises(Error) as caught:
                    Client(f"{folder}/network", gateway=url).archive.history(account)
                said = run(f"history {account} --gateway {url}")
                self.assertEqual([caught.exception.code, said["code"]], [case["code"]] * 2)
