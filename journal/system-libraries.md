# Trusting the system's libraries

**Problem.** With ISA-L 2.31 or later on a processor with GFNI, one crash lost 13 to 30% of the keys. The library has the soname of Debian 12's 2.30, so
nothing stops a machine from loading it. To find a decoding's weights, `ErasureCode` multiplied a row by a matrix with `ec_init_tables` and `ec_encode_data_base`.
The first is dispatched by processor, and with GFNI writes 8 bytes for each coefficient. The second is the portable routine, and expects 32.

| option | verdict |
|---|---|
| Call `ec_encode_data`, the matching routine. | It is right, but runs vector code on rows of under 24 bytes, which is the least used path of each kernel. |
| Call `gf_mul`. | OpenSSL, which the client library carries, has a function of that name. That clash is how the bug came in. |
| Link ISA-L statically. | Debian ships no static library, and it would hide the mistake. |
| **Invert a matrix with one more row and column.** | Chosen. The last row of the inverse of `[sources 0; wanted 1]` is the weights, so nothing multiplies. |

**Known answers.** `tessera` as it starts, and the library in each open, compute XXH3, both CRCs, the parity of 5+1 to 5+6, and a decoding of each. That took 130 to
250 us on a busy machine. The expected parity was worked out with plain shifts and XORs, without ISA-L. The old decoding fails this check under 2.32, and the new one passes.
A memory server codes nothing, so it checks nothing.

**Other libraries.** xxHash is called only through its one-shot functions, whose dispatched and plain forms must agree, and no state passes between them. libsodium's HMAC state
goes only to the functions of its own name. OpenSSL's objects are opaque. The two CRCs keep no state. No other table crosses from one routine to another.

**A wrong guess.** The first script killed one server, and passed about a third of its runs on the old code. That was put down to records still in the log, but waiting for the fold changed nothing.
A server can hold only parity, so the script now kills two of five in turn.
