# `refused-mset-lands-over-a-later-write`

**Found by** an independent test of the gateway.

**How it showed.** A resent `MSET` got `UNKNOWN`. The game read one of its keys and set it, and the first sending then overwrote that.

The cause, the fix and its cost are those of [resent-mset-undoes-a-later-write](resent-mset-undoes-a-later-write.md).

**Tests.** `Abandoned.AnMsetThatIsWeighingItsKeysUndoesNoLaterWrite`, and the script.
