#!/usr/bin/env python3
# Marks: test
"""A game's compiler and flags stay out of the client library that it takes as a subproject.

This only configures the game. `cmake-subproject` builds and runs it, which takes minutes. The control uses
clang with its defaults.
"""

import json
import subprocess
import tempfile
from pathlib import Path

from lib.harness import CHECKOUT, CONTROL, verdict

GAME = f"""
cmake_minimum_required(VERSION 3.25)
project(Game CXX)
add_subdirectory({CHECKOUT} tessera)
add_executable(game {CHECKOUT}/examples/hello.cpp)
target_link_libraries(game PRIVATE Tessera::tessera)
"""
compiler, flags = ("clang++-19", "") if CONTROL else ("g++-12", "-fno-exceptions")

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "CMakeLists.txt").write_text(GAME)
    choices = [f"-DCMAKE_CXX_COMPILER={compiler}", f"-DCMAKE_CXX_FLAGS={flags}"]
    if subprocess.run(["cmake", "-B", "out", *choices], cwd=folder).returncode:
        verdict(False, "the game cannot be configured")
    units = [unit for path in Path(folder).rglob("compile_commands.json") for unit in json.load(path.open())]
commands = [unit["command"] for unit in units if unit["file"].startswith(f"{CHECKOUT}/src/")]
wrong = [
    each for each in commands if "clang++" not in each or "-fno-exceptions" in each or "/keeper/" in each
]
verdict(bool(commands) and not wrong, f"{len(wrong)} of {len(commands)} files would be compiled wrongly")
