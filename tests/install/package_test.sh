#!/usr/bin/env bash
# package_test.sh BUILD_DIR makes the Debian package, unpacks it outside the checkout, and uses only that.
set -euxo pipefail
here=$(dirname "$(realpath "$0")")
work=$(mktemp -d)
usr=$work/root/usr
clean_up() {
  if [[ -d $work/cluster ]]; then "$usr/bin/tessera" down --dir "$work/cluster"; fi
  rm -rf "$work"
}
trap clean_up EXIT
cd "$work"

cpack --config "$1/CPackConfig.cmake" -B package

# The library's package works alone, and brings neither the servers nor what only they need.
dpkg-deb --extract package/libtessera_*.deb root
[[ ! -e $usr/bin && $(dpkg-deb --field package/libtessera_*.deb Depends) != *libcurl* ]]
PYTHONPATH=$usr/lib/python3/dist-packages /usr/bin/python3 -c 'import tessera'

dpkg-deb --extract package/tessera_*.deb root
[[ $(dpkg-deb --field package/tessera_*.deb Depends) == *libtessera* ]]
[[ $(dpkg-deb --field package/libtessera_*.deb Depends) == *libisal2* ]]
[[ $(ldd "$usr/bin/tessera") == *"libtessera.so.0 => $usr/"* ]]

# The library exports the functions of the C headers, and nothing else.
diff <(nm --dynamic --defined-only --just-symbols "$usr/lib/libtessera.so" | sort) \
  <(grep -h '^TESSERA_API' "$usr"/include/tessera/*.h | grep -Po 'tessera_\w+(?=\()' | sort)

# Every link in the manual leads to a file of the package.
for page in "$usr"/share/doc/tessera/{README.md,CHANGELOG.md,docs/*.md}; do
  for target in $(grep -Po '\]\(\K(?!https?:)[^)#\s]+(?=[)#])' "$page" || true); do
    [[ -e $(dirname "$page")/$target ]]
  done
done

# Each unit gives its program only flags that it takes.
for unit in "$usr"/lib/systemd/system/*.service; do
  read -ra words <<<"$(sed -n 's/^ExecStart=//p' "$unit")"
  for flag in "${words[@]}"; do
    [[ $flag != --* || $("$work/root${words[0]}" "${words[1]/#--*/--help}" --help) == *"$flag"* ]]
  done
done

"$usr/bin/tessera" up --dir cluster --memory 256MiB
export TESSERA_CONFIG=$work/cluster/cluster.toml
"$usr/bin/tessera" bench --keys 20000 --clients 4 --rate 10000 --seconds 2

examples=$usr/share/doc/tessera/examples
read -ra flags <<<"$(PKG_CONFIG_PATH=$usr/lib/pkgconfig pkg-config --cflags --libs tessera)"
strict=(-Wall -Wextra -Wpedantic -Wconversion -Wshadow -Werror)
for compiler in g++ clang++-19; do
  cmake -S "$examples" -B "$compiler" -G Ninja -DCMAKE_CXX_COMPILER="$compiler" -DCMAKE_PREFIX_PATH="$usr"
  cmake --build "$compiler" -j 4
  [[ $("$compiler/example_hello") == sword ]]

  "$compiler" -std=c++17 -fno-exceptions -fno-rtti "${strict[@]}" "$examples/purchase.cpp" "${flags[@]}" -o purchase
  "$usr/bin/tessera" put player:bo "gold 1"
  [[ $(./purchase bo hat 1 "$compiler") == bought ]]
done

gcc -std=c99 "${strict[@]}" "$here/hello.c" "${flags[@]}" -o hello
[[ $(./hello) == sword ]]
[[ $(PYTHONPATH=$usr/lib/python3/dist-packages /usr/bin/python3 -c \
  'import tessera; print(tessera.Client().get("player:ann"))') == "b'sword'" ]]
