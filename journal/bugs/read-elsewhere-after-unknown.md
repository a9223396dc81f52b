# `read-elsewhere-after-unknown`

**Found by** a review of the fix for `read-after-unknown-pays-twice`.

**How it showed.** A write ended as unknown, a read showed the old value, and the write was applied afterwards. That is linearizable, since an unknown write has no end.
But a caller who takes the read for the write's outcome pays twice. It had four forms.

| the reader | cause | fix |
|---|---|---|
| The same library client | Only its next write settled an abandoned record. | A get that finds such a record first makes a write that changes nothing. Snapshots, functions and the looks at an anchor are all gets, so that also settles an unknown commit. |
| A Python function that waits in line | Its reads, and its commits with another first key, went through a second connection. | The key is first read on the connection that wrote it. |
| The same gateway, after a resend was shed | The resend got `UNKNOWN` before the first connection's close had been seen, so nothing held back the key. | Every thread is asked to hold back the keys of its guarded writes in flight, and no command starts until all have. |
| Another client or gateway | The write is still on its way. | None is possible. |

**Why another client's read cannot settle it.** A writer that is cut off in the middle of a write must answer by its deadline, while its verbs may still lie in the network. A server runs whatever arrives.
A reader cannot tell that writer from a healthy one, and if the writer held its number, the home shows no trace of either. To rule the write out, every get would have to publish a new version on all the copies.
That needs room in the log, and so a keeper. But gets are promised to go on with no keeper and in a planned pause. So the two promises exclude each other, and the manual has never made this one.
From elsewhere, a repeat with the request id settles the write.

**Cost.** While its shard takes no writes, a client cannot read the key of its own unknown write. A client that has ever had one looks up two tables for each get. Scans settle nothing, and nor does the gateway for the resend of a write that is safe to repeat.

**Tests.** The stories `AnAbandonedPutIsFollowedByAGet` and `AReadFollowsAnUnknownCommit`, `HiddenClose.AReadAfterAShedResendWaitsForTheFirstSending`, and Python's
`test_a_function_in_line_settles_an_unknown_put_on_its_connection`. Each was seen to fail before its fix.
