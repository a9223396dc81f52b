#!/usr/bin/env bash
# Times a move in from Valkey, and the way back to that Valkey and to an empty one. Each runs under writes and the
# death of a home, and the stores are compared afterwards.
#
#   benchmarks/migration.sh
#
# VALKEY names the server program (default: redis-server), KEYS the number of keys, and VALUE_BYTES their size.
set -euo pipefail
tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}
keys=${KEYS:-1000000}
bytes=${VALUE_BYTES:-100}

hash "${VALKEY:-redis-server}" redis-cli

# shellcheck source=benchmarks/scratch.sh
source "$(dirname "$0")/scratch.sh"
now_ms() { date +%s%3N; }
free_port() { python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])'; }
await_port() { until redis-cli -p "$1" ping &>/dev/null; do sleep 0.1; done; }

# Makes 5,000 writes a second, of which a tenth are deletes.
write_to() {
  exec python3 - "$1" "$keys" <<'END'
import itertools, random, socket, sys, time
store, start = socket.create_connection(("127.0.0.1", int(sys.argv[1]))).makefile("rw"), time.monotonic()
for turn in itertools.count():
    for _ in range(50):
        key = f"key:{random.randrange(int(sys.argv[2]))}"
        expiry = random.choice(["", "EX 3600"])
        store.write(f"DEL {key}\r\n" if random.random() < 0.1 else f"SET {key} {turn} {expiry}\r\n")
    store.flush()
    for _ in range(50):
        store.readline()
    time.sleep(max(0, start + turn / 100 - time.monotonic()))
END
}

restart_home() {
  local address node
  address=$("$tessera" status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["shards"][0]["home"])')
  node=$(basename "$(grep -l "\"$address\"" "$dir"/cluster/nodes/*)" .json)
  kill -KILL "$(<"$dir/cluster/pids/$node.pid")"
  "$tessera" start --dir "$dir/cluster" "$node" >/dev/null
}

# Takes the direction, and the port that applications write to.
migrate() {
  write_to "$2" &
  local writer=$! began
  began=$(now_ms)
  "$tessera" migrate "$1" "127.0.0.1:$valkey" --state "$dir/state" >"$dir/log" &
  local migration=$!
  until grep -q ing: "$dir/log"; do kill -0 $migration && sleep 0.02; done
  restart_home
  until grep -q following "$dir/log"; do kill -0 $migration && sleep 0.02; done
  echo "$1: in step after $(($(now_ms) - began)) ms"
  sleep 6
  tail -n 1 "$dir/log"
  kill $writer
  wait $writer || true
  began=$(now_ms)
  "$tessera" migrate cutover --state "$dir/state" >/dev/null
  echo "cutover in $(($(now_ms) - began)) ms"
  wait $migration
  began=$(now_ms)
  echo "$("$tessera" migrate compare "127.0.0.1:$valkey" 2>/dev/null), in $(($(now_ms) - began)) ms"
}

"$tessera" up --dir "$dir/cluster" >/dev/null
valkey=$(free_port)
"${VALKEY:-redis-server}" --bind 127.0.0.1 --port "$valkey" --dir "$dir" --save '' --enable-debug-command local >/dev/null &
await_port "$valkey"
gateway=$(free_port)
"$tessera" gateway --port "$gateway" --unordered &>/dev/null &
await_port "$gateway"
redis-cli -p "$valkey" debug populate "$keys" key "$bytes" >/dev/null

migrate in "$valkey"
migrate back "$gateway"
echo "and again, into an empty Valkey:"
redis-cli -p "$valkey" flushall >/dev/null
rm -r "$dir/state"
migrate back "$gateway"
