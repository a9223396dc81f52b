# What a server holds for slow readers

**Problem.** A connection whose socket was full kept up to 256 KiB of replies in its session, as much inside the encryption, and as much of the verbs behind them. The kernel kept up to 4 MiB more, which a cgroup counts too. With 600 clients that each got 2 MB, servers took 140 to 244 MiB beside their regions, of the 65 that they ask for. They all meet the same load, so a cgroup would kill several at once.

| option | verdict |
|---|---|
| Ask for half a MiB more for each connection. | That is 900 MiB for 1,800 clients, and leaves the kernel's part out. |
| Divide a budget by the number of connections. | With 1,800 clients every turn would have 7 KiB, although nothing is backed up. |
| A fixed low `TCP_NOTSENT_LOWAT`. | Each large send would be cut short and copied, and the kernel still takes a packet of 64 KiB beyond it. |
| Serve nobody while the budget is spent. | A few dozen paused clients would stop the server. |
| **One sum of all that is held, which shortens turns.** | Chosen (`memd/backlog.h`). |

The budget is 12 MiB. A turn moves a 32nd of what is left, between 4 and 256 KiB, and a socket with over an eighth of it unsent gets no turn. The kernel is asked once for each 4 KiB sent. The low mark is set only to get an event when a socket has drained, so that its charge ends.

| on encrypted links of 1 Gbit/s | before | after |
|---|---|---|
| 600 clients get 2 MB each | 140 to 244 MiB, and the sockets | 22 to 30 MiB, and the sockets |
| 1,800 clients get 600 KB each | not run | 26 to 33 MiB, and 12 in the sockets |

**Cost.** While nothing is backed up, a turn makes one more system call. `server_load` gave these figures in Gbit/s for one thread, with old and new in turn on a crowded machine.

| load | before | after |
|---|---|---|
| `plain ticks`, 11 runs | 22.0 (18.1 to 25.5) | 21.3 (17.0 to 27.5) |
| `encrypted ticks`, 3 runs | 15.2 (13.4 to 17.7) | 14.9 (13.0 to 16.8) |
| `plain bulk`, 3 runs | 23.8 (22.5 to 25.4) | 25.4 (25.2 to 25.7) |

**Not counted** are the bytes on their way, which TCP's windows bound, and what the kernel has received but the server has not read.

The server still runs no logic for requests, and the wire is unchanged. A turn could always end between any two words, which the simulator does with turns of a few bytes. A connection that waits is cut as one with unsent replies always was: the cut holds at once, and its notice follows the replies.
