#!/usr/bin/env bash
# Runs the main job for a long time, with deletes and expiry, while the servers are killed in turn and started
# again empty. Before each kill it prints the private memory of the largest process of each kind, in MB.
#
#   benchmarks/soak.sh [KILLS [SECONDS_BETWEEN]]
#
# The default is 10 kills, 180 s apart. TESSERA names the program. It needs jq.
set -euo pipefail

tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}
kills=${1:-10}
between=${2:-180}
dir=$(mktemp -d)
export TESSERA_CONFIG=$dir/cluster.toml
trap '"$tessera" down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT

largest_mb() {
  local pid
  for pid; do cat "/proc/$pid/status"; done | awk '/^RssAnon/ && $2 > most { most = $2 } END { printf "%.1f", most / 1000 }'
}

"$tessera" up --dir "$dir" --servers 8 --code 6+1 --prefault >/dev/null
"$tessera" bench --seconds $((kills * (between + 2) + 30)) --deletes 0.02 --expiring 0.05 --json >"$dir/bench.json" &
bench=$!
for ((kill = 0; kill < kills; ++kill)); do
  sleep "$between"
  # shellcheck disable=SC2046 # Lists of process ids.
  echo "at $(((kill + 1) * between)) s: client $(largest_mb $(pgrep -P "$bench"))," \
    "keeper $(largest_mb $(cat "$dir"/pids/keeper-*.pid))," \
    "server $(largest_mb $(cat "$dir"/pids/memd-*.pid)), etcd $(largest_mb $(cat "$dir"/pids/etcd.pid))," \
    "used $("$tessera" status --json | jq '.used_bytes / 1e6 | round')"
  kill -KILL "$(cat "$dir/pids/memd-$((kill % 8)).pid")"
  sleep 2
  "$tessera" start --dir "$dir" "memd-$((kill % 8))" >/dev/null
done
code=0
wait "$bench" || code=$?
jq -c '{ops, wrong, lost, failed, unknown, p99_us, max_us}' "$dir/bench.json"
exit "$code"
