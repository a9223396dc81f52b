// Child processes, and what a process costs.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "bench/shared.h"
#include "bench/system.h"

namespace tessera::bench {

// Forked processes that end with this object, or with their parent. The parent must have one thread.
class Crew {
 public:
  Crew() = default;
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  ~Crew();

  pid_t start(const std::function<void()>& work);
  pid_t start_program(const std::vector<std::string>& command);

  // Whether any still runs. Throws what one of them threw, or that one died.
  bool check();
  void join();
  const std::vector<pid_t>& running() const { return running_; }

 private:
  struct Thrown {
    FirstMessage message;
    int exit_code;
  };

  Shared<Thrown> thrown_;
  std::vector<pid_t> running_;
};

// User and kernel time of all the process's threads, from the scheduler's own nanosecond count. Nothing once
// the process is gone.
std::optional<double> cpu_seconds(pid_t pid);
double resident_bytes(pid_t pid);

}  // namespace tessera::bench
