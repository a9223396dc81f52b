# `lossy-home-keeps-its-shards`

**It is open,** and no fix has been tried. An independent test of the core found it.

**How it shows.** A home's link loses 30% of its packets each way. In five of eight runs of 40 s, some puts reached their deadline of 10 s.

**Cause,** by reading. The prober dials anew while a probe is late, and any answer ends the silence. So the server stays up for the keepers, while clients' connections back off for seconds.

**Test.** The script, which is expected to fail.
