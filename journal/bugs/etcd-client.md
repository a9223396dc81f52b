# Faults of the etcd client

Independent tests and replays of public reports found these. [The etcd client](../etcd-client.md) has the design.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| `commands-never-reach-third-etcd` | Commands failed with two of five members hung. | They tried the members in turn for 1 s each, and gave up after 1.5 s. | A request that is 250 ms late goes to the next member too. | `Etcd.MovesOnFromAFrozenOrDeadMemberAndFailsWithoutAQuorum` |
| `etcd-on-a-slow-disk` | No failover came while each sync took 500 ms. | A commit took longer than the client waited. | A call may take 4 s, and the first answer counts. | `Etcd.ACommitThatIsSentTwiceSucceeds` |
| `etcd-member-is-a-stranger` | A member that was reinstalled as a cluster of one stopped failovers. | Any member's answer was believed. | Only the etcd to which most addresses belong is used. | `Etcd.RefusesAddressesOfSeparateEtcds` |
| `etcd-on-ipv6` | An IPv6 address with a letter in it did not work. | cpp-httplib 0.11 misread the URL. | The client is libcurl. | its script |
| `parallel-add-server` | Of machines that ran `add-server` together, some failed. | Losing to another edit counted as a failed try. | It does not, and the tries back off at random. | its script |

**Cost.** A slow etcd gets each request several times.

Each bug also has its script in `tests/repros`.
