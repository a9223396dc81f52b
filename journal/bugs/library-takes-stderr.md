# library-takes-stderr

**Found by.** A public report of another system's bug, replayed here.

**How it showed.** With descriptors 0 to 2 closed, a game's log lines entered a store connection, and SIGPIPE killed it.

**Cause.** A new socket takes the lowest free descriptor.

**Fix.** A descriptor of the library is moved above 2 as soon as it is made.

**Cost.** None that was measured.

**Test.** `tests/repros/library-takes-stderr.py` fails on `7f6d071` and passes now.
