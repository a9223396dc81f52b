# failed-allocation-aborts-host

**Found by.** An independent test of the client.

**How it showed.** A `multi_get` under a limit on address space ended the program by SIGABRT.

**Cause.** `std::bad_alloc` met `std::terminate` in a coroutine, or left `tessera_poll`.

**Fix.** The library discards its store, ends the requests in flight as unknown or unavailable, and connects again. `library-failures.md` has the
designs that were weighed, and the one that failed.

**Cost.** Each request has a ticket outside the store.

**Test.** `NoMemory.AnyAllocationMayFail`. `tests/repros/failed-allocation-aborts-host.py` fails on `7f6d071` and passes now.
