# `multi_put` raised a plain `Error` after it had stored keys

**Found by** an independent test. A plain `Error` means that nothing was applied, but 3 of 4 keys had been stored beside a value that was too large.

**Cause.** The blocking and the polled client each raised the worst failure of a call's requests, whatever the others had done.

**Fix.** `error_of_call` makes it an `OutcomeUnknown` if any key was changed. `delete_prefix` had that rule already, and now shares it.

**Tests.** `test_a_plain_error_of_multi_put_means_that_nothing_was_stored`, and the script.
