#!/usr/bin/env bash
# fuzz.sh PROGRAM NAME runs one fuzzer for FUZZ_SECONDS. What it finds stays in the current folder.
set -euo pipefail
here=$(dirname "$0")
mkdir -p "corpus/$2"
arguments=("-max_total_time=${FUZZ_SECONDS:-10}" -timeout=20 -verbosity=0 "-artifact_prefix=$PWD/$2-" "corpus/$2")
if [[ -d $here/corpus/$2 ]]; then arguments+=("$here/corpus/$2"); fi
if [[ -f $here/$2.dict ]]; then arguments+=("-dict=$here/$2.dict"); fi
exec "$1" "${arguments[@]}"
