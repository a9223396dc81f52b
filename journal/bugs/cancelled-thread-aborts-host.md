# cancelled-thread-aborts-host

**Found by.** A review, which listed it as untried.

**How it showed.** A program that called `pthread_cancel` on a thread inside a put ended with SIGABRT. The script passes on `7f6d071`, so later work caused it.

**Cause.** The C library unwinds a cancelled thread from its next wait, and the library waits in `noexcept` functions.

**Fix.** Opening, closing, submitting and polling turn cancellation off while they run, and put its state back.

**What failed.** At first no call acted on a cancellation, which caused `cancelled-worker-never-ends`.

**Cost.** Each submit and poll changes a word of the thread twice, with no system call. A cancellation waits for the call to return.

**Test.** `Guest.ACancellationWaitsForAnUpdateAndAClose` and `tests/repros/cancelled-thread-aborts-host.py`.
