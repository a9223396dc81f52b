// A tessera-memd process for one test, and a caller's link to it.
#pragma once

#include <optional>

#include "net/loop.h"
#include "support/process.h"
#include "verbs/link.h"

namespace tessera::memserver {

class RunningServer {
 public:
  static constexpr const char* kSecret = "the secret of a running server";

  explicit RunningServer(const support::Arguments& flags = {}) {
    support::write_file(secret_file(), kSecret);
    support::Arguments command{support::program("tessera-memd"),
                               "--listen",
                               "127.0.0.1:0",
                               "--memory",
                               "32MiB",
                               "--secret-file",
                               secret_file()};
    command.insert(command.end(), flags.begin(), flags.end());
    process_.emplace(command);
    if (!support::eventually([&] { return process_->out().ends_with('\n') || !process_->running(); }) ||
        !process_->running())
      throw std::runtime_error("the server did not start: " + process_->err());
    const std::string line = process_->out();
    address_ = line.substr(line.rfind(' ') + 1);
    address_.pop_back();
  }

  std::string secret_file() const { return dir_.path() / "secret"; }
  const std::string& address() const { return address_; }
  const support::Process& process() const { return *process_; }

 private:
  support::TempDir dir_;
  std::optional<support::Process> process_;
  std::string address_;
};

class Caller {
 public:
  Caller(net::Loop& loop, const std::string& address, Secret secret = RunningServer::kSecret)
      : loop_(loop), sender_(loop, std::move(secret), 60s), link_(sender_, address, 0) {}

  // Sends the verbs that `build` adds, and returns whether all were answered.
  bool round(const std::function<void(Round&, Link&)>& build) { return loop_.run(await_round(build)); }

  bool ping() {
    return round([](Round& round, Link& link) { round.ping(link); });
  }
  bool write(uint64_t offset, Bytes bytes) {
    return round([&](Round& round, Link& link) { round.write(link, RegionOffset{offset}, bytes); });
  }
  std::optional<std::string> read(uint64_t offset, size_t length) {
    std::string bytes(length, '\0');
    if (!round([&](Round& round, Link& link) { round.read(link, RegionOffset{offset}, bytes); }))
      return std::nullopt;
    return bytes;
  }

  Link& link() { return link_; }

 private:
  Task<bool> await_round(const std::function<void(Round&, Link&)>& build) {
    Round round;
    build(round, link_);
    co_return co_await round;
  }

  net::Loop& loop_;
  SendScheduler sender_;
  Link link_;
};

}  // namespace tessera::memserver
