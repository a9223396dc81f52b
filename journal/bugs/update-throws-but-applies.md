# update-throws-but-applies

**Found by.** An earlier independent test.

**How it showed.** An update passed on its function's exception, and had spent the gold all the same.

**Cause.** The exception of an earlier run was kept, although a later run wrote.

**Fix.** In C++ each run forgets the last one's exception, which is thrown only if the request ended on that refusal. In Python an exception ends the
update before any write.

**Cost.** None that was measured.

**Test.** `Updater.OnlyTheLastRunMayThrow` and `test_only_the_last_run_of_an_update_counts`. `tests/repros/update-throws-but-applies.py` fails on
`7f6d071` and passes now.
