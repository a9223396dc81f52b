# `whole-with-two-servers` and `status-json-exit-code`

**Found by** an independent test of the commands, and by a review. With two of three servers left at 2+1, status said "whole, can lose 1", and the next crash stopped the shards. And `status --json`
exited with 0 when its output could not be written.

**Cause.** `can_lose` counted only what would stay readable, but a shard serves only with a home and a standby. Nothing checked standard output at exit.

**Fix.** `can_lose` is also bounded by the voters that a quorum can spare, by how the next segment would be placed, and by the room for new copies. Every command flushes its output, and exits with 3 if that fails. Neither costs anything.

**Tests.** The first script, and `Status.FailsIfItsOutputCannotBeWritten`.
