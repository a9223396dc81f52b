// tessera-memd: serves one region of memory, on one thread, until it is killed.
#include <sys/mman.h>
#include <systemd/sd-daemon.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "memserver/server.h"
#include "net/descriptor.h"
#include "net/loop.h"
#include "net/service.h"

namespace tessera::memserver {
namespace {

constexpr uint64_t kHugePageBytes = 2 * kMiB;
// Holds the replies to 200 READs of a typical record. More would keep clients waiting behind a keeper.
constexpr size_t kTurnBytes = 256 * kKiB;
constexpr int kBadUsage = 2;

struct Flags {
  std::string listen = "127.0.0.1:7100";
  uint64_t memory_bytes = kGiB;
  std::string secret_file;
  bool prefault = false;
  uint32_t spin_us = 0;
};

MutableBytes map_region(uint64_t bytes, bool prefault) {
  const std::string what = "cannot allocate " + std::to_string(bytes) + " bytes";
  size_t space = bytes + kHugePageBytes;
  void* start = ::mmap(nullptr, space, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) net::or_throw(-1, what);
  std::align(kHugePageBytes, bytes, start, space);
  // With small pages nearly every verb would also miss the TLB.
  ::madvise(start, bytes, MADV_HUGEPAGE);
  // Writing a core file would keep the port open, and so delay the failover.
  ::madvise(start, bytes, MADV_DONTDUMP);
  if (prefault) net::or_throw(::madvise(start, bytes, MADV_POPULATE_WRITE), what);
  return {static_cast<char*>(start), bytes};
}

[[noreturn]] void serve(const Flags& flags) {
  net::allow_many_connections();
  std::string secret = net::read_own_secret(flags.secret_file);
  net::Loop loop;
  Server server(loop, map_region(flags.memory_bytes, flags.prefault), std::move(secret), kTurnBytes);
  const auto listener = loop.listen(flags.listen, [&](const net::OpenStream& open) { server.accept(open); });
  std::cout << "listening on " << flags.listen.substr(0, flags.listen.rfind(':')) << ':' << listener->port()
            << '\n'
            << std::flush;
  ::sd_notify(0, "READY=1");
  for (;;) {
    loop.turn();
    for (Time heard = loop.now(); loop.now() - heard < flags.spin_us * 1us;) {
      if (loop.turn(0ns)) heard = loop.now();
    }
  }
}

int run(int argc, char** argv) {
  Flags flags;
  CLI::App app("A Tessera memory server: READ, WRITE and CAS on one region of memory.", "tessera-memd");
  app.set_version_flag("--version", TESSERA_VERSION);
  app.add_option("--listen", flags.listen, "HOST:PORT. Port 0 picks a free one")->capture_default_str();
  app.add_option("--memory", flags.memory_bytes, "The size of the region")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(kMiB, kGiB * kMiB).description(""))
      ->default_str("1GiB");
  app.add_option("--secret-file", flags.secret_file, "A file that holds the cluster's secret")->required();
  app.add_flag("--prefault", flags.prefault, "Take all the memory now, and not as it is first written");
  app.add_option("--spin-us", flags.spin_us,
                 "Stay awake this long after each message, to answer the next sooner")
      ->capture_default_str();
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadUsage;
  }
  serve(flags);
}

}  // namespace
}  // namespace tessera::memserver

int main(int argc, char** argv) {
  try {
    return tessera::memserver::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "tessera-memd: " << error.what() << '\n';
    return tessera::memserver::kBadUsage;
  }
}
