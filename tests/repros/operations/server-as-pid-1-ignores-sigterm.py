#!/usr/bin/env python3
# Marks: test root
"""A memory server that is the first process of its container ends on SIGTERM, so that stopping it does not
take the whole grace period.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from lib.harness import CONTROL, isolate, program, verdict

isolate()
secret = Path(tempfile.mkdtemp(), "secret")
secret.write_text(os.urandom(32).hex())
outer = subprocess.Popen(
    [
        "unshare",
        "-f" if CONTROL else "-pf",
        "--kill-child",
        program("tessera-memd"),
        "--memory",
        "64MiB",
        "--secret-file",
        secret,
    ],
    stdout=subprocess.PIPE,
)
if not outer.stdout.readline():
    sys.exit("the server does not start")
os.kill(int(subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(outer.pid)])), signal.SIGTERM)
with contextlib.suppress(subprocess.TimeoutExpired):
    outer.wait(5)
ended = outer.poll() is not None
outer.kill()
verdict(ended, "the server ended on SIGTERM" if ended else "the server still runs 5 s after SIGTERM")
