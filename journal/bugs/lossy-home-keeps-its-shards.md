# `lossy-home-keeps-its-shards`

**Found by** an independent test of the core.

**How it showed.** A home's link lost 30% of its packets each way, and puts reached their deadline of 10 s.

**Cause.** Any answer to a probe ends a server's silence. So the server stayed up for the keepers, while clients' connections backed off for seconds. The watch for slow links gave no finding in three runs, since it needs several transfers in a row to end.

**Fix.** The prober asks the kernel whether it had to send each probe again, and after one such probe it sends them back to back (`keeper/membership/packet_loss.h`). A server for which over a fifth are resent becomes a suspect, as a silent one does, until its probes have been sound for about 10 s.
That needs most other servers to lose nothing, and a second keeper to agree.

Such a server is better than none. It is no suspect while its group has `m` others, or for a minute after a shard has been found to lack data without it.

| loss each way | dropped after | longest wait of a put |
|---|---|---|
| 5% and 12% | never | 0.3 and 1.3 s |
| 20% | 5.7 s | 1.1 s |
| 30%, before the fix, in three runs | 10 s or more | 10 s |
| 30%, in four runs | 2.9 to 4.0 s | 1.5 to 4.1 s |
| 45% and 60% | 2.0 and 1.0 s, as silent | 2.3 and 1.2 s |

**Not built.** Counting late probes would need no word from the kernel, but a busy server's are late too, and its heir would be as busy.

**Cost.** One `getsockopt` for each probe, and about four more probes after a lost packet. Requests pay nothing.

**What remains.** A group that lists `m` dead servers keeps a lossy one. A relay between keeper and server hides the loss behind it, and no keeper sees a loss that only clients have. If one keeper finds the loss 1.4 s before the other, it leaves its shards to that one meanwhile.

**Tests.** The script, and the story `TheHomesLinkLosesManyPackets`, which fails with the mutant `any_answer_will_do`. Four more stories are about servers that must stay or come back.
