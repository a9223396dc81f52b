#!/usr/bin/env python3
"""A snapshot of etcd's memory lets no key be created twice, also if its machine counts the time since as
sleep.

As etcd-memory-snapshot-splits-a-small-group, but the proxy shows the old start time with the right date. With
`--young` the clock does go back, but etcd is restored as soon as one half has gone on. That is within the 3 s
by which a clock may be off, so the date passes for right.
"""

import sys

from lib.etcd_snapshot import split_and_restore
from lib.harness import isolate

isolate()
young = "--young" in sys.argv
split_and_restore(clock_goes_back=young, least_age_s=0 if young else 5)
