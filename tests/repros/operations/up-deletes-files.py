#!/usr/bin/env python3
# Marks: test
"""`tessera up` deletes and overwrites no file that it did not make, also in a folder that has some other
program's local.json.

On 7f6d071, src/local/cluster_dir.cpp:65 takes any local.json for its own mark, and line 110 then
deletes.
"""

import subprocess
import tempfile
from pathlib import Path

from lib.harness import CONTROL, isolate, program, verdict

isolate()
folder = Path(tempfile.mkdtemp())
files = {
    "secret": "another program's key",
    "logs/game.log": "yesterday's log",
    "etcd/member/snap/db": "another etcd's data",
    "nodes/quest.txt": "a level",
    "cluster.toml": "# another cluster's file",
}
if not CONTROL:
    files["local.json"] = '{"port": 8080}'  # A usual name for a developer's own settings.
for name, text in files.items():
    (folder / name).parent.mkdir(parents=True, exist_ok=True)
    (folder / name).write_text(text)

up = subprocess.run([program(), "up", "--dir", folder, "--memory", "256MiB"], capture_output=True)
if up.returncode == 0:
    subprocess.run([program(), "down", "--dir", folder], capture_output=True)
gone = [
    name
    for name, text in files.items()
    if not (folder / name).is_file() or (folder / name).read_bytes() != text.encode()
]
verdict(
    not gone,
    (
        f"up exited with {up.returncode}, and destroyed {len(gone)} of {len(files)} files:"
        f" {', '.join(gone) or 'none'}"
    ),
)
