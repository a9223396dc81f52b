#include "sim/probes.h"

#include <array>
#include <vector>

#include "base/check.h"

namespace tessera::sim {
namespace {

using namespace std::string_view_literals;

std::vector<ProbeWatch*>& watches() {
  static std::vector<ProbeWatch*> all;
  return all;
}

}  // namespace

std::span<const std::string_view> probe_names() {
  static constexpr auto kNames = std::to_array({
#include "TESSERA_PROBE.inc"
  });
  return kNames;
}

std::span<const std::string_view> mutant_names() {
  static constexpr auto kNames = std::to_array({
#include "TESSERA_MUTANT.inc"
  });
  return kNames;
}

ProbeWatch::ProbeWatch(std::function<void(std::string_view)> action) : action_(std::move(action)) {
  watches().push_back(this);
  hooks.on_probe = [](std::string_view name) {
    for (const ProbeWatch* watch : watches()) watch->action_(name);
  };
}

ProbeWatch::~ProbeWatch() { std::erase(watches(), this); }

}  // namespace tessera::sim
