#!/usr/bin/env python3
# Marks: open
"""After a loss of blocks, "a deleted key stays deleted" (docs/recovery.md, "What comes back").

After the backup 2,000 items are sold, each by a delete with a request id. Two servers that hold only blocks
crash, and the operator follows the manual. No index is lost, and nothing is full. In the control the deletes
have no ids.
"""

import os

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

isolate_with_package()
ITEMS = [f"sword:{n}" for n in range(2000)]
with Archived(shards=2) as cluster:
    backup = cluster.dir / "monday.backup"
    with cluster.client() as client:
        client.multi_put({key: os.urandom(1000) for key in ITEMS + [f"profile:{n}" for n in range(2000)]})
        cluster.must("backup", backup)
        for item in ITEMS:
            client.delete(item, request_id=None if CONTROL else f"sale of {item}")
    cluster.lose_blocks()
    cluster.must("restore", backup, "--keep-existing", "--without-archive")
    with cluster.client() as client:
        back = sum(value is not None for value in client.multi_get(ITEMS))
verdict(not back, f"{back} of 2,000 sold items are back")
