# A large cluster could not accept its loss

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut, `accept-loss --yes` was refused as too large for a view, in a cluster that `create` had accepted.

**Cause.** The check of the spec counted the losses of all shards against the room in a view, although a view holds only its own.

**Fix.** The check leaves them out.

**Tests.** The script of this name, and `Spec.TakesTheLossOfEveryShard`.
