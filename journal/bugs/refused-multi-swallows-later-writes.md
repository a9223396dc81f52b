# `refused-multi-swallows-later-writes`

**Found by** an independent test of 0.5.0.

**How it showed.** A `MULTI` got `UNAVAILABLE` behind a stalled write. Its repeat got "MULTI calls can not be nested", and a later `SET` got `QUEUED` and never ran.

**Cause.** A refused `MULTI` opened a spoiled transaction, so that the commands pipelined behind it would not run one by one, and nothing told that from a real one.

**Fix.** It is marked as refused. A `MULTI` or a `WATCH` replaces it, and other commands get an `ERR` that says what to send. They cannot simply run: the gateway cannot tell a new write from a late packet of the transaction, and running that would take the gold without the sword. Never refusing a `MULTI` fails too, because a connection that sheds its backlog has no room for other replies.

**Tests.** `Commands.ARefusedMultiQueuesNothingAndCanBeSentAgain`, and the script. That first demanded that the later `SET` run. It now demands that it either run, or get an error, store nothing, and run after `DISCARD`.
