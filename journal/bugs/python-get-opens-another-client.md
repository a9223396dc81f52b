# python-get-opens-another-client

**Found by.** An independent test of the fix for `python-contended-update-deadlocks`, which caused it.

**How it showed.** Any thread's get during an update in line opened a spare connection. It failed, hung or read another cluster if the configuration
file had gone, was a pipe or had been replaced. With that came `python-get-overtakes-an-interrupted-update`, in which the get after a signal did not
wait for the update, and `python-get-swallows-a-signal`, in which a surplus connection's finalizer swallowed an exception.

**Cause.** Every read took the spare connection for as long as the update's thread waited for the function.

**Fix.** Only the function's own reads take it, and only while it runs. Other threads take turns, as before. The function's calls open the
file again if it has not changed, and a signal handler's in any case, which the manual says.

**Cost.** A function that waits for another thread's read loses its place in line.

**Test.** The scripts of those three names.
