# accept-loss-outruns-the-keepers

**Found by.** An independent test of the operator's tools.

**How it showed.** Straight after `recover-etcd`, with one survivor of six servers, `accept-loss --yes` listed "loses none of its keys", and then
waited for ever.

**Cause.** The keeper marked the view as unproven only after the list was made. The accepted loss did not cover the index, so the shard could never
serve.

**Fix.** The command stops waiting for such a shard, lists it with the choices, and exits with 1. Keys that were not on its first list are kept until
it is run again.

**Cost.** None.

**Test.** The script, and `switched-off-meets-a-survivor`. There the keeper has no quorum for the mark until the loss is accepted, so it takes no race.
