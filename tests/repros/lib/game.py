"""Builds and runs game.cpp."""

import json
import os
import shutil
import subprocess
from pathlib import Path

from lib.byhand import ByHand
from lib.harness import verdict

Totals = dict[str, float]


def compile_game(programs: Path, out: Path) -> Path:
    """Against the headers of that release. LD_LIBRARY_PATH then chooses the library."""
    compiler = os.environ.get("CXX") or shutil.which("clang++-19") or "c++"
    flags = ["-std=c++20", "-O1", f"-I{programs.parents[2]}/include", f"-L{programs.parent}/lib", "-ltessera"]
    subprocess.run([compiler, str(Path(__file__).with_name("game.cpp")), *flags, "-o", str(out)], check=True)
    return out


def start_game(cluster: ByHand, release: Path, *words: object) -> "subprocess.Popen[bytes]":
    env = dict(cluster.env, LD_LIBRARY_PATH=str(release.parent / "lib"))
    game: subprocess.Popen[bytes] = cluster.spawn(
        *words, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    return game


def finish_game(game: "subprocess.Popen[bytes]") -> Totals:
    output = game.communicate()[0]
    if game.returncode:
        verdict(False, f"a game exited with {game.returncode}")
    totals: Totals = json.loads(output.splitlines()[-1])
    return totals
