# What a message costs the memory server

**Problem.** CPU for each operation is the figure that matters, and a message is tens to hundreds of small verbs at addresses
that no cache holds. A fleet's server also has 1,800 connections, so buffers of their own would always be cold.

**Choice.** All sessions share one input and one output buffer, and keep only what is left over. A turn is one `recv` and one
`send`. A cursor runs 16 verbs ahead and prefetches up to 2 KiB of each. READs of 8 KiB or more were sent from the region, until
[threads](server-threads.md) made that unsafe. Each thread now has the two buffers.

**Numbers.** Microseconds of server CPU for a message, from one blocking client on loopback, at random addresses in a 1 GiB region
with huge pages, on a shared AMD EPYC virtual machine. Each cell has two runs. The same binary varies by up to 20%, so only the
gap between the first two rows is certain.

| variant | 1 x 64 B | 240 x 64 B | 200 x 1.2 KB | 4 x 256 KiB |
|---|---|---|---|---|
| no prefetch | 39, 38 | 92, 88 | 181, 179 | 479, 492 |
| prefetch to L1 (chosen) | 36, 35 | 67, 57 | 115, 125 | 337, 392 |
| prefetch to L2 | 35, 38 | 72, 74 | 123, 125 | 385, 435 |
| to L2, 6 verbs ahead | 35, 44 | 74, 80 | 113, 129 | 479, 512 |
| to L2, 40 verbs ahead | 38, 38 | 66, 74 | 120, 118 | 383, 395 |
| to L2, only 256 bytes of each | 40, 36 | 70, 70 | 144, 139 | 407, 402 |
| to L2, long READs copied | 38, 34 | 69, 59 | 123, 109 | 413, 427 |

**Wrong guesses.** Sending from the region was expected to show clearly in the last column, and is within the noise: the kernel's
own work on a megabyte dwarfs one copy. And the fixed cost of a message, with its wake-up, equals that of some 300 small verbs
here, so fewer messages are worth more than anything inside the server.

**Left out.** Receiving a long WRITE straight into the region. A `recv` may end inside a word, after it has overwritten part of
it, and another connection would then read a torn word. Asking for the queued length first would avoid that, at a system call more.
