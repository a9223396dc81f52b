# `replaced-put-misstates-its-record`

**Found by** an independent check of the clients' record, which saw it once.

**How it showed.** A failover applied a put, others read it, and a rival replaced it before its client looked again. Of 51 such puts, 7 answered with an expiry that was not the stored one, and 3 with the all-zero
version although the slot still told their own.

**Cause.** A put that saw a concurrent one ended as overwritten at once, even if its own record might have been applied. That step worked the expiry out again, from an estimate of the cluster's time that had moved since the record was made.
The checker ignored the expiry of every answer that had no version.

**Fix.** A put that is in doubt settles that first, and counts as overwritten only if later writes hide its fate. A put that has logged keeps the results that it was planned with. It costs a put in doubt one more READ.

**What cannot be known.** Where the fate is hidden the version is still all zeros, as `tessera.h` says of a value that a concurrent write has replaced already. The put cannot name its number: if the replay did not find its record, the next
claim grants the same number to a rival, and once that is replaced too the slot looks the same in both cases. Ending as unknown would be true as well, but would tell the caller less, and would fail puts in a rolling restart.

**Tests.** The stories `APutIsReadAndReplaced`, in which the checker catches the mutant `ow_new_expiry`, and `AnOwnersPutIsReadAndReplaced`; `Planted.AReplacedPutAnswersWithAnotherExpiry`; and the script.
