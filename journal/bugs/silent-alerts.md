# `crash-loop-raises-no-alert`, `alert-for-full-logs` and `no-alert-for-total-loss`

**Found by** an earlier independent test. The shipped alerts stayed silent in three outages.

| outage | cause | fix | test |
|---|---|---|---|
| A server crashed every 8 s. | No outage lasted the 2 minutes of `TesseraServerDown`, and the loss of a mere holder of blocks is no failover. | `TesseraServerRestarting` counts changes of a number that each run of a server draws, so no scrape has to catch it down. | `tests/cli/alerts_test.yml` |
| Puts failed with full logs. | The rule waited for 90%, and ordinary writes stop at 75%. | It fires at 60%. | `Monitoring.LogsThatNobodyFoldsPage` |
| Every server was dead. | With no view to read, the keepers exported neither `can_lose` nor the servers. | They export -1, and list the servers from etcd's spec and their own probes. | `Monitoring.ATotalLossPages` |

Each has its script too. **Cost:** three planned restarts of one server within an hour also page.
