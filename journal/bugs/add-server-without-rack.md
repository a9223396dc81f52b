# `add-server-without-rack`, `space-after-comma-splits-a-rack` and `rack-name-breaks-metrics`

**Found by** an earlier independent test (the first), and by a test that replayed public reports of other systems (the other two). A server that was added without `--rack`,
or with `--rack "a, b"`, counted as a rack of its own. Status said that a rack could be lost, and losing one took 530 and 217 of 2,000 keys. A name that was not UTF-8
made the metrics page invalid.

**Cause.** `add-server` stored whatever it was given as the rack, including nothing.

**Fix.** Once any server has a rack, a new one needs one, from `--rack` or else from its entry in the configuration file. `rack_named` drops the spaces at a name's
ends and refuses what is not UTF-8, for `create` too.

**Cost.** In a cluster where only some servers have racks, a server that fails alone now needs a name of its own.

**Tests.** The story `AServerIsAddedWithoutItsRack`, `Racks.AnAddedServerGetsTheRackThatWasMeant`, and the first two scripts.
