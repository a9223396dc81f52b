#!/usr/bin/env bash
# Times commands on collections through one gateway and on one unreplicated Valkey, by turns. Each cell has the
# lowest and the highest of its runs, in thousands a second.
#
#   benchmarks/collections.sh [GATEWAY FLAGS]
#
# It needs valkey-server and valkey-benchmark 9 on the PATH (or VALKEY_BIN, their folder). SIZES lists the
# numbers of entries, and MODES the loads as CONNECTIONS:PIPELINE.
set -euo pipefail
tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}
PATH=${VALKEY_BIN:+$VALKEY_BIN:}$PATH
# shellcheck source=benchmarks/scratch.sh
source "$(dirname "$0")/scratch.sh"
ours=${GATEWAY_PORT:-16380} theirs=${VALKEY_PORT:-16379}

"$tessera" up --dir "$dir/cluster" --memory 1GiB >/dev/null
"$tessera" gateway --no-password --allow-flush --port "$ours" "$@" >/dev/null &
valkey-server --bind 127.0.0.1 --port "$theirs" --save '' --dir "$dir" >/dev/null &
for port in "$ours" "$theirs"; do
  timeout 10 sh -c "until valkey-cli -p $port ping >/dev/null 2>&1; do sleep 0.1; done"
done

# load PORT WORDS... runs valkey-benchmark, in which __rand_int__ is below $size.
load() { valkey-benchmark -p "$1" -r "$size" --csv "${@:2}" 2>/dev/null; }

# fill PORT SIZE makes a board, a hash and a queue of so many entries, with the names that `load` asks for.
fill() {
  awk -v size="$2" 'BEGIN {
    for (i = 0; i < size; i++) {
      board = board sprintf(" %d %012d", rand() * size, i)
      rooms = rooms sprintf(" %012d twenty-bytes-of-room", i)
      queue = queue " twenty-bytes-of-a-job"
      if (i % 100 < 99 && i < size - 1) continue
      printf "ZADD board%s\r\nHSET rooms%s\r\nRPUSH queue%s\r\n", board, rooms, queue
      board = rooms = queue = ""
    }
  }' | valkey-cli -p "$1" --pipe >/dev/null
}

# compare WORDS... prints a row for that command.
compare() {
  printf '%-8s %-46s' "$size" "${*//__rand_int__/N}"
  for mode in ${MODES:-1:1 50:1 50:16}; do
    # A run that ends by the clock leaves replies unread, and the gateway takes the next run for their resend.
    local -A rates=()
    local requests=$((${mode%:*} == 1 ? 4000 : 20000 * (${mode#*:} == 1 ? 1 : 4)))
    for ((round = 0; round < ${ROUNDS:-2}; round++)); do
      for port in "$theirs" "$ours"; do
        rates[$port]+=$(load "$port" -c "${mode%:*}" -P "${mode#*:}" -n "$requests" "$@" |
          awk -F'"' 'NR == 2 { printf " %.1f", $4 / 1000 }')
      done
    done
    for port in "$theirs" "$ours"; do
      printf ' %13s' "$(xargs -n 1 <<<"${rates[$port]}" | sort -n | sed -n '1p;$p' | paste -sd-)"
    done
  done
  echo
}

echo "entries, command, and then Valkey and the gateway for each of ${MODES:-1:1 50:1 50:16}"
for size in ${SIZES:-100 10000 1000000}; do
  for port in "$theirs" "$ours"; do
    valkey-cli -p "$port" flushall >/dev/null
    fill "$port" "$size"
  done
  compare hset rooms __rand_int__ twenty-bytes-of-room
  compare hget rooms __rand_int__
  compare zadd board __rand_int__ __rand_int__
  compare zincrby board 1 __rand_int__
  compare zrank board __rand_int__
  compare zrevrange board 0 99 withscores
  compare rpush queue twenty-bytes-of-a-job
  compare lpop queue
done
size=100000 # Now that of the keys, each a hash of one field.
compare hincrby player:__rand_int__ gold 1
compare hgetall player:__rand_int__

echo "a hash of 10,000 rooms, from six connections to each of eight gateways"
valkey-cli -p "$ours" flushall >/dev/null
fill "$ours" $((size = 10000))
for ((port = ours + 1; port <= ours + 8; port++)); do
  "$tessera" gateway --no-password --port "$port" --threads 1 >/dev/null &
  timeout 10 sh -c "until valkey-cli -p $port ping >/dev/null 2>&1; do sleep 0.1; done"
done
for ((round = 0; round < ${ROUNDS:-2}; round++)); do
  began=$(date +%s%N) writers=()
  for ((port = ours + 1; port <= ours + 8; port++)); do
    load "$port" -c 6 -n 5000 hset rooms __rand_int__ twenty-bytes-of-room >/dev/null &
    writers+=($!)
  done
  wait "${writers[@]}"
  echo "$((8 * 5000 * 10 ** 9 / ($(date +%s%N) - began))) writes a second"
done
