# test-resolver-descriptor-race

**Found by.** CI.

**How it showed.** The thread sanitizer reported a race on descriptor 0 in `Names.ALookUpTakesNoStandardDescriptorThatIsClosed`, by chance.

**Cause.** The look-up's thread has a table of descriptors of its own, and the sanitizer knows only one table. The test opened a descriptor at 0 while
that thread closed its own.

**Fix.** The test dials with standard input closed only after the look-up has ended.

**Cost.** None.

**Test.** The test itself.
