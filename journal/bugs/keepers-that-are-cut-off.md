# A keeper that was cut off kept its shards

| bug | found by | how it showed | cause |
|---|---|---|---|
| `firewall-refuses-one-keeper` | an independent test of the core | A firewall refused one keeper's connections to two servers. A shard answered "lost" for as long as the rule stood, with every server up. | A refusal needed no second opinion, and did not count as being cut off. |
| `keeper-with-small-mtu-keeps-shards` | the same | One keeper's packets of over 1,400 bytes were dropped. It folded or committed nothing, and puts failed. | Probes, pulses and the trial commit were all a few bytes long. |
| `cut-off-keeper-returns-at-crash` | an independent test that replayed public reports | A keeper that could not reach two servers got half the shards back when one of those crashed. | It stayed out only while it suspected over `m` more servers than another keeper. |
| `three-servers-one-link-down` | the same | At 2+1 on three servers, a keeper that reached one server kept half the shards. | The same margin. |

**Fix.** A keeper is cut off when more than `m` servers of a group do not answer it, by silence, by refusal, or [to large packets](large-packets-dropped.md). It then marks none down that another
keeper hears. After a second it yields to any keeper that misses fewer, with no margin. A keeper that misses `m` servers or fewer yields likewise, going by the pulses, and marks none of them down for silence meanwhile. It still acts at once on a lone refusal, and the keeper
that takes over brings that server back. The trial commit is as large as a real one, in both directions.

**A wrong step.** At first any other keeper's word counted. One that had no descriptors suspected nobody, so the healthy keeper yielded to it when a server died, in one simulated run of forty. A keeper
that is short of descriptors, or has run for under a second, now gives no opinion.

An independent test of this fix found that as `rack-and-crashing-keeper`, and also `rack-with-keeper`: when a rack died with a keeper in it, the live keeper yielded to the dead one's key in etcd, and service took 7.9 s.
A key now counts only once its keeper has answered the other's report of trouble. The story is `ARackDiesWithAKeeper`.

The same test found `one-link-overloads-a-keeper`: a keeper that missed one server yielded to one whose descriptors were enough only for its own share, and shards went unattended. A pulse now says how many shards
its keeper can take. Nobody yields for servers that it misses, or waits as a newcomer, unless the others can take all. The story is `NoKeeperHasRoomForAllShards`.

**Cost.** Each keeper's trial writes 7 KB to etcd's log every 5 s. When more than `m` servers die at once, a second keeper must agree even if they refuse connections.

**Tests.** The stories `AFirewallRefusesOneKeeper`, `OneKeeperIsCutOffFromTheHome` and `AKeepersLinkDropsLargePackets`, and each bug's script in `tests/repros`.
