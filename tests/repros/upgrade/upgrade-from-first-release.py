#!/usr/bin/env python3
"""A loaded cluster of release 0.1.0 moves to this build whole, and a rolling upgrade stops with nothing lost.

The first run builds commit 7f6d071 into build/earlier-7f6d071, which takes minutes.
TESSERA_FIRST_RELEASE_BIN names the programs of one that is built already.
"""

from lib.earlier import programs_of
from lib.harness import isolate
from lib.upgrade import check_upgrade_from

isolate()
check_upgrade_from(programs_of("7f6d071", "TESSERA_FIRST_RELEASE_BIN"))
