#!/usr/bin/env python3
# Marks: long quiet
"""While one shard grows to 156 million keys, through two crashes and two moves, no request waits for 1 s.

It runs benchmarks/index_growth.py, which needs eight quiet cores and 30 GB. KEYS changes the size.
"""

import json
import os
import subprocess
import sys

from lib.harness import CONTROL, program, verdict

command = [sys.executable, "benchmarks/index_growth.py", "--keys", os.environ.get("KEYS", "156000000")]
run = subprocess.run(
    command + (["--no-faults"] if CONTROL else []),
    env=dict(os.environ, TESSERA=str(program())),
    stdout=subprocess.PIPE,
)
result = json.loads(run.stdout)
longest = max(ms for waits in result["longest_waits_by_fault"].values() for ms in waits.values())
verdict(
    longest < 1000 and run.returncode == 0,
    f"with {result['keys']:,} keys, the longest wait was {longest:.0f} ms, and {result['failed']} failed",
)
