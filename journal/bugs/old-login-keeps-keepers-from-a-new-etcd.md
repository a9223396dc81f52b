# `old-login-keeps-keepers-from-a-new-etcd`

**Found by** an independent test of the operator's tools.

**How it showed.** After an etcd with a login had lost its data, the keepers said that it gave no answer, and `recover-etcd` refused.

**Cause.** A token names a revision, and etcd waits until it has reached that before it judges the token. A keeper logged in again only once its token had been refused.

**Fix.** A call that gets no answer in its time drops its token.

**Tests.** The script, and `EtcdAccessTest.LogsInAgainToAnEtcdThatHasLostItsData`.
