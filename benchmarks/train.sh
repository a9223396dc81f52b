#!/usr/bin/env bash
# Makes packaging/library.profdata, the profile by which a release compiles the client library. It builds a library
# that counts its branches, and runs the usual loads through that. The compiler takes any other branch for a rare one.
#
#   cmake --preset release -DTESSERA_TESTS=ON && cmake --build build/release && benchmarks/train.sh
#
# It needs libclang-rt-19-dev, four cores and about two minutes after the build.
set -euo pipefail
cd "$(dirname "$0")/.."
bin=$PWD/build/release/bin
tessera=$bin/tessera
# shellcheck source=benchmarks/scratch.sh
source benchmarks/scratch.sh

# The counters lie in a mapped file, because the clients of a benchmark end without writing any. That file has no room
# for the targets of indirect calls. The last two options must agree with those in CMakeLists.txt.
counting="-fprofile-generate -mllvm -runtime-counter-relocation"
counting+=" -mllvm -disable-vp -mllvm -static-func-full-module-prefix=false"
cmake --preset release -B build/train --log-level=WARNING -DTESSERA_CLIENT_ONLY=ON \
  -DCMAKE_INTERPROCEDURAL_OPTIMIZATION_RELEASE=OFF -DCMAKE_CXX_FLAGS="$counting -Qunused-arguments" >/dev/null
cmake --build build/train

train() { LD_LIBRARY_PATH=$PWD/build/train/lib LLVM_PROFILE_FILE=$dir/%p%c.profraw "$@" >/dev/null; }
# It takes the number of clients, the seconds, and other flags.
load() { train "$tessera" bench --keys 200000 --rate 77500 --clients "$1" --seconds "$2" "${@:3}"; }

"$tessera" up --dir "$dir/cluster" --servers 8 --code 6+1 >/dev/null
sed '1i encryption = "always"' "$TESSERA_CONFIG" >"$dir/cluster/encrypted.toml"
load 16 20
load 4 10 --no-load --config "$dir/cluster/encrypted.toml"
load 16 3 --no-load --reads 0.5 --zipf 0 --expiring 0.3 --ttl-ms 600000
load 16 4 --no-load --shift-seconds 1
load 4 3 --no-load --io-thread
load 2 3 --no-load --shape closed --in-flight 1
load 2 1 --no-load --shape closed --deletes 0.2
train "$tessera" measure calls --seconds 0.2
train "$bin/transaction_speed" cost
llvm-profdata-19 merge --sparse "$dir"/*.profraw -o packaging/library.profdata
