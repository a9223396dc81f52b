# `stop-makes-quick-clients-pay-twice`

**Found by** an independent test of the gateway.

**How it showed.** At each orderly restart, every redis-py client with a timeout of 80 ms and retries applied a write twice.

**Cause.** The first fix of `restart-storms-clients` held the latest command back for 100 ms. The client timed out and closed, which released the command, and then sent it to the next gateway.

**Fix.** A stopping gateway holds nothing back for the first half of its timeout, in which most clients pause by themselves. After that it holds a command for 10 ms. Dropping a held command at the close would not have helped a pipeline, whose other commands have run.

**Cost.** A busy client holds the stop up for half the timeout.

**Tests.** The script, and `Stopping.HoldsNoCommandForAsLongAsAClientsTimeout`.
