#!/usr/bin/env bash
# fuzz.sh PROGRAM NAME runs one fuzzer for FUZZ_SECONDS. What it finds stays in the current folder.
set -euo pipefail
here=$(dirname "$0")
mkdir -p "corpus/$2"
arguments=(-timeout=20 -verbosity=0 "-artifact_prefix=$PWD/$2-" "corpus/$2" "-max_total_time=${FUZZ_SECONDS:-10}")
# The test suite tries the same inputs in each run, and `./run fuzz` looks for new ones.
[[ -n ${FUZZ_SECONDS:-} ]] || arguments+=(-seed=1)
if [[ -d $here/corpus/$2 ]]; then arguments+=("$here/corpus/$2"); fi
if [[ -f $here/$2.dict ]]; then arguments+=("-dict=$here/$2.dict"); fi
exec "$1" "${arguments[@]}"
