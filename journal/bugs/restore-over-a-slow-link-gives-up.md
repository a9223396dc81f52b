# A restore over a slow link gave up

**Found by** an independent test of the operator's tools.

**How it showed.** Over 100 Mbit/s, a restore of 4 MiB values to a healthy cluster stopped after a few keys. With one thread it worked.

**Cause.** Each of eight threads sent its values whatever the others had under way, so they shared the link until all their puts had failed. Each thread also gave up by itself when it had made no progress for 30 s.

**Fix.** The threads share a window of blocks (`backup/window.h`). It starts at one, grows by one with each block that is answered quickly, and halves when an answer takes over a second. The progress of any thread counts for all.

**Cost.** A restore takes a few rounds to reach its full speed.

**Tests.** The script of this name, and `tests/backup/window_test.cpp`.
