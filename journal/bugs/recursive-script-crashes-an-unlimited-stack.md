# A recursive script crashed a gateway under `ulimit -s unlimited`

**Found by** an independent test.

**Cause.** Under that limit a thread gets 2 MiB of stack, and the limits on a script's nesting need more.

**Fix.** The gateway gives its threads 8 MiB, whatever the limit is.

**Test.** The script.
