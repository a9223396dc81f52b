#!/usr/bin/env bash
# Shows how long backups hold up a client that makes one write at a time: with no backup, beside whole backups that
# follow each other without a pause, and beside a continuous one.
#
#   benchmarks/backup-delay.sh
#
# KEYS says how many values of 1,200 bytes the cluster holds, ROUNDS how often to run each, and TMPDIR picks the disk.
set -euo pipefail
tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}

# shellcheck source=benchmarks/scratch.sh
source "$(dirname "$0")/scratch.sh"

write() {
  "$tessera" bench --key-prefix lone: --keys 1000 --clients 1 --shape closed --in-flight 1 --reads 0 --warmup 1 --seconds 4 --json 2>/dev/null |
    python3 -c 'import json, sys; r = json.load(sys.stdin); print(sys.argv[1], r["ops"], "writes, p99.9", r["p999_us"] // 1, "us, longest", r["max_us"] // 1, "us")' "$1"
}

"$tessera" up --dir "$dir/cluster" --servers 8 --code 6+1 --prefault >/dev/null
"$tessera" bench --keys "${KEYS:-500000}" --seconds 1 >/dev/null
for _ in $(seq "${ROUNDS:-3}"); do
  write "no backup: "

  write "whole:     " &
  while kill -0 $! 2>/dev/null; do "$tessera" backup "$dir/whole" --overwrite 2>/dev/null >&2; done
  wait $!

  "$tessera" backup "$dir/folder" --continuous 2>/dev/null &
  write "continuous:"
  kill $!
  wait $!
done
