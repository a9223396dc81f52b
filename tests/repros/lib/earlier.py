"""Programs of an earlier commit, for the scripts about upgrades. Release 0.4.0 is commit 209b6c9d."""

import os
import re
import subprocess
from pathlib import Path

from lib.harness import CHECKOUT, leave


def programs_of(commit, variable):
    """The folder that this environment variable names, or else one that is built from the git history.
    That takes minutes the first time.
    """
    tree = CHECKOUT / "build" / f"earlier-{commit}"
    folder = Path(os.environ.get(variable, tree / "build/release/bin")).resolve()
    if not (folder / "tessera").exists():
        tree.mkdir(parents=True, exist_ok=True)
        subprocess.run(
            (
                f"git -C ../.. archive {commit} | tar -x && cmake --preset release -DTESSERA_TESTS=OFF &&"
                " cmake --build build/release -j ${JOBS:-4}"
            ),
            shell=True,
            cwd=tree,
            check=True,
            stdout=subprocess.DEVNULL,
        )
    return folder


if __name__ == "__main__":  # Builds them all beforehand, so that no build starves a script.
    for script in Path(__file__).parent.parent.glob("*/*-*.py"):
        for arguments in re.findall(r'programs_of\("(\w+)", "(\w+)"\)', script.read_text()):
            print(programs_of(*arguments))
    leave(0)
