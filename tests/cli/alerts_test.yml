# Minute by minute: healthy for an hour, and then everything goes wrong.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tessera",instance="k"}', values: 1+0x60 0+0x30}
      - {series: 'tessera_can_lose{job="tessera"}', values: 1+0x29 0+0x4 1+0x25 -1+0x30}
      - {series: 'tessera_whole{job="tessera"}', values: 1+0x29 0+0x4 1+0x25 0+0x30}
      - {series: 'tessera_serving{job="tessera"}', values: 1+0x60 0+0x30}
      - {series: 'tessera_server_reachable{job="tessera",server="s"}', values: 1+0x60 0+0x30}
      - {series: 'tessera_keeper_in_touch{job="tessera"}', values: 1+0x60 0+0x30}
      - {series: 'tessera_shard_log_capacity_bytes{job="tessera",shard="0"}', values: 100+0x91}
      - {series: 'tessera_shard_log_bytes{job="tessera",shard="0"}', values: 50+0x60 95+0x30}
      - {series: 'tessera_shard_usable_bytes{job="tessera",shard="0"}', values: 100+0x91}
      - {series: 'tessera_shard_live_bytes{job="tessera",shard="0"}', values: 70+0x60 80+0x30}
      - {series: 'tessera_shard_full{job="tessera",shard="0"}', values: 0+0x60 1+0x30}
      - {series: 'tessera_shard_failovers_total{job="tessera",shard="0"}', values: 0+0x29 1+0x30 1+1x30}
      - {series: 'tessera_shard_repairs_total{job="tessera",shard="0"}', values: 0+0x60 1+0x30}
      - {series: 'tessera_shard_damaged_segments{job="tessera",shard="0"}', values: 0+0x60 1+0x30}
    promql_expr_test:
      # One failover and its rebuild wake nobody.
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 90m, exp_samples: [{labels: '{}', value: 13}]}
  - interval: 1m
    input_series:
      - {series: 'tessera_shard_damaged_segments{job="tessera",shard="0"}', values: 0+0x5}
      - {series: 'tessera_shard_lost_keys{job="tessera",shard="0"}', values: 1+0x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TesseraDamageBeyondRepair"})', eval_time: 5m, exp_samples: [{labels: '{}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'tessera_shard_archive_lacking{job="tessera",shard="0"}', values: 0 0 1 1 0 0}
      - {series: 'tessera_shard_archive_lag_seconds{job="tessera",shard="0"}', values: 0 0 0 0 5 5}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TesseraArchiveBehind"}', eval_time: 1m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TesseraArchiveBehind"})', eval_time: 3m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="TesseraArchiveBehind"})', eval_time: 5m, exp_samples: [{labels: '{}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'tessera_archiver_disk_bytes{job="tessera-archiver"}', values: 100+0x9}
      - {series: 'tessera_archiver_free_bytes{job="tessera-archiver"}', values: 21 21 19+0x7}
      - {series: 'tessera_archiver_damaged_files{job="tessera-archiver"}', values: 0 0 1+0x7}
      - {series: 'up{job="tessera-archiver"}', values: 0+0x9}
    promql_expr_test:
      - {expr: 'ALERTS{job="tessera-archiver"}', eval_time: 1m, exp_samples: []}
      - {expr: 'count(ALERTS{job="tessera-archiver",alertstate="firing"})', eval_time: 8m, exp_samples: [{labels: '{}', value: 2}]}
  # A server is late only if every keeper finds it so, for a while, and by more than its distance explains.
  - interval: 15s
    input_series:
      - {series: 'tessera_server_round_trip_seconds{job="tessera",instance="a",server="prompt"}', values: 0.0002 0.008+0x19}
      - {series: 'tessera_server_round_trip_seconds{job="tessera",instance="a",server="far"}', values: 0.04+0x20}
      - {series: 'tessera_server_round_trip_seconds{job="tessera",instance="a",server="once"}', values: 0.0002+0x9 0.5 0.0002+0x9}
      - {series: 'tessera_server_round_trip_seconds{job="tessera",instance="a",server="to one"}', values: 0.0002 0.5+0x19}
      - {series: 'tessera_server_round_trip_seconds{job="tessera",instance="b",server="to one"}', values: 0.0002+0x20}
      - {series: 'tessera_server_round_trip_seconds{job="tessera",instance="a",server="late"}', values: 0.0002 0.02+0x19}
    promql_expr_test:
      - expr: 'group by (server) (count_over_time(ALERTS{alertstate="firing"}[5m]))'
        eval_time: 5m
        exp_samples: [{labels: '{server="late"}', value: 1}]
  # A server that keeps restarting pages, even if no scrape ever finds it down.
  - interval: 1m
    input_series:
      - {series: 'tessera_server_run{job="tessera",server="once"}', values: 7+0x9 3+0x20}
      - {series: 'tessera_server_run{job="tessera",server="often"}', values: 7+0x9 3+0x5 9+0x5 1+0x8}
    promql_expr_test:
      - {expr: 'count by (server) (ALERTS{alertname="TesseraServerRestarting"})', eval_time: 30m, exp_samples: [{labels: '{server="often"}', value: 1}]}
  # A server is busy only if all its threads are, and for longer than one scrape.
  - interval: 15s
    input_series:
      - {series: 'tessera_server_threads{job="tessera",server="busy"}', values: 2+0x20}
      - {series: 'tessera_server_cpu_seconds_total{job="tessera",server="busy"}', values: 0+29x20}
      - {series: 'tessera_server_threads{job="tessera",server="half"}', values: 2+0x20}
      - {series: 'tessera_server_cpu_seconds_total{job="tessera",server="half"}', values: 0+15x20}
      - {series: 'tessera_server_threads{job="tessera",server="once"}', values: 2+0x20}
      - {series: 'tessera_server_cpu_seconds_total{job="tessera",server="once"}', values: 0+0x9 30+0x10}
    promql_expr_test:
      - expr: 'group by (alertname, server) (count_over_time(ALERTS{alertstate="firing"}[5m]))'
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TesseraServerBusy",server="busy"}', value: 1}]
  # A cluster that fills within minutes is reported before it is full.
  - interval: 1m
    input_series:
      - {series: 'tessera_shard_usable_bytes{job="tessera",shard="0"}', values: 100+0x10}
      - {series: 'tessera_shard_live_bytes{job="tessera",shard="0"}', values: 0+10x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TesseraMemoryHigh",alertstate="firing"})', eval_time: 9m, exp_samples: [{labels: '{}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'tessera_etcd_quota_bytes{job="tessera"}', values: 100+0x19}
      - {series: 'tessera_etcd_used_bytes{job="tessera"}', values: 49+0x9 51+0x9}
    promql_expr_test:
      - {expr: 'ALERTS', eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TesseraEtcdFilling",alertstate="firing"})', eval_time: 16m, exp_samples: [{labels: '{}', value: 1}]}
