#!/usr/bin/env python3
"""Checks that each piece of code that the scripts here replace is still in its file, exactly once."""

import sys

from rediscover import BUGS
from weaken import ROOT, WEAKENINGS
from weaken_keys import WEAKENINGS as OF_KEYS


def main() -> int:
    quotations = {(file, old) for edits in (WEAKENINGS | BUGS).values() for file, old, _ in edits}
    quotations |= {(file, old) for file, old, _ in OF_KEYS.values()}
    stale = [(file, old) for file, old in sorted(quotations) if occurrences(file, old) != 1]
    for file, old in stale:
        print(f"{file} does not have {old!r} exactly once: bring the script in model/ that quotes it up to date")
    return 1 if stale else 0


def occurrences(file: str, text: str) -> int:
    path = ROOT / file
    return path.read_text().count(text) if path.exists() else 0


if __name__ == "__main__":
    sys.exit(main())
