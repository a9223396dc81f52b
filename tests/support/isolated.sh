#!/usr/bin/env bash
# isolated.sh COMMAND... runs a test in namespaces of its own. So no other test can take the port of a node that is down,
# no packet leaves, and no process outlives it. It runs on the cores that ctest has dealt it, if any.
set -euo pipefail
export PATH=$PATH:/usr/sbin:/sbin
cores=$(env | sed -n 's/^CTEST_RESOURCE_GROUP_[0-9]*_CORES=id:\([0-9]*\),.*/\1/p' | paste -s -d ,)
as_user=()
((EUID == 0)) || as_user=(--map-current-user --keep-caps)
# The shell stays as the first process, which has to reap orphans and gets no signal that it does not handle.
# shellcheck disable=SC2016
exec ${cores:+taskset -c "$cores"} setpriv --pdeathsig KILL \
  unshare "${as_user[@]}" --net --pid --mount-proc --kill-child sh -c 'ip link set lo up && "$@"; exit $?' init "$@"
