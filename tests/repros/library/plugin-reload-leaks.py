#!/usr/bin/env python3
# Marks: test
"""A game that loads and unloads a plug-in which uses Tessera, and closes its client each time, does not
grow with each reload.

The library's pool is never freed (src/base/pool.cpp:38), and the library is not marked nodelete, so
each load starts another.
"""

import subprocess

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, verdict

RELOADS, LIB = 40, BIN.parent / "lib"
PLUGIN = r"""
#include <tessera/tessera.hpp>

extern "C" __attribute__((visibility("default"))) int play() {
  tessera::Client client;
  const std::string replay(1 << 20, 'r');
  return client.put("match:7", replay).found() && client.get("match:7").value == replay;
}
"""
HOST = r"""
#include <dlfcn.h>
#include <cstdio>
#include <fstream>
#include <string>
#include <thread>

long resident_mib() {
  long size, pages;
  std::ifstream("/proc/self/statm") >> size >> pages;
  return pages / 256;
}

int main(int argc, char** argv) {
  if (argc > 3) dlopen(argv[3], RTLD_NOW);  // The control keeps the library loaded.
  long before = 0, wrong = 0;
  for (int n = -5; n < std::stoi(argv[2]); ++n) {
    if (n == 0) before = resident_mib();
    void* const plugin = dlopen(argv[1], RTLD_NOW);
    if (plugin == nullptr) return std::puts(dlerror()), 1;
    std::thread([&] { wrong += !reinterpret_cast<int (*)()>(dlsym(plugin, "play"))(); }).join();
    dlclose(plugin);
  }
  std::printf("{\"grown\": %ld, \"wrong\": %ld}\n", resident_mib() - before, wrong);
}
"""

with Cluster(memory="256MiB") as cluster:
    plugin, host = cluster.dir / "plugin.so", cluster.dir / "host"
    compiler = ["clang++-19", "-std=c++17", "-O1", "-pthread", "-xc++", "-"]
    subprocess.run(
        [
            *compiler,
            "-shared",
            "-fPIC",
            "-fvisibility=hidden",
            f"-I{CHECKOUT}/include",
            f"-L{LIB}",
            f"-Wl,-rpath,{LIB}",
            "-ltessera",
            "-o",
            plugin,
        ],
        input=PLUGIN,
        text=True,
        check=True,
    )
    subprocess.run([*compiler, "-o", host], input=HOST, text=True, check=True)
    result = cluster.output(host, plugin, RELOADS, *([LIB / "libtessera.so"] if CONTROL else []))
verdict(
    result["grown"] < 32 and not result["wrong"],
    f"the process grew by {result['grown']} MiB over {RELOADS} reloads",
)
