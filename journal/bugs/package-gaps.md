# package-gaps

**Found by.** An earlier independent test.

**How it showed.** The package lacked the changelog, and five links in its manual were dead. A program built with pkg-config could not load a library
outside `/usr`. The README's least kernel, 5.11, did not cover `--prefault`.

**Cause.** The package held the manual without the files that it links to. `tessera.pc` gave no run path. `--prefault` used `MADV_POPULATE_WRITE`, which
came with Linux 5.14.

**Fix.** The package holds the changelog and whatever the manual links to, and `tessera.pc` gives a run path. `--prefault` writes to each page.

**Cost.** The package is larger.

**Test.** `install.package` follows every link of the installed manual, and runs programs that were built with pkg-config against an unpacked copy. No test
runs on an old kernel.
