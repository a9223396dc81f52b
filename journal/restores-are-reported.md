# A restored server ends itself

## The problem

Three bugs stayed open after the [stamps](stamps-are-leases.md): [`snapshot-restored-at-once`](bugs/snapshot-restored-at-once.md), [`slow-clock-believes-a-snapshot`](bugs/slow-clock-believes-a-snapshot.md) and [`keeper-goes-back-with-its-shard`](bugs/keeper-goes-back-with-its-shard.md). In each, a group that was restored holds the same bytes as one that was paused. So only a sign from outside can close them.

## Options

Only the last was built. The verdicts on the others are argued.

| sign | verdict |
|---|---|
| A jump of the clock | A restore need not cause one. |
| Broken connections | Every restart of the keepers causes them too. |
| A count in etcd | It would have to precede every acknowledgement. |
| The kernel's reseed, or the event of a generation id | Either can come after the server's first answer. |
| A client waits until it has seen a stamp rise (`3aacc96a`) | Opens took 45 to 65 ms in place of 3 to 20, and it closes one bug of the three. |
| **The generation counter of the VMClock device** | Chosen. The hypervisor changes it before a restored machine runs, and not for a live migration. It lies in a page that a process can map, so a look is one load. |

## The rule

A server compares that word after a turn's verbs and before it sends their replies. Once it has changed the server sends nothing, and its next sweep ends the process with code 3. A restore is then a crash, whatever keepers, etcd and clocks do.
The prototype exited inside the send. Closing the connection there keeps `memserver` pure, so the simulator runs the same check and has the mutant `restored_server_answers`.

| three servers, keepers dead, a file as the page | a get after 40 had replaced 100 |
|---|---|
| restored at once, page not watched | 100 |
| restored at once, page watched | unavailable, and all three end |
| only paused, page watched | 40 |
| restored under a slow client clock, page watched | unavailable |

## Details

- **The layout** was checked against `linux/vmclock-abi.h` and the patch that added the counter: the flags are at byte 24, bit 8 announces the counter, and that is at byte 104. The driver maps one whole page, and only for reading. No real device was at hand, so tests use a file, and the unit and the udev rule have never met one.
- **A missing device is no error** unless `--vmclock` names it, since most machines have none. Status names the virtual machines among those.
- **The welcome has no spare field,** and its size cannot change without refusing older programs. The last byte of the release's text was always zero, and now says whether restores are reported. Older programs stop reading at the first zero, and older servers say "unknown".
- **The unit** has `DevicePolicy=closed` in place of `PrivateDevices`. Binding the device into a private `/dev` has failed in some releases of systemd.

## The price

A machine that is suspended to a snapshot and resumed once has lost nothing, but gets the same report. Its server ends, and if all do, the data is gone as in a power cut. `--no-vmclock` turns the watch off for such a machine.

Where nothing reports restores, the three bugs remain, and the promises assume that no server is restored there. The stamps stay as a second defence, and get no further rule.

## Later: the server keeps its memory

That price was [a loss of everything](bugs/resume-ends-every-server.md) for a mere resume. The server now stays, and closes every connection, until it is restarted or gets `SIGURG`. It is then a server that was paused, and the stamps apply.
A verb for that word would put logic into the server, and a keeper cannot give it, since keepers may have been restored too. `SIGUSR1` would kill a server of 0.5.0, and the process that closes a dead server's sockets.
The new price is that a restored server no longer comes back empty by itself. `TesseraServerDown` calls its operator.
