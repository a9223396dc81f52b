#!/usr/bin/env bash
# Times GET, SET and INCR through one gateway, through one that is --unordered, and on one unreplicated
# Valkey, by turns.
#
#   benchmarks/gateway.sh [GATEWAY FLAGS]
#
# It needs valkey-server and valkey-benchmark 9 on the PATH (or VALKEY_BIN, their folder). LOADS lists the
# loads as VALUE_BYTES:KEYS:CONNECTIONS:PIPELINE:COMMANDS, and UP_FLAGS shapes the cluster. Loads with the same
# values and keys that follow each other share a cluster.
set -euo pipefail
tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}
PATH=${VALKEY_BIN:+$VALKEY_BIN:}$PATH
loads=${LOADS:-100:1000000:1:1:get,set 100:1000000:1:64:set 100:1000000:1:1024:set 100:1000000:50:1:get,set
  100:1000000:50:64:get,set,incr 1200:1000000:1:1024:set 1200:1000000:50:16:get,set 100000:5000:16:4:get,set
  100:1000:50:64:set 100:1:50:1:incr 100:1:50:64:incr}
seconds=${SECONDS_EACH:-5}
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
  "$tessera" gateway --no-password --port 0 "$@" >"$log" 2>&1 &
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

filled=
echo 'command value_bytes     keys connections pipeline   valkey/s  gateway/s ratio unordered/s ratio'
for load in $loads; do
  IFS=: read -r bytes keys connections pipeline commands <<<"$load"
  if [[ $filled != "$bytes:$keys" ]]; then
    stop
    start "$@"
    for port in "${ports[@]:1}"; do connections=50 rate "$port" set -P 8 -n "$keys" --sequential >/dev/null; done
    filled=$bytes:$keys
  fi
  commands=${commands:-get,set}
  for command in ${commands//,/ }; do
    rates=("" "" "")
    for ((round = 0; round < rounds; round++)); do
      for i in 0 1 2; do rates[i]+=" $(rate "${ports[i]}" "$command" -P "$pipeline" --duration "$seconds")"; done
    done
    echo "$command $bytes $keys $connections $pipeline $(for each in "${rates[@]}"; do median "$each"; done | xargs)" |
      awk '{ printf "%-7s %11d %8d %11d %8d %10d %10d %5.2f %11d %5.2f\n",
             toupper($1), $2, $3, $4, $5, $8, $6, $6 / $8, $7, $7 / $8 }'
  done
done
