# history-tests-share-a-file

**Found by.** CI, in its asan stage.

**How it showed.** `HistoryFile.KeepsEveryOperation` read 86 of the 500 operations that it had written.

**Cause.** The tests of that suite named their file after their process id. Each test runs in a PID namespace of its own, so all had the same id, and two
that ran at once wrote one file.

**Fix.** Each test has a folder from `mkdtemp`. No other test, and no program, names a file after its process id.

**Cost.** None.

**Test.** The suite itself, with its tests run side by side: 19 of 60 runs failed before, and none of 60 after.
