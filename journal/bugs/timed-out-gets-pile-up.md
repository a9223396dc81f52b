# `timed-out-gets-pile-up`

**Found by** a public report of another system's bug.

**How it showed.** Behind slow links, a client whose gets of 100 kB timed out grew to 878 MiB, with a limit of 256.

**Cause.** In 0.1.0 a get that had timed out stopped counting, and kept its buffer. After that was mended, a get that decoded from parity still counted only its value, held `k` times as much, and went on trying after its deadline.

**Fix.** A get reserves the memory for decoding before it leaves the direct path, and gives up after the try in which its deadline passed.

**Cost.** While a server is out, fewer large values are fetched at once.

**Tests.** The script.
