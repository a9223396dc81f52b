# An equal repeat is told `SPENT`

**Found by** an independent test. It is open.

**How it showed.** A write of the library that is repeated through the gateway, or the reverse, answers `SPENT`. Nothing applies twice. It came with [the digests of requests](../repeats.md).

**Cause,** from reading. The gateway digests its words, and the library its request.

**Test.** The script, which is expected to fail.
