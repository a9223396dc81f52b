# `del-of-large-values-never-ends`

**Found by** an independent test of the gateway.

**How it showed.** On a gigabit network, a `DEL` of 100 values of 1 MiB got `UNAVAILABLE` at every try. Key by key it had taken a millisecond.

**Cause.** The fix of `mset-is-seen-in-part` made it a transaction, whose intents fetch each old value and write it again.

**Fix.** A write of several keys first gets them, in growing rounds, and goes key by key as soon as the old and new values pass 8 MiB. Going key by key after a timeout would have given up atomicity in any fault.

**Cost.** One to four more reads in a row for each such command.

**Tests.** The script, and `OnSeveralKeys.AWriteOfManyLargeValuesGoesKeyByKey`.
