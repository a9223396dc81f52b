# Prometheus alert rules for Tessera. docs/runbook.md has a section for each.
#
# Scrape the keepers of one cluster as one job, whose name starts with "tessera", every 15 s or more often. Scrape
# its gateways as another job, whose name contains "gateway". Whatever makes gets or puts fail then pages within a
# minute. Applications that export their
# clients' counts may be in any job whose name does not start with "tessera".
#
# Each keeper reports on the whole cluster. A keeper with a bad link sees servers as down that are well, so the
# rules that page about servers go by the keeper that sees best.
groups:
  - name: tessera
    interval: 5s
    rules:
      - alert: TesseraDataUnreadable
        expr: max by (job) (tessera_can_lose) < 0
        for: 20s
        labels: {severity: page}
        annotations: {summary: More servers are out than the code covers.}

      - alert: TesseraNotServing
        expr: max by (job) (tessera_serving) == 0
        for: 20s
        labels: {severity: page}
        annotations: {summary: Some keys take no gets or puts.}

      - alert: TesseraDegraded
        expr: max by (job) (tessera_whole) == 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: Full protection has not come back.}

      - alert: TesseraServerDown
        expr: min by (job, server) (tessera_server_reachable) == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Memory server {{ $labels.server }} does not answer."}

      - alert: TesseraServerRestarting
        expr: max by (job, server) (changes(tessera_server_run[1h])) > 2
        labels: {severity: page}
        annotations: {summary: "Memory server {{ $labels.server }} keeps restarting, and loses its data each time."}

      - alert: TesseraServerSlow
        expr: max by (job, server) (tessera_server_slow) == 1
        for: 20s
        labels: {severity: ticket}
        annotations: {summary: "Memory server {{ $labels.server }} is behind a slow link."}

      - alert: TesseraServerBusy
        expr: max by (job, server) (irate(tessera_server_cpu_seconds_total[1m]) / tessera_server_threads) > 0.9
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Memory server {{ $labels.server }} is out of CPU, so clients refuse requests as busy."}

      - alert: TesseraServerLate
        expr: >-
          min by (job, server)
          (tessera_server_round_trip_seconds - min_over_time(tessera_server_round_trip_seconds[6h])) > 0.01
        for: 20s
        labels: {severity: page}
        annotations: {summary: "Memory server {{ $labels.server }} answers late, so clients refuse requests as busy."}

      - alert: TesseraWrongSecret
        expr: max by (job) (increase(tessera_server_denied_total[1m]) > 0 or tessera_keeper_denied > 0)
        labels: {severity: page}
        annotations: {summary: "Servers refuse a process that has a wrong secret, or a release of another format."}

      - alert: TesseraKeeperDown
        expr: up{job=~"tessera.*", job!~".*(gateway|archiver).*"} == 0 or tessera_keeper_healthy == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} does not answer, or cannot work."}

      - alert: TesseraNoKeeper
        expr: >-
          max by (job) (up{job=~"tessera.*", job!~".*(gateway|archiver).*"}) == 0
          or max by (job) (tessera_shard_report_age_seconds) > 10
        for: 20s
        labels: {severity: page}
        annotations: {summary: Some shards have no working keeper.}

      - alert: TesseraEtcdUnreachable
        expr: max by (job) (tessera_keeper_in_touch) == 0
        for: 20s
        labels: {severity: page}
        annotations: {summary: "No keeper can commit to etcd, so none can replace another."}

      - alert: TesseraEtcdFilling
        expr: max by (job) (tessera_etcd_used_bytes / tessera_etcd_quota_bytes) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "etcd is over half full, as it becomes if nobody compacts it."}

      - alert: TesseraLogBacklog
        expr: max by (job) (tessera_shard_log_bytes / tessera_shard_log_capacity_bytes) > 0.6
        for: 20s
        labels: {severity: page}
        annotations: {summary: "Folding is behind, so puts wait or are refused."}

      - alert: TesseraMemoryHigh
        expr: max by (job) (tessera_shard_live_bytes / (tessera_shard_usable_bytes > 0)) > 0.75
        for: 20s
        labels: {severity: ticket}
        annotations: {summary: Data takes more than three quarters of the usable memory.}

      - alert: TesseraFull
        expr: max by (job) (tessera_shard_full) > 0
        labels: {severity: page}
        annotations: {summary: Puts are refused for lack of memory.}

      - alert: TesseraFrequentFailovers
        expr: max by (job) (increase(tessera_shard_failovers_total[30m])) > 5
        labels: {severity: ticket}
        annotations: {summary: Servers keep being dropped.}

      - alert: TesseraDamageRepaired
        expr: max by (job) (increase(tessera_shard_repairs_total[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: Bytes in a server's memory had changed and were repaired.}

      - alert: TesseraDamageBeyondRepair
        expr: >-
          max by (job)
          (tessera_shard_damaged_segments > 0 or (tessera_shard_lost_keys > 0 unless tessera_shard_awaits_restore > 0))
        labels: {severity: page}
        annotations: {summary: Some records are damaged beyond what parity can repair.}

      - alert: TesseraAwaitingRestore
        expr: max by (job) (tessera_shard_awaits_restore) > 0
        labels: {severity: page}
        annotations: {summary: Keys that may have been lost take no gets or puts until a restore has finished.}

      - alert: TesseraClockOff
        expr: >-
          max by (job, server) (abs(tessera_server_clock_error_seconds)) > 2
          or abs(tessera_keeper_clock_error_seconds) > 2
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.server }}{{ $labels.instance }} is off."}

      - alert: TesseraArchiveBehind
        expr: max by (job) (tessera_shard_archive_lacking) > 0 or max by (job) (tessera_shard_archive_lag_seconds) > 0
        for: 20s
        labels: {severity: page}
        annotations: {summary: "An archiver is out or behind, so syncs wait."}

      - alert: TesseraArchiveDiskFilling
        expr: tessera_archiver_free_bytes < 0.2 * tessera_archiver_disk_bytes
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The disk of archiver {{ $labels.instance }} is over 80% full."}

      - alert: TesseraArchiveDamaged
        expr: tessera_archiver_damaged_files > 0
        labels: {severity: ticket}
        annotations: {summary: "Archiver {{ $labels.instance }} has a file that it cannot repair."}

      - alert: TesseraGatewayDown
        expr: up{job=~"tessera.*", job=~".*gateway.*"} == 0
        for: 20s
        labels: {severity: page}
        annotations: {summary: "Gateway {{ $labels.instance }} does not answer."}

      - alert: TesseraGatewayFailing
        expr: >-
          tessera_gateway_healthy == 0
          or irate(tessera_gateway_unavailable_total[1m]) + irate(tessera_gateway_unknown_total[1m])
          > 0.01 * irate(tessera_gateway_commands_total[1m])
        for: 20s
        labels: {severity: page}
        annotations: {summary: "Gateway {{ $labels.instance }} cannot reach the store, or over 1% of its commands fail."}

      - alert: TesseraGatewayRefusing
        expr: irate(tessera_gateway_rejected_total[1m]) + irate(tessera_gateway_wrong_passwords_total[1m]) > 0
        for: 20s
        labels: {severity: ticket}
        annotations: {summary: "Gateway {{ $labels.instance }} turns connections or passwords away."}

      - alert: TesseraClientFailing
        expr: irate(tessera_client_failures_total[1m]) > 0.01 * irate(tessera_client_requests_total[1m])
        for: 20s
        labels: {severity: page}
        annotations: {summary: "Over 1% of the requests of the client in {{ $labels.instance }} fail."}
