#!/usr/bin/env bash
# Shows what a continuous backup costs, and how far it falls behind. Two clusters run the same load at the same time, so
# that the machine's other work slows both alike. They take turns to have the backup.
#
#   benchmarks/continuous-backup.sh [FLAGS OF BENCH]
#
# The default load is the main job. ROUNDS says how often to run it, SECONDS_EACH for how long, and TMPDIR picks the disk.
set -euo pipefail
tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}
read -ra up_flags <<<"${UP_FLAGS:---servers 8 --code 6+1 --memory 1GiB --prefault}"
seconds=${SECONDS_EACH:-8}

# shellcheck source=benchmarks/scratch.sh
source "$(dirname "$0")/scratch.sh"

# The CPU time of some processes so far, in hundredths of a second.
ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{sum += $14 + $15} END {print sum + 0}'; }
metric() { curl -s "http://$address/metrics" | awk -v name="tessera_backup_$1" '$1 == name {print $2}'; }

# load CLUSTER FLAGS... leaves the start and the final check of the load out of the servers' time.
load() {
  local servers before used
  mapfile -t servers < <(cat "$1"/pids/{memd,keeper}-*)
  "$tessera" bench --config "$1/cluster.toml" --no-load --json --warmup 1 --seconds $((seconds + 1)) "${@:2}" >"$1.json" 2>/dev/null &
  sleep 2
  before=$(ticks "${servers[@]}")
  sleep "$seconds"
  used=$(($(ticks "${servers[@]}") - before))
  wait $!
  python3 - "$1.json" $used "$seconds" <<'END'
import json, sys
result, ticks, seconds = json.load(open(sys.argv[1])), int(sys.argv[2]), int(sys.argv[3])
print(f"{result['ops']} ops, {result['wrong']} wrong, clients {result['client_cpu_seconds'] / (seconds + 1):.3f} cores,",
      f"servers and keepers {ticks / 100 / seconds:.3f},",
      f"writes' p99 {result['writes']['p99_us']:.0f} us and longest {result['writes']['max_us']:.0f} us")
END
}

clusters=("$dir/cluster" "$dir/other")
for cluster in "${clusters[@]}"; do
  "$tessera" up --dir "$cluster" "${up_flags[@]}" >/dev/null
  "$tessera" bench --config "$cluster/cluster.toml" --seconds 1 "$@" >/dev/null
done
for round in $(seq "${ROUNDS:-4}"); do
  saved=${clusters[round % 2]}
  "$tessera" backup "$dir/backups" --config "$saved/cluster.toml" --continuous --metrics 127.0.0.1:0 2>"$dir/log" &
  backup=$!
  until grep -q "has a restore point" "$dir/log"; do kill -0 $backup && sleep 0.1; done
  # It then merges a large first copy into a whole backup, which is no part of its steady cost.
  while sleep 0.3 && compgen -G "$dir/backups/*.backup.partial-*" >/dev/null; do :; done
  address=$(sed -n 's/.*serving metrics on //p' "$dir/log")
  read -r cpu bytes scans <<<"$(ticks $backup) $(metric bytes_total) $(metric scans_total)"
  while sleep 0.2; do metric age_seconds; done >"$dir/ages" &
  watcher=$!
  load "${clusters[1 - round % 2]}" "$@" >"$dir/without" &
  echo "with:    $(load "$saved" "$@")"
  wait $!
  echo "without: $(<"$dir/without")"
  kill $watcher
  awk "BEGIN {printf \"  backup: %.2f cores, %.0f MB, %d scans, at most %.1f s old\n\", ($(ticks $backup) - $cpu) / 100 / ($seconds + 2), \
    ($(metric bytes_total) - $bytes) / 1e6, $(metric scans_total) - $scans, $(sort -g "$dir/ages" | tail -n 1)}"
  kill $backup
  wait $backup
  rm -r "$dir/backups"
done
