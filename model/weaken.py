#!/usr/bin/env python3
"""Weakens the rules in the real code, one at a time, and shows that a story catches it.

It works on a copy of the sources under target/, so no such switch is ever in the code that ships.

    model/weaken.py [PART_OF_A_NAME]
"""
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "target" / "weakened"

CERTIFICATE = "crates/protocol/src/certificate.rs"
REPORT = "crates/protocol/src/view_change.rs"
START = "crates/consensus/src/start.rs"
VOTING = "crates/consensus/src/voting.rs"
FOLLOW = "crates/consensus/src/replica/follow.rs"
VIEW_CHANGE = "crates/consensus/src/replica/view_change.rs"
PRESENCE = "crates/consensus/src/replica/presence.rs"
TREE = "crates/validator/src/storage/block_tree.rs"
REPLICA = "crates/consensus/src/replica/mod.rs"
SERVER = "crates/validator/src/server/mod.rs"
CATCH_UP = "crates/validator/src/catch_up/mod.rs"
RESTART = "crates/consensus/src/restart.rs"
REPLAY = "crates/validator/src/replay.rs"

FAST = "(Kind::Vote, SEATS) => Some(Strength::Fast)"
BACKED = ".count() >= WEAK_QUORUM"

# Each is a list of (file, text that is there exactly once, its replacement).
WEAKENINGS = {
    "fast certificate of 6": [(CERTIFICATE, FAST, FAST.replace("SEATS", "6.."))],
    "lock of 4": [(CERTIFICATE, "(Kind::Vote | Kind::Open, QUORUM..)", "(Kind::Vote | Kind::Open, 4..)")],
    "commit certificate of 4": [(CERTIFICATE, "(Kind::Commit, QUORUM..)", "(Kind::Commit, 4..)")],
    "new view from 4 reports": [(VIEW_CHANGE, "reports[..index].iter().any(", "reports[..index % 4].iter().any(")],
    "tails ignored (plain PBFT or HotStuff)": [(START, BACKED, ".count() >= 8")],
    "tail needs 4 backers": [(START, BACKED, ".count() >= 4")],
    "tail needs 2 backers": [(START, BACKED, ".count() >= 2")],
    "5 first-round votes count as final": [(CERTIFICATE, FAST, FAST.replace("SEATS", "QUORUM.."))],
    "no opening round": [
        (VOTING, "(self.is_open() && !self.stopped &&", "if !self.is_open() { return self.opened; } (!self.stopped &&"),
        (VOTING, "self.tail.push(block.hash);", "if self.is_open() { self.tail.push(block.hash) }"),
    ],
    "7 opening votes count as fast": [(CERTIFICATE, FAST, FAST.replace("Kind::Vote", "Kind::Vote | Kind::Open"))],
    "locks ranked by height, not view": [
        (START, "(claim.lock_view, claim.lock.height)", "(claim.lock.height, claim.lock_view)")
    ],
    "commits after reporting": [
        (VOTING, "&& certified.view >= self.view", ""),
        (
            VOTING,
            "(self.is_open() && self.lock_block() != self.origin).then(|| self.sign(Kind::Commit, self.lock_block()))",
            "self.lock.as_ref().map(|lock| Statement { kind: Kind::Commit, ..lock.statement })",
        ),
    ],
    "a third validator loses its disk and reports": [
        (REPLAY, "self.voting.is_none() && !self.born", "false"),
        (PRESENCE, "is_recovering() => {\n                self.voting.distrust();", "is_recovering() => {"),
    ],
    "a third validator forgets its Open": [(VOTING, "    opened: Option<BlockId>,", "#[borsh(skip)] opened: Option<BlockId>,")],
    "tails not covered by the report's signature": [
        (REPORT, "scope.digest(Domain::Report, self)", "scope.digest(Domain::Report, &Self { tail: vec![], ..self.clone() })")
    ],
    "an epoch's first lock keeps its old view": [(REPORT, "None => ((View(0), origin),", "None => ((claim.lock_view, origin),")],
}

# Rules that the model does not have. Their stories look for a vote, a commit or a halt, and not for a fork.
WEAKENINGS |= {
    "votes check no signature": [(TREE, "execute(parent, block.clone(), verifier)", "execute(parent, block.clone(), &AlreadyChecked)")],
    "a view is opened without checking": [(VIEW_CHANGE, "obtain_checked(start, &*self.verifier)", "obtain(start)")],
    "a restart forgets the snapshot's view": [
        (REPLICA, "replica.follow_tip(blocks, now);", ""),
        (FOLLOW, "<= blocks.tip().height && block != blocks.tip()", "<= blocks.tip().height && false"),
        (FOLLOW, "if block == blocks.tip() {", "if block.height <= blocks.tip().height {"),
    ],
    "a snapshot drops the blocks above it": [(TREE, "self.chain.jump_to(chain);", "self.chain = chain;")],
    "any number of bytes gets votes": [(TREE, "usize = 3 * MAX_BLOCK_BYTES;", "usize = usize::MAX;")],
    "any number of bytes is fetched by hash": [(TREE, "(bytes > MAX_HELD_BYTES ||", "(bytes == 0 ||")],
    "a read of the log stops at 4 MiB": [(SERVER, "usize = 16 * MAX_FRAME_BYTES;", "usize = MAX_FRAME_BYTES / 4;")],
    "blocks leave memory before they are on disk": [
        (SERVER, "        for Lane { jobs, early, .. } in", "self.recent.trim(tip.height); for Lane { jobs, early, .. } in")
    ],
    "runs are taken unasked": [(CATCH_UP, "|&asked| asked == from) else { return false };", "|&asked| asked == from).or(Some(99)) else { return false };")],
    "one peer's height is always believed": [(CATCH_UP, "let is_stuck = ", "let is_stuck = true || ")],
    "the roll call leaves out votes": [(RESTART, "> self.found.vote,", "> self.found.vote && false,")],
    "the roll call leaves out opens": [(RESTART, "> self.found.open,", "> self.found.open && false,")],
    "the roll call leaves out commits": [(RESTART, "> self.found.commit,", "> self.found.commit && false,")],
    "the roll call leaves out reports": [(RESTART, "> self.found.report", "> self.found.report && false")],
}


def failing_stories(edits):
    """Each story that fails with these edits, and whether it failed by finding a fork."""
    originals = {file: (COPY / file).read_text() for file, _, _ in edits}
    try:
        for file, old, new in edits:
            text = (COPY / file).read_text()
            if text.count(old) != 1:
                sys.exit(f"{file} no longer has `{old}` exactly once: bring {Path(__file__).name} up to date")
            (COPY / file).write_text(text.replace(old, new))
        command = ["cargo", "test", "-p", "ridgeline-validator", "--test", "stories"]
        run = subprocess.run(command, cwd=COPY, capture_output=True, text=True)
    finally:
        for file, text in originals.items():
            (COPY / file).write_text(text)
    if "test result:" not in run.stdout:
        sys.exit(run.stderr)
    failures = re.findall(r"---- (\S+) stdout ----\n(.*?)(?=\n---- |\nfailures:)", run.stdout, re.S)
    return {name: "two final blocks" in output or "has forked" in output for name, output in failures}


def main():
    for folder in ["crates", "fuzz"]:
        shutil.rmtree(COPY / folder, ignore_errors=True)
        shutil.copytree(ROOT / folder, COPY / folder, copy_function=shutil.copy)
    for file in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / file, COPY)
    if failing := failing_stories([]):
        sys.exit(f"these fail even with the real rules: {', '.join(failing)}")

    missed = 0
    for name, edits in WEAKENINGS.items():
        if sys.argv[1:] and sys.argv[1] not in name:
            continue
        failing = failing_stories(edits)
        story, forks = max(failing.items(), key=lambda item: item[1], default=("", False))
        verdict = "FORK" if forks else "caught" if failing else "MISSED"
        print(f"{name:46}{verdict:8}{len(failing):2} fail  {story}", flush=True)
        missed += not failing
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
