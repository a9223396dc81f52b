#!/usr/bin/env python3
"""An etcd that is put back to a snapshot of its memory during a partition lets no key be created twice.

As etcd-old-copy-splits-a-small-group, but the restored etcd must look like the process that it was. So it is
reached through a proxy, which then shows the old start time, and a date that has missed the time since the
snapshot. In the control etcd keeps its disk, and the proxy changes nothing.
"""

from lib.etcd_snapshot import split_and_restore
from lib.harness import isolate

isolate()
split_and_restore(clock_goes_back=True)
