#!/usr/bin/env bash
# Times messages from one gateway to another, and through one unreplicated Valkey, by turns.
#
#   benchmarks/channels.sh [GATEWAY FLAGS]
#
# It needs valkey-server 9 on the PATH (or VALKEY_BIN, its folder). LOADS lists the loads as
# GATEWAYS_THAT_PUBLISH:PUBLISHERS:PIPELINE:CHANNELS:SUBSCRIBERS:BYTES:RATE. See channel_load.cpp.
set -euo pipefail
bin=${BIN:-$(dirname "$0")/../build/release/bin}
tessera=$bin/tessera
PATH=${VALKEY_BIN:+$VALKEY_BIN:}$PATH
loads=${LOADS:-1:1:1:1:1:100:200 2:8:1:1:2:100:1000 2:8:1:100:2:100:5000 2:32:1:1:1:100:0 2:8:128:1:1:100:0
  2:8:128:1000:1:100:0 1:1:16:1:100:100:0 1:2:1:1:1:100000:0}
valkey_port=${VALKEY_PORT:-16379}
# shellcheck source=benchmarks/scratch.sh
. "$(dirname "$0")/scratch.sh"

"$tessera" up --dir "$dir/cluster" --memory 512MiB >/dev/null
valkey-server --bind 127.0.0.1 --port "$valkey_port" --save '' --dir "$dir" \
  --client-output-buffer-limit 'pubsub 0 0 0' >/dev/null &
ports=()
for log in "$dir"/gateway-{a,b}.log; do
  "$tessera" gateway --no-password --port 0 "$@" >"$log" 2>&1 &
  until grep -qs 'listening on' "$log"; do kill -0 $! && sleep 0.1; done
  ports+=("$(sed -n 's/^listening on .*://p' "$log")")
done

for load in $loads; do
  IFS=: read -r gateways shape <<<"$load"
  read -ra shape <<<"${shape//:/ } ${SECONDS_EACH:-3}"
  publish_ports=${ports[0]} subscribe_ports=${ports[1]}
  ((gateways == 1)) || publish_ports+=,${ports[1]} subscribe_ports+=,${ports[0]}
  for ((round = 0; round < ${ROUNDS:-3}; round++)); do
    echo "$load tessera $("$bin/channel_load" "$publish_ports" "$subscribe_ports" "${shape[@]}")"
    echo "$load valkey  $("$bin/channel_load" "$valkey_port" "$valkey_port" "${shape[@]}")"
  done
done
