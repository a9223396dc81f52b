#!/usr/bin/env bash
# Times a backup, and its restore into a new cluster, and shows the memory that each took.
#
#   benchmarks/backup.sh [FLAGS OF BACKUP AND RESTORE]
#
# It needs redis-benchmark and GNU time. LOADS lists the loads as VALUE_BYTES:WRITES, UP_FLAGS shapes the
# clusters, and TMPDIR picks the disk.
set -euo pipefail
tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}
read -ra up_flags <<<"${UP_FLAGS:---servers 8 --code 6+1 --memory 1GiB --prefault}"

dir=$(mktemp -d)
export TESSERA_CONFIG=$dir/cluster/cluster.toml
gateway=
down() {
  [[ -z $gateway ]] || { kill "$gateway" && wait "$gateway"; } || true
  gateway=
  [[ ! -d $dir/cluster ]] || "$tessera" down --dir "$dir/cluster" >/dev/null
  rm -rf "$dir/cluster"
}
trap 'down; rm -rf "$dir"' EXIT
up() { "$tessera" up --dir "$dir/cluster" "${up_flags[@]}" >/dev/null; }
timed() { command time -f '  at most %M KiB of memory' "$tessera" "$@"; }

for load in ${LOADS:-100:8000000 1200:2000000 4194304:500}; do
  IFS=: read -r bytes writes <<<"$load"
  echo "values of $bytes bytes"
  up
  coproc "$tessera" gateway --no-password --port 0 --unordered --timeout-ms 30000
  gateway=$COPROC_PID
  read -r listening <&"${COPROC[0]}"
  redis-benchmark -h 127.0.0.1 -p "${listening##*:}" -t set -d "$bytes" -n "$writes" -r 2000000000 -c 8 \
    -P $((bytes > 100000 ? 1 : 200)) -q >/dev/null
  timed backup "$dir/backup" "$@"
  down
  up
  timed restore "$dir/backup" "$@"
  down
  rm "$dir/backup"
done
