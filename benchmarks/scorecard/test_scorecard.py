"""Run with `make test-scorecard`. No network is started: the runs are made up here, or a stand-in refuses them."""

import json
import math
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import rush

from . import table
from .card import Card, Result
from .figures import Figures, measure
from .play import CannotPlay, Run
from .table import Case, Row


class Scorecard(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_every_row_has_its_case_and_its_phases(self):
        tables = [table.read(setup) for setup in table.SHARDS]
        for row in (row for row in table.all_rows() if not row.elsewhere):
            phases = next(it.phases for of in tables if row in of.rows for it in of.cases.values() if row.is_of(it))
            for pattern in row.phases:
                self.assertTrue(any(map(Row("", "", phases=[pattern]).covers, phases)), (row.name, pattern))

    def test_a_figure_is_of_its_worst_phase_and_a_fare_without_a_receipt_waits_for_ever(self):
        rows = ["0,pay,100000,130000,paid", "1,pay,2100000,2600000,paid", "2,pay,3500000,3540000,declined"]
        rows += ["3,pay,3600000,,unknown", "4,resend,3700000,,unknown", "5,pay,4100000,,unknown"]
        (self.folder / "requests.csv").write_text("\n".join(["header", *rows]))
        case = Case("", [rush.Phase(name, 2) for name in ("warm", "fault", "lost")], shards=1)
        figures = Figures(Run(case, {"view_changes": 3}, self.folder / "requests.csv", hot_rows={3}))

        def figure(name, **more):
            return measure(figures, Row("", "", figure=name, **more))

        self.assertEqual(figure("longest", phases=["warm", "fault"]), (500, "fault"))
        self.assertEqual(figure("p99", phases=["fault"], after_s=1), (40, ""))
        self.assertEqual(figure("p99"), (math.inf, "lost"))
        self.assertEqual([figure(name)[0] for name in ("unpaid", "hot_unpaid", "view_changes")], [1, 1, 3])
        self.assertRaises(CannotPlay, figure, "restart_to_vote")

    def test_a_fare_counts_once_towards_the_rate_whichever_copy_is_answered(self):
        rows = ["0,pay,1,100000,paid", "1,pay,2,600000,paid", "2,pay,3,700000,paid", "3,pay,4,,unknown"]
        rows += ["4,resend,5,2600000,paid", "5,resend,6,2700000,paid"]
        (self.folder / "requests.csv").write_text("\n".join(["header", *rows]))
        case = Case("", [rush.Phase(name, 2) for name in ("full", "over")], shards=1)
        figures = Figures(Run(case, {}, self.folder / "requests.csv", set(), originals={4: 3, 5: 2}))
        self.assertAlmostEqual(measure(figures, Row("", "", figure="percent_of_best_rate", phases=["over"]))[0], 50)

    def test_growth_forgives_warming_up_and_a_later_burst(self):
        (self.folder / "requests.csv").write_text("header")
        sizes = zip([1, 9, 10, 8, 9, 10, 30], [1, 2, 3, 4, 5, 6, 30], strict=True)
        samples = [{"at_ms": 5000 * n, "rss_bytes": rss, "disk_bytes": disk} for n, (rss, disk) in enumerate(sizes)]
        case = Case("", [rush.Phase("steady", 30), rush.Phase("burst", 5)], shards=1)
        figures = Figures(Run(case, {"footprints": samples}, self.folder / "requests.csv", set()))
        rows = [Row("", "", figure=name, phases=["steady"]) for name in ("memory_growth", "disk_growth")]
        self.assertEqual([measure(figures, row)[0] for row in rows], [100, 150])

    def test_the_worst_run_decides(self):
        card, row = Card("avx2", {}), Row("", "", targets={"roomy": 50, "packed": 50}, avx2_allowance=True)
        card.line("packed", row, Result([35, 70], ["", ""]))
        card.line("roomy", row, Result([40, 200], ["", ""]))

        self.assertEqual(card.last_line(), "scorecard kind=avx2 met=1 missed=1 failed=0 unplayed=0 score=2.000")

    def test_cards_are_measured_in_times_a_fare(self):
        waits = {op: {"p99": ms} for op, ms in dict(pay=40, hold=40, capture=50, debit=30).items()}
        report = json.dumps({"wait_ms_by_op": waits, "cpu_us_per_transfer": {"validators": "US"}})
        report = report.replace('"US"', "'$us'")
        lab = self.folder / "ridgeline-lab"
        lab.write_text(
            '#!/bin/sh\ncase "$*" in *--cards*) us=220;; *) us=200;; esac\n'
            f"mkdir $3; touch $3/requests.csv; echo '{report}' >$3/report.json\n"
        )
        lab.chmod(0o755)
        options = ["--setup=roomy", "--row=cards-*", "--bin", self.folder, "--save", self.folder / "saved"]
        subprocess.run([sys.executable, "-B", "-m", "scorecard", *options], capture_output=True, check=True)

        saved = json.loads((self.folder / "saved").read_text())[0]["results"]
        self.assertEqual([saved[f"roomy/cards-{name}"]["values"] for name in ("wait", "cpu")], [[1.25], [1.1]])

    def play_with_a_lab_that(self, says, exit_code):
        lab = self.folder / "ridgeline-lab"
        lab.write_text(f"#!/bin/sh\necho '{says}'\nexit {exit_code}\n")
        lab.chmod(0o755)
        options = ["--setup=roomy", "--row=healthy", "--bin", self.folder, "--save", self.folder / "saved"]
        done = subprocess.run([sys.executable, "-B", "-m", "scorecard", *options], capture_output=True, text=True)
        return done, json.loads((self.folder / "saved").read_text())[0]["results"]["roomy/healthy"]

    def test_a_run_that_the_checker_fails_is_a_failed_row(self):
        done, saved = self.play_with_a_lab_that("Violation money was made", 1)

        self.assertEqual((done.returncode, saved), (1, {"values": [], "failed": "Violation money was made"}))
        self.assertIn("met=0 missed=0 failed=1 unplayed=0 score=10.000", done.stdout.splitlines()[-1])

    def test_a_row_that_a_build_cannot_play_says_so(self):
        done, saved = self.play_with_a_lab_that("error: faults.csv, line 2: action is `throttle`: give kill", 2)

        self.assertEqual((done.returncode, saved["values"]), (0, []))
        self.assertIn("cannot play: this build's lab: action is `throttle`", done.stdout)
