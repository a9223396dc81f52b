# Records of our own, and a server near its floor

**Problem.** Every real deployment encrypts, and that added 55 to 70% to the main job's CPU time. A tick seals and opens 480 KB. At OpenSSL 3.0's 3.4 GB/s that is 280 µs, and at the 15 GB/s of a cipher that uses VAES it is 63 µs, which is the roofline.
The rest was libssl's code for each record, run from cold caches.

## Options

A prototype measured these, in µs added to a tick, beside a plain cluster on a busier machine.

| option | runs | verdict |
|---|---|---|
| libssl 3.0, as it was | 994, 864, 798 | |
| libssl keeps its buffers; reads ahead | 819, 901, 956; 848, 922, 967 | No gain. |
| Only linking OpenSSL 3.6 | 782, 642, 546 | Debian 12 lacks it. |
| Our records, OpenSSL 3.0's cipher | 685, 609, 539 | Kept for processors other than x86-64. |
| **Our records, ipsec-mb's cipher** | 219, 210, 178 | Chosen. |
| The same with no copy, with prefetched keys, or with records of 63 KiB | within the noise | The last would not be standard TLS. |

Both the fast cipher and the short path are needed. The wire is unchanged, so old and new programs talk to each other.

The prototype called three functions that ipsec-mb exports but does not declare, and tested the processor itself. The product asks the library for its table of functions, so processors without AVX-512 gain too.
The table pulls in every cipher, about 12 MB, so the library is linked dynamically, as ISA-L is.

## Result

These are µs of CPU time for a tick, in all processes. Five clusters ran at once on eight cores, each with 16 clients and 250,000 keys, built without link-time optimization.

| cluster | runs | added |
|---|---|---|
| Plain | 745, 597, 648 | |
| Encrypted, before | 1202, 993, 1105 | 61%, 66%, 71% |
| Encrypted, after | 857, 708, 769 | 15%, 19%, 19% |

The 112 to 122 µs that remain do not shrink with the client, so their share rises as the rest gets cheaper.

## The server's own code

These are the servers' µs in the same runs.

| change | runs | verdict |
|---|---|---|
| None | 233, 196, 215 | |
| Prefetch the first line of every verb as a message arrives | 219, 196, 205 | Kept. |
| The same, with `syscall()` in place of libc's `send`, `recv` and `epoll_wait` | 219, 190, 201 | Dropped. It is within the noise, and hides those calls from the sanitizers. |

The prototype also read the processor's counter in place of the clock, at a rate that was written into the code, which cannot be shipped.

In a profile of an encrypted server, 61% is the kernel, of which two fifths is going to sleep and waking. The cipher is 10%, and copying and prefetching the region's bytes 15%. All else in the server is under 15%, so further gains need fewer messages.

**Tests.** `tests/net/tls_test.cpp` talks to stock libssl, flips every bit of a record, and checks the two ciphers against each other. `tests/fuzz/tls.cpp` fuzzes the records.
