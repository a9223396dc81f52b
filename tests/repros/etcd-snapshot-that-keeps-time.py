#!/usr/bin/env python3
"""A snapshot of etcd's memory lets no key be created twice, also if its machine counts the time since as
sleep.

As etcd-memory-snapshot-splits-a-small-group, but the proxy shows the old start time with the right date.
"""

from lib.etcd_snapshot import split_and_restore
from lib.harness import isolate

isolate()
split_and_restore(clock_goes_back=False)
