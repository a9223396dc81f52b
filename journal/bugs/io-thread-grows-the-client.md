# io-thread-grows-the-client

**Found by.** An earlier independent test.

**How it showed.** A client with an I/O thread grew to 205 MiB, against a documented 32.

**Cause.** A thread kept up to 4 MiB of freed blocks of each size before it passed any on, and here one thread frees what the other allocates.

**Fix.** A thread passes blocks on in lots of 128 KiB. The script's client now has 17 MiB.

**Cost.** The pool's lock is taken more often.

**Test.** `tests/repros/io-thread-grows-the-client.py` fails on `7f6d071` and passes now.
