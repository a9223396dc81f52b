// The probes and mutants that the shipping code declares, and who listens to the probes.
#pragma once

#include <functional>
#include <span>
#include <string_view>

namespace tessera::sim {

// Both sorted. The build collects them from the sources.
std::span<const std::string_view> probe_names();
std::span<const std::string_view> mutant_names();

// Calls a function at each probe, for as long as it lives.
class ProbeWatch {
 public:
  explicit ProbeWatch(std::function<void(std::string_view)> action);
  ProbeWatch(const ProbeWatch&) = delete;
  ProbeWatch& operator=(const ProbeWatch&) = delete;
  ~ProbeWatch();

 private:
  std::function<void(std::string_view)> action_;
};

}  // namespace tessera::sim
