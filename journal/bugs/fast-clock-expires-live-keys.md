# `fast-clock-expires-live-keys`, `lost-packet-moves-cluster-time`, `late-handshake-expires-keys` and `one-wrong-machine-counts-twice`

**Found by** independent tests of the clients' record and of the core.

**How it showed.** One client's estimate of the cluster's time ran 3 to 6 s ahead, or 10 minutes off. It then raised the expiry horizon, so live locks were gone for everybody, and rivals took them.

**Cause.** There were three. A reading's uncertainty was capped at 1 s, so a question that was delayed on its way out passed for a clock that is ahead. Clocks were read once a minute over new connections, which a client that seldom polls never finished, so its drift had no bound. And a machine with both a client and a server had two votes.

**Fix.** A server's clock is now a word that can be READ, as a network card's is, and a client reads it with each roll call. A reading keeps its whole uncertainty, and narrows what was known before. Only readings of the last 3 s vote. The client's own clock only breaks a tie, and not if a server has the same boot id. A tie that remains is settled so that nothing expires early.

More frequent handshakes were the other way to fresh readings. They would have cost a fleet thousands of connections a second.

**Cost.** A busy client adds a READ of 8 bytes to two messages a second for each server. A client that shares a server's machine, and opens while only that server and one other answer, cannot tell which of two clocks is wrong. Keys can then expire late.

**Tests.** The stories `AFastClockRunsForLong` and `TheQuestionForTheTimeIsLate`, `WrongMachine.*`, and the four scripts.
