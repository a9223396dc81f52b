# One of etcd's members refuses for all

**Found by** an independent test. It is open.

**How it showed.** While one member had another key for its tokens, 13 of 60 commands failed. It came with the fix of `etcd-login-waits-for-a-silent-member`.

**Cause,** from reading. The first demand for a login ends the race among the members.

**Test.** The script, which is expected to fail.
