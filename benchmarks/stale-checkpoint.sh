#!/usr/bin/env bash
# Times a failover whose checkpoints miss many updates: it stops the keepers, updates UPDATES distinct keys, and
# kills their home under load. The longest wait of any operation is the result. Every key is then checked.
#
#   benchmarks/stale-checkpoint.sh [UPDATES]    The default is 1500000, which needs about 12 GB of memory.
#   benchmarks/stale-checkpoint.sh full-log     As many as fill logs of the default size, but for room for the load.
#
# TESSERA names the program.
set -euo pipefail

tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}
updates=${1:-1500000}
record_bytes=1280 # A key, a value of 1,200 bytes and their header.
dir=$(mktemp -d)
export TESSERA_CONFIG=$dir/cluster.toml
loaders=()
keepers=()
trap 'kill -CONT "${keepers[@]}" 2>/dev/null || true; kill "${loaders[@]}" 2>/dev/null || true
  "$tessera" down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT

status() { "$tessera" status --json | jq -r "$1"; }
await() { until [[ $(status "$1") == true ]]; do sleep 0.2; done; }

# sweep OP N: four recorders, numbered from 4N + 1, do OP to every key.
sweep() {
  local part client sweepers=()
  for part in 0 1 2 3; do
    client=$((4 * $2 + part + 1))
    "$tessera" chaos record --one-machine --prefix stored: --keys "$updates" --hot-keys 0 --mixed-keys 0 \
      --sweep "$1" --parts 4 --part "$part" --client "$client" --history "$dir/stored-$client" &
    sweepers+=($!)
  done
  for part in "${sweepers[@]}"; do wait "$part"; done
}

if [[ $updates == full-log ]]; then
  "$tessera" up --dir "$dir" --memory 6GiB >/dev/null
  # Small records may use three quarters of a log.
  updates=$(status ".geometry.log_bytes * .geometry.shards * 0.66 / $record_bytes | floor")
else
  "$tessera" up --dir "$dir" --memory 6GiB --shards 8 --log-size 512MiB >/dev/null
fi

sweep put 0
await ".log_bytes == 0 and .keys == $updates"
home=$(basename "$(grep -lF "\"$(status '.shards[0].home')\"" "$dir"/nodes/memd-*.json)" .json)
mapfile -t keepers < <(cat "$dir"/pids/keeper-*.pid)
kill -STOP "${keepers[@]}"
sweep put 1
echo "$updates updates are in no checkpoint: $((updates * record_bytes / 1000000)) MB of log"

for client in 1 2 3 4; do
  "$tessera" chaos record --one-machine --prefix load: --keys 2000 --rate 1000 --seconds 600 --client "$client" \
    --history "$dir/load-$client" &
  loaders+=($!)
done
sleep 1
kill -9 "$(cat "$dir/pids/$home.pid")"
kill -CONT "${keepers[@]}"
sleep 1
await .serving
await .whole
kill "${loaders[@]}"
wait

echo -n "The load, through the failover: "
"$tessera" chaos check "$dir"/load-*
sweep get 2
echo -n "The updates, read back: "
"$tessera" chaos check "$dir"/stored-*
