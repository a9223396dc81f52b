// Runs programs for tests and for `tessera chaos`. Whatever goes wrong in the set-up throws.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <ostream>
#include <string>
#include <vector>

namespace tessera::rig {

using Arguments = std::vector<std::string>;

struct Ran {
  int code = 0;  // 128 + the signal, if one ended it.
  std::string out;
  std::string err;

  friend std::ostream& operator<<(std::ostream& to, const Ran& ran) {
    return to << "exit code " << ran.code << "\n" << ran.out << ran.err;
  }
};

// Sends SIGSTOP, and returns once every thread of the process has stopped.
void freeze(pid_t pid);

// A child process. It is killed if it still runs when this is destroyed, or when the calling thread ends.
class Process {
 public:
  explicit Process(const Arguments& command, const std::string& input = "");
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }
  bool running() const;
  void signal(int number) const;
  // What it has written so far.
  std::string out() const;
  std::string err() const;
  // Throws if it takes five minutes.
  Ran wait();

 private:
  std::string name_;
  int out_;
  int err_;
  pid_t pid_ = 0;
};

inline Ran run(const Arguments& command, const std::string& input = "") {
  return Process(command, input).wait();
}

// Asks every few milliseconds, and returns whether the answer became yes in time.
[[nodiscard]] bool eventually(const std::function<bool()>& condition,
                              std::chrono::seconds limit = std::chrono::seconds(60));

std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, const std::string& text);

// An empty folder, which goes with this object.
class TempDir {
 public:
  TempDir();
  TempDir(const TempDir&) = delete;
  TempDir& operator=(const TempDir&) = delete;
  ~TempDir();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace tessera::rig
