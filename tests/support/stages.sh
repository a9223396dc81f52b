# shellcheck shell=bash
# What `./run test` and `./run soak` do. docs/building.md describes both.

TEST_STAGES=(lint release sim asan sim-asan tsan fuzz repros)
SOAK_PARTS=(scripts chaos quiet seeds)

# The folders of tests/ that run under the sanitizers.
ASAN_FOLDERS=(
  archive backup checker client config etcd format gateway keeper library memd memserver metrics net remote
)
TSAN_FOLDERS=(etcd gateway library memd memserver net)
# Those that start no cluster.
UNIT_FOLDERS=(checker client config format keeper memd memserver metrics model net remote)

LOGS=$PWD/build/logs

# is_among WORD [WORDS...]
is_among() { [[ " ${*:2} " == *" $1 "* ]]; }

# step NAME COMMAND... starts a command in the background, with its output in NAME.log and its verdict in NAME.verdict.
step() {
  STEPS+=("$1")
  (
    local started=$SECONDS verdict=passed
    # Not `if COMMAND`, inside which bash would ignore the failure of all commands but the last.
    set +e
    (set -e && "${@:2}") >"$LOGS/$1.log" 2>&1
    # shellcheck disable=SC2181
    (($? == 0)) || verdict=FAILED
    printf '%-14s %s in %d s\n' "$1" "$verdict" $((SECONDS - started)) | tee "$LOGS/$1.verdict"
  ) &
}

has_passed() { grep -qs ' passed in ' "$LOGS/$1.verdict"; }

begin_steps() {
  install_missing "${BUILD_PACKAGES[@]}" "${LINT_PACKAGES[@]}" "${TEST_PACKAGES[@]}" "${DEB_PACKAGES[@]}"
  STEPS=()
  rm -rf "$LOGS" && mkdir -p "$LOGS"
  # Background commands ignore Ctrl-C, so it is passed on.
  trap 'trap - INT && kill -TERM 0' INT
  say "Each step writes to its own file in $LOGS"
}

# Ends with what failed and why, since the end may be all that a CI service keeps.
end_steps() {
  local name failed=() logs=()
  wait
  for name in "${STEPS[@]}"; do
    logs+=("$LOGS/$name.log")
    has_passed "$name" || failed+=("$name")
  done
  for name in "${failed[@]}"; do
    say "The output of $name"
    grep -aEv '^ +Start +[0-9]+: | Passed +[0-9.]+ sec$|^\[[0-9]+/[0-9]+\] |^right ' "$LOGS/$name.log" || true
  done
  for name in "${failed[@]}"; do
    say "Why $name failed"
    { grep -aE -A3 '[*]{3}(Failed|Timeout|Exception|Not Run)|: Failure$|^FAILED |^E  |error:|^SUMMARY: ' \
      "$LOGS/$name.log" || tail -n 5 "$LOGS/$name.log"; } |
      sed -E '/^ +Start +[0-9]+: | Passed +[0-9.]+ sec$/d; s/[.]{4,}/ /' | cut -c 1-200 | sed -n 1,40p
  done
  say "Summary, after $SECONDS s"
  for name in "${STEPS[@]}"; do cat "$LOGS/$name.verdict"; done
  grep -ahE '^\s+[0-9]+ - .*\((Failed|Timeout|Not Run|.*[Aa]borted|SEGFAULT|ILLEGAL|.*killed)\)$|^FAILED [A-Zr]' \
    "${logs[@]}" | sed -E 's/^\s+[0-9]+ - /FAILED /' | cut -c 1-200 || true
  ((${#failed[@]} == 0)) || echo "FAILED steps: ${failed[*]}"
  # The closing lines of ctest and of the scripts' runner, added up. A step without one counts once.
  for name in "${STEPS[@]}"; do
    awk -v ok="$(has_passed "$name" && echo 1)" '
      /^[0-9]+% tests passed, [0-9]+ tests failed out of [0-9]+$/ { passed = $NF - $4; failed = $4 }
      /^[0-9]+ passed, [0-9]+ failed$/ { passed = $1; failed = $3 }
      END { print (ok && !passed ? 1 : passed + 0), (ok ? 0 : failed ? failed : 1) }' "$LOGS/$name.log"
  done | awk '{ passed += $1; failed += $2 } END { print passed " passed, " failed " failed" }'
  ((${#failed[@]} == 0))
}

# build PRESET [TARGET...]
build() {
  configure "$1" -DTESSERA_TESTS=ON
  cmake --build "build/$1" -j "$JOBS" ${2:+--target} "${@:2}"
}

# sources PATTERN...
sources() {
  local pattern
  for pattern in "$@"; do
    find benchmarks examples include python src testing tests -name "$pattern" -not -path '*/node_modules/*' -print0
  done
}

# tidy PRESET PATTERN [GENERATED...] has a build folder of its own, so that it need not wait for a build. That has no
# precompiled headers, which would hide a missing #include. Two run at once, and only on cores that are idle.
tidy() {
  local folder=build/lint-$1
  configure "$1" -B "$folder" -DTESSERA_TESTS=ON -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON || return
  (($# == 2)) || cmake --build "$folder" --target "${@:3}" || return
  chrt --idle 0 run-clang-tidy-22 -p "$folder" -j $(((JOBS + 1) / 2)) -quiet "$2" 2>&1 |
    { grep -Ev '^(\[ *[0-9]+/|[0-9]+ warnings? generated|$)' || true; }
}

lint_sources() {
  local code=0
  sources '*.h' '*.hpp' '*.c' '*.cpp' | xargs -0 clang-format-19 --dry-run --Werror || code=1
  sources '*.py' | xargs -0 black --quiet --check --diff --config python/pyproject.toml || code=1
  sources '*.py' | xargs -0 flake8 --max-line-length 110 --extend-ignore E203 || code=1
  mypy --config-file python/pyproject.toml --cache-dir build/mypy benchmarks python tests/repros/run.py || code=1
  sources '*.sh' | xargs -0 shellcheck run .ci/run || code=1
  return "$code"
}

# For ctest to deal out. With fewer than four cores, each counts several times, so that every test fits.
list_cores() {
  python3 -c 'import json, os
cores = sorted(os.sched_getaffinity(0))
each = [{"id": str(core), "slots": -(-4 // len(cores))} for core in cores]
print(json.dumps({"version": {"major": 1, "minor": 0}, "local": [{"cores": each}]}))'
}

# check FOLDER runs all the tests that ctest finds there.
check() {
  local reports=$PWD/$1/reports scratch code=0
  # A cluster survives the death of a keeper, so a sanitizer's report on one would fail no test by itself.
  rm -rf "$reports" && mkdir "$reports"
  local -x ASAN_OPTIONS=log_path=$reports/asan TSAN_OPTIONS=log_path=$reports/tsan
  local -x UBSAN_OPTIONS=log_path=$reports/ubsan:print_stacktrace=1
  scratch=$(mktemp -d)
  chmod 755 "$scratch" # One script acts as another user.
  list_cores >"$scratch/cores.json"
  TMPDIR=$scratch ctest --test-dir "$1" -j "$JOBS" --output-on-failure --no-tests=error \
    --resource-spec-file "$scratch/cores.json" --timeout $((600 + ${FUZZ_SECONDS:-0})) || code=1
  rm -rf "$scratch"
  if grep -r '' "$reports" --no-filename; then code=1; fi
  return "$code"
}

build_and_check() {
  build "$1"
  check "build/$1"
}

# Gives way to the simulator's tests, some of which are long and cannot be split.
in_spare_time() {
  renice -n 5 -p "$BASHPID" >/dev/null
  "$@"
}

# list_tests STAGE... prints a file for ctest, with the tests of those stages that run real processes. One list for all
# keeps every core in use until the end.
list_tests() {
  local name
  if is_among release "$@" && has_passed build-release; then echo "subdirs(../release)"; fi
  if has_passed build-asan; then printf 'subdirs(../asan/tests/%s)\n' "${ASAN_FOLDERS[@]}"; fi
  if has_passed build-tsan; then printf 'subdirs(../tsan/tests/%s)\n' "${TSAN_FOLDERS[@]}"; fi
  if has_passed build-fuzz; then echo "subdirs(../fuzz/tests/fuzz)"; fi
  if is_among repros "$@" && has_passed build-release; then
    tests/repros/run.py --list test | while read -r name; do
      echo "add_test(repros.$name \"$PWD/tests/repros/run.py\" $name --show-output)"
      echo "set_tests_properties(repros.$name PROPERTIES LABELS repros PROCESSORS 2 COST 2 WORKING_DIRECTORY \"$PWD\")"
    done
  fi
}

check_processes() {
  rm -rf build/processes && mkdir build/processes
  list_tests "$@" >build/processes/CTestTestfile.cmake
  check build/processes
}

# Three steps run at once, so that two fill the cores while one links or ends. More would only take more memory.
busy_step() {
  while (($(jobs -pr | wc -l) >= 3)); do wait -n || true; done
  step "$@"
}

# First come the builds and the simulator. The tests that watch the clock mostly sleep on their cores, so clang-tidy runs
# beside them. It gives way to them, and leaves them the disk.
run_test() {
  local name
  (($# > 0)) || set -- "${TEST_STAGES[@]}"
  for name in "$@"; do is_among "$name" "${TEST_STAGES[@]}" || refuse; done
  begin_steps
  if is_among lint "$@"; then step lint lint_sources; fi
  for name in sim-asan sim; do
    if is_among "$name" "$@"; then step "$name" build_and_check "$name"; fi
  done
  if is_among release "$@" || is_among repros "$@"; then busy_step build-release in_spare_time build release; fi
  if is_among asan "$@"; then busy_step build-asan in_spare_time build asan "${ASAN_FOLDERS[@]/%/_test}"; fi
  if is_among tsan "$@"; then busy_step build-tsan in_spare_time build tsan "${TSAN_FOLDERS[@]/%/_test}"; fi
  if is_among fuzz "$@"; then busy_step build-fuzz in_spare_time build fuzz fuzz_test; fi
  if [[ ${STEPS[*]} == *build-* ]]; then
    wait
    step processes check_processes "$@"
  fi
  if is_among lint "$@"; then
    step tidy tidy release .
    step tidy-sim tidy sim "^$PWD/(testing|tests)/sim/" testing/sim/TESSERA_{PROBE,MUTANT}.inc
  fi
  end_steps
}

check_units() {
  build release "${UNIT_FOLDERS[@]/%/_test}"
  rm -rf build/units && mkdir build/units
  printf 'subdirs(../release/tests/%s)\n' "${UNIT_FOLDERS[@]}" >build/units/CTestTestfile.cmake
  check build/units
}

run_quick() {
  local changed
  # A pattern for run-clang-tidy, which skips the files that its build does not have.
  changed=$(git diff --name-only --merge-base "${BASE:-main}" && git ls-files --others --exclude-standard)
  changed="(${changed//$'\n'/|})$"
  begin_steps
  step lint lint_sources
  step sim in_spare_time build_and_check sim
  step units check_units
  step tidy tidy release "^$PWD/$changed"
  step tidy-sim tidy sim "^$PWD/(?=(testing|tests)/sim/)$changed" testing/sim/TESSERA_{PROBE,MUTANT}.inc
  end_steps
}

soak_chaos() {
  local seed=$((SOAK_SEED + $2))
  echo "tessera chaos --seconds ${SOAK_CHAOS_SECONDS:=600} --code $1 --seed $seed ${*:3}"
  tests/support/isolated.sh build/release/bin/tessera chaos --seconds "$SOAK_CHAOS_SECONDS" --code "$1" --seed "$seed" \
    --evidence "$LOGS/chaos-failure" "${@:3}"
}

soak_seeds() {
  local seeds=$SOAK_SEED..$((SOAK_SEED + ${SOAK_SEEDS:-20000} - 1))
  echo "tessera-sim --seeds $seeds"
  build/sim/bin/tessera-sim --seeds "$seeds" --jobs "$JOBS" --failures 10
}

# CI always plays the first ten seeds of a story, and any change to the code turns those into ten like these.
soak_stories() {
  build/sim/bin/sim_test odds stories --from "$SOAK_SEED" --seeds 50 --jobs "$JOBS" | sed '/^100%/d'
}

run_soak() {
  local name
  (($# > 0)) || set -- "${SOAK_PARTS[@]}"
  for name in "$@"; do is_among "$name" "${SOAK_PARTS[@]}" || refuse; done
  begin_steps
  install_missing liblua5.4-dev # Release 0.4.0 needs it, and the scripts about upgrades build that.
  say "SOAK_SEED=${SOAK_SEED:=$SRANDOM} repeats the seeds of this run"
  if is_among seeds "$@"; then step build-sim build sim; fi
  if [[ $* != seeds ]]; then step build-release build release; fi
  if is_among scripts "$@"; then step build-earlier env PYTHONPATH=tests/repros python3 -B -m lib.earlier; fi
  wait
  if has_passed build-release; then
    # The long scripts mostly sleep, so they all run at once beside the others.
    if is_among scripts "$@"; then
      step long-scripts tests/repros/run.py long --without test quiet --jobs 64
      step scripts tests/repros/run.py all --without test --jobs $(((JOBS + 1) / 2))
    fi
    if is_among chaos "$@"; then
      # A campaign keeps about four cores busy.
      ((JOBS >= 24)) || wait
      step chaos-4+1 soak_chaos 4+1 1
      ((JOBS >= 24)) || wait
      step chaos-4+2 soak_chaos 4+2 2
      ((JOBS >= 24)) || wait
      step chaos-trades soak_chaos 4+1 3 --trades --least-trades 1000000 --rate 9000
    fi
    wait
    if is_among quiet "$@"; then step quiet-scripts tests/repros/run.py quiet --without test --jobs 1; fi
    wait
  fi
  if has_passed build-sim; then
    step seeds soak_seeds
    step stories soak_stories
  fi
  end_steps
}
