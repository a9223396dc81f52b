#!/usr/bin/env python3
"""A loaded cluster of release 0.2.0 moves to this build whole, and a rolling upgrade stops with nothing lost.

The first run builds commit 246464b into build/earlier-246464b, which takes minutes.
TESSERA_SECOND_RELEASE_BIN names the programs of one that is built already.
"""

from lib.earlier import programs_of
from lib.harness import isolate
from lib.upgrade import check_upgrade_from

isolate()
check_upgrade_from(programs_of("246464b", "TESSERA_SECOND_RELEASE_BIN"))
