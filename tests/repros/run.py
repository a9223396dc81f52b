#!/usr/bin/env python3
"""Runs the scripts of this folder side by side, from the root of a built checkout.

It fails only if a script of settled.txt does not pass. docs/building.md describes the lists.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_S = 600
TAKE_16_MINUTES = {
    "held-up-repeat-applies-again",
    "orphaned-write-forgets-its-id",
    "own-retry-outlasts-its-id",
    "patient-write-forgets-its-id",
    "replayed-write-forgets-its-id",
}
NEED_ROOT = {"local-stranger", "brief-loss-ends-waiting-request"}
NEED_A_QUIET_MACHINE = {
    "full-after-failover",
    "large-shards",
    "long-replay-never-ends",
    "many-clients-cannot-open",
    "many-writers",
    "move-stalls-other-shards",
    "overload-collapse",
    "slow-server",
}


def listed(file: str) -> set[str]:
    return set((HERE / file).read_text().split())


def run(name: str, flags: list[str]) -> tuple[str, str]:
    """Returns the script's verdict, and its last line."""
    command = [HERE.parent / "support/isolated.sh", sys.executable, "-B", HERE / f"{name}.py", *flags]
    limit_s = 2 * LIMIT_S if name in TAKE_16_MINUTES else LIMIT_S
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile() as output:
        os.chmod(folder, 0o755)  # One script acts as another user.
        try:
            code = subprocess.run(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=dict(os.environ, TMPDIR=folder),
                timeout=limit_s,
            ).returncode
        except subprocess.TimeoutExpired:
            time.sleep(1)  # Its processes are ending, and may still write to the folder.
            return "NO-VERDICT", f"it had not ended after {limit_s} s"
        output.seek(0)
        lines = output.read().decode(errors="replace").splitlines() or [""]
    return {0: "right", 1: "WRONG"}.get(code, "NO-VERDICT"), lines[-1][:200]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="by default, all that are short and need no quiet machine")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--control", action="store_true", help="leave each script's trigger out")
    options = parser.parse_args()
    scripts = {file.stem for file in HERE.glob("*-*.py")}
    settled, expected = listed("settled.txt"), listed("expected-failures.txt")
    if strays := (settled | expected | set(options.names)) - scripts:
        parser.error(f"there is no script for {', '.join(sorted(strays))}")
    if both := settled & expected:
        parser.error(f"both lists name {', '.join(sorted(both))}")

    def report(name: str) -> str | None:
        """Prints the script's line, and returns it if it fails the run."""
        if name in NEED_ROOT and os.geteuid():
            print(f"skipped    {name}: it needs root", flush=True)
            return None
        if name in NEED_A_QUIET_MACHINE and not options.names:
            print(f"skipped    {name}: it needs a quiet machine with 24 cores, so name it", flush=True)
            return None
        if name in TAKE_16_MINUTES and not options.names:
            print(f"skipped    {name}: it takes 16 minutes, so name it", flush=True)
            return None
        began = time.monotonic()
        verdict, figure = run(name, ["--control"] * options.control)
        standing = "settled" if name in settled else "open bug" if name in expected else "on trial"
        line = f"{verdict:<10} {name} ({standing}, {time.monotonic() - began:.0f} s): {figure}"
        print(line, flush=True)
        return line if name in settled and verdict != "right" else None

    with ThreadPoolExecutor(options.jobs) as pool:
        failures = [line for line in pool.map(report, options.names or sorted(scripts)) if line]
    for line in failures:
        print("FAILED", line)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
