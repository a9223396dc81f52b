#!/usr/bin/env bash
# Runs the benchmarks of docs/benchmarks.md, each on a cluster of its own, and prints a line for each result.
#
#   benchmarks/all.sh [PART...]
#
# The parts are: compare failover rebuild memory sizes churn contention idle calls. The default is all of them.
# A further part, growth, must be named.
# TESSERA names the program, and VALKEY the Valkey server or its folder.
set -uo pipefail

tessera=${TESSERA:-$(dirname "$0")/../build/release/bin/tessera}
exit_code=0

run() {
  echo "\$ tessera $*"
  "$tessera" "$@" || exit_code=$?
  ((exit_code < 128)) || exit "$exit_code"
}

part() {
  case $1 in
    compare) run compare --cases all ${VALKEY:+--valkey "$VALKEY"} ;;
    failover)
      for victim in home standby blocks; do
        for fault in kill silence; do run measure failover --victim "$victim" --fault "$fault"; done
      done
      run measure failover --fault kill-with-keeper
      ;;
    rebuild) # Over 4 GB on the dead server, rebuilt at full speed and then paced to last a minute.
      run measure failover --keys 23000000 --memory 7GiB -- --prefault
      run measure failover --keys 23000000 --memory 7GiB -- --prefault --rebuild-mib-per-s 64
      ;;
    growth) # From 0.1 GB to over 8 GB on the dead server. It takes 55 GB, so it is not in the default.
      for keys in 300000 3000000 10000000 30000000; do
        run measure failover --servers 6 --code 4+1 --rate 77500 --keys "$keys"
      done
      ;;
    sizes)
      run measure sizes
      run measure sizes --sizes 8 --keys 8000000 --steps 8
      ;;
    contention)
      run measure counter
      run measure poller
      ;;
    memory | churn | idle | calls) run measure "$1" ;;
    *)
      echo "unknown part: $1" >&2
      exit 2
      ;;
  esac
}

(($# > 0)) || set -- compare failover rebuild memory sizes churn contention idle calls
for name; do part "$name"; done
exit "$exit_code"
