# A backup at one instant

## The problem

A backup was a scan. One that was taken during trades by escrow restored with 200 items doubled and 205 destroyed. Those are plain writes, so [the archive's cut](a-cut-with-no-waiting.md) cannot order them.

## Options

| for the instant | why not, or why |
|---|---|
| Cut at a pass's number | A batch can hold a write from after its number, so it is no instant. |
| A flag in the epoch word, at which clients hold their results back | It would spare gets and etcd. But it is a new rule in every path of the client. |
| Freeze an index, and free no segment until the end | It needs memory for all that is written meanwhile. |
| **Fence and seal all shards together** | It is the planned change that exists already, and clients need nothing new. Gets pause too. |

| for the changes meanwhile | why not, or why |
|---|---|
| The backup reads the logs as a client | It would need no connection from the keepers. But folding must wait for it, through failovers, and it would be a second copy of the pass. |
| It compares the index with an earlier reading | The last comparison must fit in the pause, and an index can have gigabytes. |
| **The keepers stream to it** | It is the archivers' stream. The price is that they must reach the backup's machine, which `--scan` avoids. |

A backup has never needed etcd, so it calls the keepers by a word on each home, and not through the spec. One that dies then leaves nothing behind. A new keeper begins its shard's stream again.

The backup keeps only each key's last change, up to 64 MiB for a shard. Otherwise a file would have had all the match state that was written while it ran.

A restore from a pipe first copies it to a temporary file. Writing keys as they come would need no disk, but a pipe that broke would leave half a restore, and the changes come after the base.
