# shellcheck shell=bash
# Sourced by scripts that keep clusters in folders of $dir, the first in $dir/cluster. They are stopped and removed when they end.
dir=$(mktemp -d)
export TESSERA_CONFIG=$dir/cluster/cluster.toml
clean_up() {
  jobs -p | xargs -r kill || true
  for file in "$dir"/*/cluster.toml; do "${tessera:?}" down --dir "${file%/*}" >/dev/null || true; done
  rm -rf "$dir"
}
trap clean_up EXIT
