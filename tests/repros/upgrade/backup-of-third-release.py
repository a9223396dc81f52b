#!/usr/bin/env python3
"""A backup, a configuration file and a compiled program of release 0.3.1 work with a cluster of format 4."""

from lib.earlier import programs_of
from lib.harness import isolate
from lib.upgrade import check_upgrade_from

isolate()
check_upgrade_from(programs_of("2aa71e1", "TESSERA_THIRD_RELEASE_BIN"), has_format_3=True)
