"""Run with `make test-scorecard`. No network is started."""

import socket
import subprocess
import sys
import tempfile
import unittest
from collections import Counter
from pathlib import Path

from . import figures, files, hosts, steps


class Fleet(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def write(self, name, *lines):
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_text("\n".join(lines))
        return self.folder / name

    def test_seats_keep_apart_and_hosts_share_the_lead_after_a_view_change_too(self):
        for count, shards in [(7, 8), (21, 48)]:
            servers = self.write("servers", *(f"host-{n} site-{n % 4}" for n in range(count)))
            places = [(line.split(":")[0], line.split()[1]) for line in steps.seat(servers, shards).splitlines()]
            self.assertEqual(len(places), 7 * (shards + 1))
            for first in range(0, len(places), 7):
                names, sites = zip(*places[first : first + 7], strict=True)
                self.assertEqual((len(set(names)), max(Counter(sites).values())), (7, 2))
            self.assertEqual([len(set(places[seat::7])) for seat in (0, 1)], [count] * 2)

    def test_waits_are_of_the_taps_of_a_stretch_and_an_unpaid_fare_waits_for_ever(self):
        near = self.write("near", *(f"0,pay,{n},{n + 1000 * n},paid" for n in range(1, 100)), "0,read,5,9000000,read")
        far = self.write("far", "0,pay,999999,,unknown", "0,pay,1000000,1040001,paid", "0,pay,2000000,2000001,expired")
        tallies = [figures.tally(near), figures.tally(far)]

        self.assertEqual(figures.waits(tallies, 0, 1), "100/s, p50 50 p99 99 p99.9 inf max inf, 1 unpaid")
        self.assertEqual(figures.waits(tallies, 1, 3), "1/s, p50 41 p99 inf p99.9 inf max inf, 1 unpaid")

    def test_a_host_fetches_what_another_offers_and_is_told_what_it_cannot(self):
        listed = self.write("hosts", "127.0.0.1 a load", "127.0.0.2 b server")
        self.write("there/run/start-at", "17")
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        options = ["--hosts", listed, "--me=127.0.0.1", "--work", self.folder / "there", f"--port={port}"]
        command = [sys.executable, "-B", "-m", "fleet", *options, "offer"]
        self.addCleanup(self.enterContext(subprocess.Popen(command, stderr=subprocess.DEVNULL)).terminate)
        there, here = everyone = hosts.read(listed)
        run = hosts.Run("run", everyone, here, self.folder, self.folder / "here", self.folder, port)

        self.assertEqual(files.copy(run, there, "start-at", 60).read_text(), "17")
        self.assertRaisesRegex(OSError, "cannot fetch .*/run/missing", files.copy, run, there, "missing", 0)
        self.assertRaisesRegex(ValueError, "left alone", steps.clear, run)

    def test_a_wrong_list_of_hosts_is_refused(self):
        for lines in (["a x server"], ["a x server", "a x load"], ["a x server", "b x"], ["a x load", "b x gate"]):
            self.assertRaises(ValueError, hosts.read, self.write("hosts", *lines))
