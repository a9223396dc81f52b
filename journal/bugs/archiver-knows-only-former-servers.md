# `archiver-knows-only-former-servers`

**Found by** an independent test.

**How it showed.** After every server had been replaced, a running archiver never started the cluster cold.

**Cause.** It went by its configuration file as that was at its start.

**Fix.** It reads the file again for each look and each scrub.

**Test.** The script.
