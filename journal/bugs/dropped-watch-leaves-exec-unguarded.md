# `dropped-watch-leaves-exec-unguarded`

**Found by** an independent test of 0.5.0.

**How it showed.** A long `WATCH` got `UNAVAILABLE` for lack of memory, and the next `EXEC` overwrote another client's write.

**Cause.** A command that is skipped unread was refused without its words, so its `on_refused` never ran. That held for a word over 4 MiB and for too many words as well, and for `SELECT` and `MULTI` too.

**Fix.** The parser always reads the name first, and the connection calls `on_refused` with the words that it has.

**Tests.** `Commands.AWatchThatIsSkippedUnreadStopsTheNextExec`, and the script.
