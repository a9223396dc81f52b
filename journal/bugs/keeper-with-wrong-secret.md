# `keeper-with-wrong-secret`

**Found by** an independent test that replayed public reports.

**How it showed.** A keeper's copy of the secret had a byte order mark. It said nothing of that, passed `/health` and counted for `ok-to-stop`, and failed nothing over. `create`, `wait` and
`add-server` exited with 3, which invites a retry.

**Cause.** The prober took a refused secret for silence, and etcd took anyone's heartbeat. The commands gave one exit code to every failure to reach a server.

**Fix.** Values in etcd are signed with the secret. Such a keeper cannot read the spec, logs why, fails `/health`, and is not listed. A refused secret, from a server or
from etcd, ends a command with exit code 2.

**Cost.** A cluster with a new secret needs a new `etcd_prefix`.

**Tests.** `EtcdAccessTest.ValuesFromAnotherSecretOrAnotherKeyAreNeverReturned`, and `tests/repros/keeper-with-wrong-secret.py`.
