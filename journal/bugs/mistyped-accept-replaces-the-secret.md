# A mistyped `accept` replaces the secret

**Found by** an independent test. It is open.

**How it showed.** With a tab after that word, running servers cut every client and keeper. No data was lost.

**Cause,** from reading. A file with no well-formed `accept` line is one secret, which may have several lines, and a running server follows any change.

**Test.** The script, which is expected to fail.
