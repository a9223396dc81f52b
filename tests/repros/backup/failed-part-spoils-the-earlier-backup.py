#!/usr/bin/env python3
# Marks: test
"""A partial backup never replaces an earlier one (docs/backup.md).

Two machines each replace their file of the nightly backup. The second's disk fails its fsync, so that part
fails, and the first replaces its file all the same. In the control the disk works.
"""

import subprocess
import sys

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

BAD_DISK = "#include <errno.h>\nint fsync(int fd) { errno = EIO; return -1; }"


def back_up(**second_machine):
    first = cluster.start("backup", files[0], overwrite=True, part="1/2", listen="127.0.0.1:7300")
    second = cluster.command("backup", files[1], overwrite=True, part="2/2", join="127.0.0.1:7300")
    return [
        subprocess.run(second, env=cluster.env | second_machine, capture_output=True).returncode,
        first.wait(),
    ][::-1]


isolate()
with ByHand(shards=2) as cluster:
    files, bad_disk = [cluster.dir / f"nightly-{n}.backup" for n in (1, 2)], cluster.dir / "bad_disk.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", bad_disk], input=BAD_DISK, text=True, check=True
    )
    cluster.run("put", "gold:ann", "100")
    if back_up() == [2, 2]:
        verdict(True, "--overwrite is refused for parts")
    if cluster.run("restore", "--check", *files).returncode:
        sys.exit("the first backup is not sound")
    codes = back_up(**({} if CONTROL else {"LD_PRELOAD": str(bad_disk)}))
    check = cluster.run("restore", "--check", *files)
verdict(
    check.returncode == 0,
    f"the parts exited with {codes}, and the check says {(check.stdout + check.stderr).decode()}",
)
