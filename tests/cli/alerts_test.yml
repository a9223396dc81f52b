# Minute by minute: healthy for an hour, and then everything goes wrong.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tessera",instance="k"}', values: 1+0x60 0+0x30}
      - {series: 'tessera_can_lose{job="tessera"}', values: 1+0x29 0+0x4 1+0x25 -1+0x30}
      - {series: 'tessera_whole{job="tessera"}', values: 1+0x29 0+0x4 1+0x25 0+0x30}
      - {series: 'tessera_serving{job="tessera"}', values: 1+0x60 0+0x30}
      - {series: 'tessera_server_reachable{job="tessera",server="s"}', values: 1+0x60 0+0x30}
      - {series: 'tessera_keeper_in_touch{job="tessera"}', values: 1+0x60 0+0x30}
      - {series: 'tessera_log_capacity_bytes{job="tessera"}', values: 100+0x91}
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
