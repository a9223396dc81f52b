# `python-second-connection-misses-a-loss`

**Found by** an independent test of the client libraries.

**How it showed.** A signal handler's sync succeeded for a purchase that a power cut had undone.

**Cause.** A sync with no mark fails for the losses since its connection opened. The handler's connection was opened only after the loss.

**Fix.** On any connection but the first, such a sync gets the mark that the first had as it opened.

**Cost.** If the client opened in the background, such a sync fails for any loss that the cluster has ever had.

**Tests.** The script, which failed before the fix.
