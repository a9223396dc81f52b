#!/usr/bin/env bash
# Times pipelined SET and GET through one gateway, through one that is --unordered, and on one unreplicated
# Valkey, by turns. Then it times `valkey-cli --pipe` of PIPE_KEYS new keys on each.
#
#   benchmarks/gateway.sh [GATEWAY FLAGS]
#
# It needs valkey-server, valkey-cli and valkey-benchmark 9 on the PATH (or VALKEY_BIN, their folder). LOADS lists the
# loads as VALUE_BYTES:KEYS:CONNECTIONS:PIPELINE, and UP_FLAGS shapes the cluster.
set -euo pipefail
tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}
PATH=${VALKEY_BIN:+$VALKEY_BIN:}$PATH
loads=${LOADS:-8:500000:50:1 8:500000:50:64 100:500000:50:64 100:1000:50:64 1200:100000:50:64 16384:5000:50:16 131072:1000:16:8 1048576:200:16:1}
seconds=${SECONDS_EACH:-5}
pipe_keys=${PIPE_KEYS:-1000000}
rounds=${ROUNDS:-3}
valkey_port=${VALKEY_PORT:-16379}
read -ra up_flags <<<"${UP_FLAGS:---servers 8 --code 6+1 --memory 1GiB --prefault}"

dir=$(mktemp -d)
export TESSERA_CONFIG=$dir/cluster/cluster.toml
pids=()
stop() {
  for pid in "${pids[@]}"; do { kill "$pid" && wait "$pid"; } || true; done
  pids=()
  [[ ! -d $dir/cluster ]] || "$tessera" down --dir "$dir/cluster" >/dev/null
  rm -rf "${dir:?}"/*
}
trap 'stop; rmdir "$dir"' EXIT

# wait_for TEXT LOG waits until the latest server has logged the text.
wait_for() {
  until grep -qs "$1" "$2"; do
    kill -0 "${pids[-1]}" 2>/dev/null || { cat "$2" >&2 && exit 1; }
    sleep 0.1
  done
}

start_gateway() {
  local log=$dir/gateway-${#ports[@]}.log
  "$tessera" gateway --port 0 "$@" >"$log" 2>&1 &
  pids+=($!)
  wait_for 'listening on' "$log"
  ports+=("$(sed -n 's/^listening on .*://p' "$log")")
}

start() {
  "$tessera" up --dir "$dir/cluster" "${up_flags[@]}" >/dev/null
  ports=()
  start_gateway "$@"
  start_gateway --unordered "$@"
  ports+=("$valkey_port")
  valkey-server --bind 127.0.0.1 --port "$valkey_port" --save '' --dir "$dir" >"$dir/valkey.log" &
  pids+=($!)
  wait_for 'Ready to accept' "$dir/valkey.log"
}

# rate PORT COMMAND FLAGS... prints requests a second.
rate() {
  valkey-benchmark -h 127.0.0.1 -p "$1" -t "$2" -d "$bytes" -r "$keys" -c "$connections" --threads 4 --csv "${@:3}" |
    awk -F'"' 'NR == 2 { printf "%.0f\n", $4 }'
}

median() { xargs -n 1 <<<"$1" | sort -n | sed -n "$(((rounds + 1) / 2))p"; }

echo 'command value_bytes    keys connections pipeline   valkey/s  gateway/s ratio unordered/s ratio'
for load in $loads; do
  IFS=: read -r bytes keys connections pipeline <<<"$load"
  start "$@"
  for port in "${ports[@]:1}"; do rate "$port" set -P 8 -n "$keys" --sequential >/dev/null; done
  for command in get set; do
    rates=("" "" "")
    for ((round = 0; round < rounds; round++)); do
      for i in 0 1 2; do rates[i]+=" $(rate "${ports[i]}" "$command" -P "$pipeline" --duration "$seconds")"; done
    done
    echo "$command $bytes $keys $connections $pipeline $(for each in "${rates[@]}"; do median "$each"; done | xargs)" |
      awk '{ printf "%-7s %11d %7d %11d %8d %10d %10d %5.2f %11d %5.2f\n",
             toupper($1), $2, $3, $4, $5, $8, $6, $6 / $8, $7, $7 / $8 }'
  done
  stop
done

start "$@"
names=(gateway unordered valkey)
for i in 0 1 2; do
  awk -v count="$pipe_keys" -v name="${names[i]}" 'BEGIN {
    for (n = 0; n < count; n++) printf "*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$100\r\n%0100d\r\n", length(name n), name n, n
  }' >"$dir/commands"
  TIMEFORMAT="--pipe to ${names[i]}: %1R s"
  time valkey-cli -h 127.0.0.1 -p "${ports[i]}" --pipe <"$dir/commands" | tail -n 1
done
