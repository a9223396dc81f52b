#include "cli/spec_options.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <regex>
#include <set>
#include <variant>

#include "admin/grouping.h"
#include "command/options.h"
#include "config/config.h"
#include "format/vote_only.h"

namespace tessera::cli {
namespace {

struct TuningField {
  const char* name;
  std::variant<uint32_t Tuning::*, uint64_t Tuning::*> member;
  uint64_t least;
  uint64_t most;
  const char* help;

  uint64_t of(const Tuning& tuning) const {
    return std::visit([&](auto each) -> uint64_t { return tuning.*each; }, member);
  }
  std::string flag() const { return "--" + std::regex_replace(name, std::regex("_"), "-"); }
};

constexpr uint32_t kHourMs = 3'600'000;

constexpr auto kTuningFields = std::to_array<TuningField>({
    {"homes", &Tuning::homes, 1, kMaxGroupServers, "How many servers of a group share its indexes and logs"},
    {"keys", &Tuning::keys, 0, uint64_t{1} << 42,
     "Make room in the indexes for so many keys, ahead of their load"},
    {"survive_racks", &Tuning::survive_racks, 0, kMaxColumns,
     "Refuse any layout that would not survive the loss of so many racks, or zones"},
    {"silence_ms", &Tuning::silence_ms, 20, kHourMs, "Until a silent server is dropped"},
    {"open_chunk_ms", &Tuning::open_chunk_ms, 30, kHourMs, "Until a client that holds up the log is cut"},
    {"fold_age_ms", &Tuning::fold_age_ms, 1, kHourMs, "The longest that a record waits in the log"},
    {"garbage_percent", &Tuning::garbage_percent, 1, 1000,
     "Dead bytes left uncleaned under load, over live ones"},
    {"rebuild_mib_per_s", &Tuning::rebuild_mib_per_s, 0, 1'000'000,
     "Pace of a group's rebuilds and moves; 0 is no limit"},
    {"link_mbit", &Tuning::link_mbit, 0, 10'000'000, "The speed of each server's link; 0 is unknown"},
    {"rebuild_least_percent", &Tuning::rebuild_least_percent, 0, 100,
     "Of a known link, what a rebuild takes however busy it is"},
    {"rebuild_most_percent", &Tuning::rebuild_most_percent, 1, 100,
     "The most that it takes; 100 is no limit"},
    {"scrub_interval_s", &Tuning::scrub_interval_s, 0, 365 * 86'400,
     "Between scrubs; 0 scrubs only on demand"},
    {"fold_paused", &Tuning::fold_paused, 0, 1, "For tests: 1 stops folding, so the logs fill and puts fail"},
});
static_assert(kTuningFields.size() == 13 && sizeof(Tuning) == 64, "list every field above");

// Prometheus refuses a whole page for one label that is not.
bool is_utf8(const std::string& text) {
  const nlohmann::json string = text;
  using Handler = nlohmann::json::error_handler_t;
  return string.dump(-1, ' ', false, Handler::ignore) == string.dump(-1, ' ', false, Handler::replace);
}

}  // namespace

void TuningOptions::add_to(CLI::App& command) {
  for (size_t index = 0; index < kTuningFields.size(); ++index) {
    const TuningField& field = kTuningFields[index];
    command
        .add_option_function<uint64_t>(
            field.flag(), [this, index](uint64_t value) { given_[index] = value; },
            fmt::format("{} (default: {})", field.help, field.of({})))
        ->check(CLI::Range(field.least, field.most).description(""))
        ->group("Tuning");
  }
}

void TuningOptions::apply(Tuning& tuning) const {
  for (const auto& [index, value] : given_)
    std::visit([&](auto member) { tuning.*member = value; }, kTuningFields[index].member);
}

nlohmann::ordered_json tuning_json(const Tuning& tuning) {
  nlohmann::ordered_json object;
  for (const TuningField& field : kTuningFields) object[field.name] = field.of(tuning);
  return object;
}

std::string tuning_text(const Tuning& tuning) {
  std::string text;
  for (const TuningField& field : kTuningFields) {
    text += fmt::format("{:<24}{:>11}  {}\n", field.flag(), field.of(tuning), field.help);
  }
  return text;
}

std::string rack_named(const std::string& text) {
  if (!is_name(text) || !is_utf8(text))
    fail(kBadInput, "a rack's name must be UTF-8, of at most 255 bytes, with no control characters");
  return CLI::detail::trim_copy(text);
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                             const std::string& help) {
  return command.add_option(name, bytes, help)
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE");
}

void add_code_option(CLI::App& command, uint32_t& k, uint32_t& m) {
  const auto read_code = [&k, &m](const std::string& code) {
    std::smatch parts;
    if (code.size() <= 5 && std::regex_match(code, parts, std::regex(R"(([1-9]\d?)\+([1-9]\d?))"))) {
      k = std::stoul(parts[1]);
      m = std::stoul(parts[2]);
      if (k + m <= kMaxColumns) return;
    }
    throw CLI::ValidationError("--code",
                               fmt::format("write it like 4+1, with at most {} in all", kMaxColumns));
  };
  command
      .add_option_function<std::string>("--code", read_code,
                                        "Data and parity blocks of a stripe (default: 4+1)")
      ->type_name("K+M");
}

void SpecOptions::add_to(CLI::App& command) {
  add_code_option(command, k_, m_);
  command.add_option("--shards", shards_, "Shards in all (default: by the cluster's size)")
      ->check(CLI::Range(1U, kMaxShards).description(""));
  command
      .add_option("--most-shards", most_shards_,
                  "Keep room for splits up to so many (default: by the memory, at most 8 times the shards)")
      ->check(CLI::Range(1U, kMaxShards).description(""));
  add_size_option(command, "--log-size", log_bytes_,
                  "Each shard's log, a power of two (default: by the memory)");
  command
      .add_option_function<uint32_t>(
          "--lease-ms", [this](uint32_t value) { lease_ms_ = value; },
          "The read lease; 0 asks the standbys on every get (default: 100)")
      ->check(CLI::Range(0, 2000).description(""));
  tuning_.add_to(command);
}

void SpecOptions::group(std::span<ServerSpec> servers, uint32_t groups) const {
  if (std::ranges::any_of(servers, &ServerSpec::group)) {
    if (groups != 0) fail(kBadInput, "the configuration file numbers the groups, so leave out --groups");
    return;
  }
  if (groups > servers.size()) fail(kBadInput, "--groups is more than there are servers");
  deal_into_groups(servers, groups != 0 ? groups : usual_groups(k_, m_, servers));
}

Spec SpecOptions::plan(std::vector<ServerSpec> servers, uint64_t region_bytes) const {
  if (log_bytes_ != 0 && !std::has_single_bit(log_bytes_)) {
    fail(kBadInput, "--log-size must be a power of two, such as 64MiB");
  }
  std::set<uint32_t> groups;
  uint32_t with_data = 0;
  for (const ServerSpec& server : servers) {
    if (only_votes(server)) continue;
    groups.insert(server.group);
    ++with_data;
  }
  if (with_data == 0) fail(kBadInput, "the cluster needs servers that are not voters");
  for (const ServerSpec& server : servers) {
    if (!groups.contains(server.group))
      fail(kBadInput, fmt::format("group {} has no servers for a voter to join", server.group));
  }
  Spec spec;
  spec.geometry = plan_geometry(k_, m_, with_data, groups.size(), region_bytes, shards_, log_bytes_);
  if (most_shards_ != 0) {
    if (most_shards_ % spec.shards() != 0 || !std::has_single_bit(most_shards_ / spec.shards()))
      fail(kBadInput, fmt::format("--most-shards must be the {} shards times a power of two", spec.shards()));
    spec.geometry.hash_seed.most_splits =
        static_cast<uint8_t>(std::countr_zero(most_shards_ / spec.shards()));
  }
  if (lease_ms_) spec.geometry.lease_ms = *lease_ms_;
  tuning_.apply(spec.tuning);
  for (ServerSpec& server : servers) server.rack = rack_named(server.rack);
  spec.servers = std::move(servers);
  assign_shards(spec);
  if (const auto fault = find_fault(spec)) fail(kBadInput, *fault);
  return spec;
}

}  // namespace tessera::cli
