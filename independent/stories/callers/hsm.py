#!/usr/bin/env python3
"""A --signer-command that has the demo keys. With LIES set, it signs another message."""

import os
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).parents[1]))
from wire import KEYS

signer = next(it for it in KEYS.values() if it.key.hex() == sys.argv[1])
print(signer.sign(sys.stdin.buffer.read() + os.environ.get("LIES", "").encode()).hex())
