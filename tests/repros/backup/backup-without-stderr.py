#!/usr/bin/env python3
"""A backup that is started with standard error closed, and exits with 0, leaves a file that restores."""

import signal
import subprocess
import time

from lib.harness import CONTROL, Cluster, verdict

KEYS = 300_000
with Cluster(memory="512MiB") as cluster:
    file = cluster.dir / "nightly.backup"
    cluster.load("put", "player:", KEYS, 1200)
    cluster.run("backup", file).check_returncode()
    cluster.run("restore", file, check=True).check_returncode()

    backup = cluster.spawn(
        "sh",
        "-c",
        'exec "$@" ' + ("2>/dev/null" if CONTROL else "2>&-"),
        "sh",
        *cluster.command("backup", file, overwrite=True, threads=1),
        stdout=subprocess.DEVNULL,
    )
    # It gets a fiftieth of the time, so that it lasts several seconds, as that of a large cluster does.
    start = time.monotonic()
    while backup.poll() is None and time.monotonic() - start < 8:
        time.sleep(0.002), backup.send_signal(signal.SIGSTOP), time.sleep(0.1), backup.send_signal(
            signal.SIGCONT
        )
    backup.wait()
    seconds, check = time.monotonic() - start, cluster.run("restore", file, check=True)
    print((check.stdout + check.stderr).decode().replace(f"{cluster.dir}/", "").strip())
    print("after the header:", file.open("rb").read(80)[40:])
verdict(
    check.returncode == 0,
    (
        f"a backup of {seconds:.0f} s replaced a sound file and exited with {backup.returncode}; restore"
        f" --check then exited with {check.returncode}"
    ),
)
