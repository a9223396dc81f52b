# What a large value costs

**Problem.** `tessera measure calls` showed about 4 ms of CPU time for a put of 1 MiB, and more for an `expire` of one, which reads the whole value and writes it again.

**A put.** One client overwrote 1,000 values of 1 MiB at 6 servers and 4+1, and every process was profiled. No function had more than an eighth of the cluster's samples. The first was the servers' copy into and out of their regions, at 12%, and
most of the rest were the kernel's copies to and from sockets, and wake-ups. Parity took 2% and page faults 4%. A value crosses a socket at least 4.25 times: to the home, to the standby, to the keeper, and to the stripe with its parity.
Cleaning moves some values again. So the cost is that of copying, and there is no one fault to mend. Writing large values straight to stripes would halve the crossings, but clients would then have to own stripes, and a failover would have to find them.

**An expiry.** These ways of changing only the expiry were weighed, and none was built.

| way | why not |
|---|---|
| Keep the expiry in the slot | A slot is one word of 16 bytes, and it is full. |
| Overwrite the expiry in place | A stripe is written once, which is why nobody can meet parity that is half updated. |
| Log a short record that points at the old value | Folding, cleaning, replay, scrubbing and backups all rely on a record being whole by itself. Each would have to follow the pointer and keep its target alive. |

For a value of 1,200 bytes an `expire` costs about as much as a put, so the gain would be for large values only. An application that renews the life of a large value often can keep that life on a small key beside it.
