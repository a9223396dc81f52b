#!/usr/bin/env bash
# run.sh CHECKOUT [UNIT...] runs the tests in a checkout of Valkey against a gateway on a local cluster of its own.
# It needs tclsh and `./run build`. Valkey's runner wants a built checkout, or VALKEY_BIN_DIR.
# VERBOSE=1 shows why each test was skipped.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
checkout=$(realpath "${1:?usage: run.sh CHECKOUT [UNIT...]}")
shift
(($# > 0)) || set -- type/string type/incr type/hash type/set keyspace expire scan multi scripting
tessera=$here/../../../build/release/bin/tessera
export VALKEY_BIN_DIR=${VALKEY_BIN_DIR:-$checkout/src}

work=$(mktemp -d)
gateway=
clean_up() {
  [[ -z $gateway ]] || kill "$gateway" || true
  "$tessera" down --dir "$work/cluster" >/dev/null
  rm -rf "$work"
}
trap clean_up EXIT
cd "$work"
# Links, so that the runner's files stay out of the checkout.
cp -rs "$checkout/tests" tests
cp "$here/adapter.tcl" tests/unit/adapter.tcl

"$tessera" up --dir cluster --memory 256MiB >/dev/null
mkfifo output
"$tessera" gateway --config cluster/cluster.toml --port 0 --threads 2 >output &
gateway=$!
read -r listening <output

code=0
for unit in "$@"; do
  UNIT=$unit tclsh tests/test_helper.tcl --host 127.0.0.1 --port "${listening##*:}" --single unit/adapter --clients 1 \
    --timeout 40 --singledb --ignore-encoding --ignore-digest --durable --tags "-needs:debug -needs:repl -needs:config-maxmemory" \
    2>&1 | sed 's/\x1b\[[0-9;]*m//g' >log || code=1
  grep -a -A2 -E '^\[(err|exception)' log | cut -c 1-250 || true
  [[ -z ${VERBOSE:-} ]] || grep -a '^\[skip' log || true
  printf '%-12s %3d passed, %3d need what is left out, %d failed\n' "$unit" "$(grep -ac '^\[ok' log)" \
    "$(grep -ac '^\[skip' log)" "$(grep -acE '^\[(err|exception)' log)"
done
((code == 0))
