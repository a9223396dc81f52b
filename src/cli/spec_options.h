// The flags that shape a cluster, which `up`, `create` and `tune` share.
#pragma once

#include <CLI/App.hpp>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "format/spec.h"

namespace tessera::cli {

// One flag for each field of Tuning.
class TuningOptions {
 public:
  void add_to(CLI::App& command);
  bool empty() const { return given_.empty(); }
  // Changes only the fields whose flags were given.
  void apply(Tuning& tuning) const;

 private:
  std::map<size_t, uint64_t> given_;
};

nlohmann::ordered_json tuning_json(const Tuning& tuning);
std::string tuning_text(const Tuning& tuning);

class SpecOptions {
 public:
  void add_to(CLI::App& command);
  // Ends the command if no cluster can have this shape.
  Spec plan(std::vector<ServerSpec> servers, uint64_t region_bytes) const;
  // Unless the servers name groups, deals them into so many, or with 0 into the usual number.
  void group(std::span<ServerSpec> servers, uint32_t groups) const;

 private:
  uint32_t k_ = 4;
  uint32_t m_ = 1;
  uint32_t shards_ = 0;
  uint32_t most_shards_ = 0;
  uint64_t log_bytes_ = 0;
  std::optional<uint32_t> lease_ms_;
  TuningOptions tuning_;
};

// The rack that an operator means by this text, which leaves out spaces at its ends. Ends the command if no
// rack can have that name.
std::string rack_named(const std::string& text);

// Adds --code.
void add_code_option(CLI::App& command, uint32_t& k, uint32_t& m);

// Adds a flag that takes a size such as 256MiB.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                             const std::string& help);

}  // namespace tessera::cli
