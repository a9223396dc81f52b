# A sync without etcd gets no cold start

**Found by** an independent test. It is open.

**How it showed.** After six syncs and a power cut, the archivers said that they had fallen behind.

**Cause,** from reading. A bridge that only a draft lists confirms syncs, and etcd's view lacks it.

**Test.** The script, which is expected to fail.
