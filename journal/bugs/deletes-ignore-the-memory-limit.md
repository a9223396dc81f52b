# `deletes-ignore-the-memory-limit`

**Found by** an independent test of the client libraries.

**How it showed.** Deletes of large values took 481 MiB under a limit of 16.

**Cause.** A write may have to fetch the whole old record, and only gets took turns for memory.

**Fix.** Writes take turns in the same way (`client/engine/memory_line.h`). They have a line of their own, or a flush would wait for answers that nobody polls.

**Cost.** What writes fetch may take as much memory again as the limit.

**Tests.** The script, which is among the tests.
