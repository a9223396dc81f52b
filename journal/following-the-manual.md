# Following the manual

An independent test ran 0.5.0 with nothing but the manual and the programs' messages, as plain processes on one machine. Each cluster had three members of etcd, two keepers, two archivers and six to eight servers.
It held 30,000 strings and six collections, half of each archived, and all were read back after each fault. In all but the last case and the loss of etcd, clients made synced purchases throughout and checked each sum. Each case ran once, and none lost a synced write or gave a wrong answer.

| case | result |
|---|---|
| First steps, and a deployment with TLS and users, used from C++, Python and `redis-cli` | It worked, but for the faults below. |
| A power cut at 6+1 | The archived keys served after 8 s, and the backup brought back the rest. |
| The loss of two servers with only blocks, of the home and the standby, of five of eight, and of everything with etcd | The recovery page ended the loss each time. With no backup, two large collections that were not archived stayed lost, and the next backup named them. |
| An upgrade from 0.4.0 under load, then collections and a power cut | Until the power cut, the only failed request was one on the connection of the gateway that restarted. |
| An upgrade that forgets the archivers, then a power cut | See below. |

## What misled

- `tessera upgrade` said that no old program was connected while both archivers were of 0.4.0. They confirmed syncs, but after a power cut they did not start cold, and their logs gave no reason. Restarted with 0.5.0, they loaded every key. The command sees only keepers and connections to memory servers, and the manual now says so. Making it ask the archivers is still open.
- After the upgrade, a program of 0.4.0 asks whether a cluster has been created. The changelog now warns of that.
- A gateway that starts before the servers exits. Its unit starts it again, but a script does not.
- After a loss of some keys, 1,500 deleted keys that were not archived answered "absent", and came back with the backup. That is by design, but the recovery page also said that the other keys stay as they are.
- `tessera drain` named only `remove-server` as the next step, also in a rolling restart.
- The manual did not say that `listen` in C++ takes the channel too, nor how Python reads the loss mark. Its trade would have thrown an exception for an absent purse.

Two things stay. During a cold start, status says that `tessera restore` ends the loss, although the operator need only wait. And the manual's C++ fragments drop answers, of which the compiler warns.
