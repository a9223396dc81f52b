# Prometheus alert rules for Tessera. docs/runbook.md has a section for each.
#
# Scrape the keepers of one cluster as one job, whose name starts with "tessera". Each keeper reports on the
# whole cluster, so the rules take the worst that any of them sees.
groups:
  - name: tessera
    rules:
      - alert: TesseraDataUnreadable
        expr: min by (job) (tessera_can_lose) < 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: More servers are out than the code covers.}

      - alert: TesseraNotServing
        expr: min by (job) (tessera_serving) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: Some keys take no gets or puts.}

      - alert: TesseraDegraded
        expr: min by (job) (tessera_whole) == 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: Full protection has not come back.}

      - alert: TesseraServerDown
        expr: min by (job, server) (tessera_server_reachable) == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Memory server {{ $labels.server }} does not answer."}

      - alert: TesseraKeeperDown
        expr: up{job=~"tessera.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: TesseraNoKeeper
        expr: >-
          max by (job) (up{job=~"tessera.*"}) == 0
          or max by (job) (tessera_shard_report_age_seconds) > 20
        for: 30s
        labels: {severity: page}
        annotations: {summary: Some shards have no working keeper.}

      - alert: TesseraEtcdUnreachable
        expr: min by (job) (tessera_keeper_in_touch) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: A keeper cannot use etcd and so cannot fail a server over.}

      - alert: TesseraLogBacklog
        expr: max by (job) (tessera_shard_log_bytes) / max by (job) (tessera_log_capacity_bytes) > 0.9
        for: 2m
        labels: {severity: page}
        annotations: {summary: Folding is behind and puts are about to wait.}

      - alert: TesseraMemoryHigh
        expr: max by (job) (tessera_shard_live_bytes / (tessera_shard_usable_bytes > 0)) > 0.75
        for: 10m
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
        expr: max by (job) (tessera_shard_damaged_segments > 0 or tessera_shard_lost_keys > 0)
        labels: {severity: page}
        annotations: {summary: Some records are damaged beyond what parity can repair.}
