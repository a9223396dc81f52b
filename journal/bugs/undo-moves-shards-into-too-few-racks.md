# Commands that sent shards to the wrong group

An independent test of changes to a cluster found these three.

| bug | how it showed | cause | fix |
|---|---|---|---|
| `undo-moves-shards-into-too-few-racks` | `drain --undo` of a group that had lost a rack meanwhile left a whole cluster degraded for good. | Only `drain` and `add-server` counted racks. | An undo or a removal is refused if it sends a shard to a group that is weaker than the cluster. |
| `removal-overfills-a-group-that-is-one-short` | `remove-server` sent a shard to a group with a server down. Once that had returned, half of all puts were refused as full. | The check of room skipped a group that takes no shards in for now. | Such a group is weighed with its servers back. |
| `shards-ignore-resized-servers` | A group whose servers were restarted with three times the memory got no more shards. | Sizes were recorded only when a server was added. | `drain --undo` and `add-server` record the size of the servers that they name. Keepers do not, because moving shards needs the commands' checks. |

**Cost.** An undo or a removal can be refused until servers are added. Servers that are merely down never cause that.

**Tests.** `Room.AnEditThatSendsShardsToAnotherGroupWeighsItWithItsServersBack` for the first two, and each bug's script.
