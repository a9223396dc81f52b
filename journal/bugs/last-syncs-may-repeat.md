# `last-syncs-may-repeat`

**Found by** a review of the fault tests' history.

**How it showed.** Since `a97526ad`, the syncs at the end of a simulated run could fail for a loss and be repeated.

**Cause.** Their client opens after all faults have ended, so no loss can come after its mark. The failures were those of `client-opens-with-old-views`, which the repeat hid.

**Fix.** That bug is mended, and each of those syncs must again succeed at its first try.

**Tests.** `Archives::heal`, in every simulated run that has an archive.
