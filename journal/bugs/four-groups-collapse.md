# `four-groups-collapse`

**Found by** a load on 40 servers.

**How it showed.** Throughput fell by up to 60%, and accepted requests failed.

**Cause.** Nothing refused the requests of one overloaded server among many, so its queue grew until they reached their deadlines.

**Fix.** A client spaces its messages to such a server, decodes its blocks from parity, and refuses what is beyond its share of the queue. See [One slow server](../one-slow-server.md). The load on 40 servers has not been repeated on this code.

**Cost.** Gets can be refused as busy too.

**Test.** The stories `OneServerIsOfferedFarMoreThanItCanTakeWhileNoIndexGrows` and `OneServerCannotSendAllItsBlocks`, and the mutant `queues_grow_freely`.
