# Planned stops

**Problem.** The unit and the manifests stopped a server at once, so `systemctl restart` in a loop lost data with no crash. And `ok-to-stop` said yes to a restart at `m` = 1 beside a spare server, after which one crash lost about 100 MiB of each shard.

| option | verdict |
|---|---|
| The server puts its exit off. | It would have to know of shards, and no logic goes into a server. |
| `ok-to-stop --wait` as the stop command. | Two machines that ask together both hear yes. It exits when etcd is down, and systemd then stops the server. At `m` = 1 it now asks for a drain. |
| `drain` as the stop command, and `drain --undo` after each start. | A crash would undo an operator's own drain. A second machine's drain is refused while the first's runs, which looks like a group with no spare. |
| **`before-stop` and `after-start`, with a note in etcd.** | Chosen. The note gives one server of a group its turn, and says whether its drain is to be undone. |

A turn ends by what the servers show, and by no timer: another incarnation answers at that address, or the server has been removed. One with no drain also ends when the server is gone, since `ok-to-stop` then holds the next one up. If `after-start` fails, the next `before-stop` undoes the drain.
A turn is granted by a last change of the note, just before `before-stop` says yes. Until then another may take it, once the command's lease of 15 s has lapsed. That covers a timeout and a kill alike, and no answer depends on it, since the grant and the taking replace the same note. Giving the turn back at a timeout would miss the kill, and a loop of short tries would never finish a drain.
A server that does not answer takes such a turn at once, since its holder may be waiting for that restart.
An operator's `drain` first strikes the drain from the note, so that no turn undoes it.
No failure ends the wait, and the unit gives it no limit. It ends at once for a server that refuses connections, because systemd also runs the stop command after a crash, and for one that no cluster has.

`ok-to-stop --without-drain` gives the former answer. The scripts and the simulator that test restarts with no drain use that, so they are as hard as before.

**Cost.** At `m` = 1 a restart moves the server's data twice. A server's machine needs the configuration and a way to etcd. A whole cluster is shut down with `systemctl kill`.

**Still open.** A bare signal cannot wait, and neither can a machine without the configuration. With no spare server, a restart at `m` = 1 leaves no protection until it has been rebuilt.
A server that answers nobody and listens on a wildcard is known only by its machine's name, so its stop waits if that has changed or is shared, or if the server has been removed.
