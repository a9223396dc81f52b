# python-nested-update-starves

**Found by.** An independent test of the fix for `python-writing-update-starves`, of which it is the rest.

**How it showed.** 0 of 3 updates of a busy key were applied if their function updated a second busy key. They were refused, and no answer was wrong.

**Cause.** The inner update waits in line on the usual connection, so the outer one gives up its place.

**Fix.** An update waits in line on the connection that its write would use: the one to which its key is tied, or else the first that the thread's
updates do not hold. So each level of nesting has a spare of its own. A signal can leave the inner request running on a spare, so the thread's next
call first waits for that connection, as it always has for the usual one.

**Cost.** One more connection for each level at which an update waits in line and its function uses the client.

**Test.** `test_an_update_in_line_keeps_its_place_while_its_function_waits_in_line` and `tests/repros/python-nested-update-starves.py`.
