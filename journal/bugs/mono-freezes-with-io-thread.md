# `mono-freezes-with-io-thread`

**Found by** an independent test, which called the library from C#.

**How it showed.** A Mono process with `io_thread` and a managed update function froze for good, under both of Mono's collectors.

**Cause.** A collector stops each thread that has run managed code with a signal, and waits for it. Since [io-thread-takes-signals](io-thread-takes-signals.md), the library's threads blocked all but their own faults.

**Fix.** They leave open those of `SIGPWR`, `SIGXCPU`, `SIGUSR1`, `SIGUSR2`, `SIGURG` and the real-time signals that have a handler and that their starter does not block (`net::runtime_signals`). The I/O thread is the only one that runs the host's code. It also opens those that the submitter of its first function has, because a game may start its runtime after the client.

A prototype always opened the first two and the real-time signals. It cured Mono, but a host that blocks `SIGRTMIN` to read it from a `signalfd` would have died of it, which is the earlier bug again. Opening them only during a function would not do, since a collector also stops threads that have left managed code.

**What remains.** A runtime that starts only after a client has run another function on its I/O thread needs a new client.

**Tests.** `Guest.ARuntimeThatStartsAfterTheClientCanStopTheThreadThatRunsItsFunction`, and `GuestThread`. The C# program was run by hand on Mono 6.8. It hung before the fix with both collectors, and ends with both after it. No other runtime was run.
