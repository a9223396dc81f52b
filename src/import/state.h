// The folder in which an import keeps its phase. It stops a command that is run again by mistake from
// copying a store that is out of date over the one in use. It also carries the request for a cutover.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "net/descriptor.h"

namespace tessera::importer {

struct State {
  std::string valkey;                // The address that the command was given.
  std::set<std::string> valkey_ids;  // By these it is known under another address.
  uint64_t cluster_id = 0;
  bool cut_over = false;  // Tessera is now the store in use.
  std::string refusal;    // Of the last request for a cutover.
};

class StateFolder {
 public:
  explicit StateFolder(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }
  // Closed if an import is running, which keeps the lock to its end.
  net::Descriptor try_lock() const;

  std::optional<State> load() const;
  void store(const State& state) const;

  void request_cutover() const;
  bool cutover_requested() const { return std::filesystem::exists(path_ / "cutover"); }
  void end_request() const { std::filesystem::remove(path_ / "cutover"); }

 private:
  std::filesystem::path path_;
};

}  // namespace tessera::importer
