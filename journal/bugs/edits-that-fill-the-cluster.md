# `add-server-fills-the-cluster` and `remove-dead-server-fills-the-cluster`

**Found by** an independent test of the operator's tools, in work that had not been released. In each, every put was refused as full in a cluster that had had room.

| how it showed | cause | fix |
|---|---|---|
| A group in four racks, 60% full at 4+1, got one server in a fifth. | Every segment then needs a block on that one server. Edits were checked only for groups that lost a server or gained a shard. | Every group is checked, and an edit is refused if it leaves a shard less room and too little. |
| A dead server was removed at 86% full. | A group with none missing keeps room for a further loss, and `remove-server` checked no room. | It and `drain --undo` make the same check as the others. |

**Tests.** `RoomCheck.ALoneServerInARackThatEverySegmentWouldNeedIsRefused`,
`RoomCheck.ADeadServerStaysListedIfTheRestCouldNotKeepRoomForALoss`, and both scripts.
