# slow-pipe-stops-a-gateway

**Found by.** A review of the fix for [silent-group-delays-a-gateway](silent-group-delays-a-gateway.md), which caused it. No release had this bug.

**How it showed.** A gateway of four threads did not start if its configuration or its secret came through a named pipe whose writer took 300 ms.

**Cause.** Each thread's client reads both, and the next one began after 100 ms. So several read the pipe at once, and all but one got nothing.

**Fix.** The clients' opens overlap only if both are regular files. Otherwise each waits for the one before it, as in 0.3.0.

**What was rejected.** A lock around the library's reading would let one file that hangs hold up every client of a process, and a fork could inherit it held.

**Cost.** With a pipe and a silent group, each thread still adds a second or two to the start.

**Test.** `Config.APipeIsToldFromARegularFileWithoutBeingOpened` and the script.
