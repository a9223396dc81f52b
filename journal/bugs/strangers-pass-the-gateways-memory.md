# Connections without a login passed the gateway's memory

**Found by** an independent test. With 189 MiB allowed, 2,000 connections took 674 MiB by inline commands, and 387 MiB by nine bytes of a TLS handshake each.

**Cause.** Inline commands ignored the limits that hold before a login, and their words were kept and not counted. OpenSSL allocates for the length that a hello announces, up to 128 KiB.

**Fix.** Inline commands have the limits of arrays. Their words are counted, and freed when the command ends. `HelloGauge` refuses a hello of over 16 KiB by its header, also a second one and one that is cut across records.
Charging each handshake its worst case would have let 256 strangers take all of a budget of 64 MiB.

**Tests.** `Parser.HoldsAnInlineCommandToTheSameLimits`, `Parser.CountsAnInlineCommandsWordsUntilItsEnd`, `TlsReads.ALong*`, and the script, with and without `--tls`.
