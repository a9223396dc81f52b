#include <CLI/CLI.hpp>
#include <charconv>
#include <thread>

#include "sim/campaign.h"
#include "sim/probes.h"

namespace tessera::sim {
namespace {

void parse_seeds(const std::string& text, Campaign& campaign) {
  const size_t dots = text.find("..");
  const std::string first = text.substr(0, dots);
  const std::string last = dots == std::string::npos ? first : text.substr(dots + 2);
  const auto parse = [](const std::string& digits, uint64_t& seed) {
    const char* end = digits.data() + digits.size();
    const std::from_chars_result result = std::from_chars(digits.data(), end, seed);
    return result.ec == std::errc() && result.ptr == end && seed <= INT64_MAX;
  };
  if (!parse(first, campaign.first_seed) || !parse(last, campaign.last_seed) ||
      campaign.first_seed > campaign.last_seed) {
    throw CLI::ValidationError("--seeds", "give a seed, or a range such as 1..1000");
  }
}

void print_probes(const Findings& findings, bool all) {
  for (size_t probe = 0; probe < probe_names().size(); ++probe) {
    const uint64_t runs = findings.runs_with_probe[probe];
    if (all) fmt::print("{:9} runs reached: {}\n", runs, probe_names()[probe]);
    if (!all && runs == 0) fmt::print("not reached: {}\n", probe_names()[probe]);
  }
}

int run(int argc, char** argv) {
  CLI::App app("Runs Tessera's client, keeper and memory server under simulated faults.", "tessera-sim");
  Campaign campaign{.jobs = std::thread::hardware_concurrency()};
  std::string profile;
  bool counts_probes = false;
  std::vector<std::string> profile_names;
  for (const Profile& each : profiles()) profile_names.emplace_back(each.name);

  app.add_option_function<std::string>(
         "--seeds", [&](const std::string& text) { parse_seeds(text, campaign); }, "A seed, or a range A..B")
      ->required();
  app.add_option("--jobs", campaign.jobs, "Seeds to run at once")
      ->check(CLI::Range(1, 512))
      ->capture_default_str();
  app.add_option("--profile", profile, "The kind of trouble; by default each seed picks one")
      ->check(CLI::IsMember(profile_names));
  app.add_option("--mutant", campaign.mutant, "A safety rule to take out")
      ->check(CLI::IsMember(std::vector<std::string>(mutant_names().begin(), mutant_names().end())));
  app.add_option("--trace", campaign.detail, "1: faults and keepers' logs; 2: requests too; 3: every verb")
      ->check(CLI::Range(0, 3));
  app.add_option("--failures", campaign.most_failures, "Stop after this many failed seeds")
      ->capture_default_str();
  app.add_flag("--probes", counts_probes, "Show how many runs reached each probe");
  CLI11_PARSE(app, argc, argv);
  campaign.profile = find_profile(profile);
  if (campaign.detail != Detail::kNothing) campaign.jobs = 1;

  campaign.on_failure = [&](const FailedSeed& failure) {
    fmt::print("{}\n\n", describe(campaign, failure));
    std::fflush(stdout);
  };
  const auto start = std::chrono::steady_clock::now();
  const Findings findings = run_campaign(campaign);

  const Totals& totals = findings.totals;
  if (counts_probes || totals.runs >= 1000) print_probes(findings, counts_probes);
  fmt::print(
      "{} seeds passed and {} failed in {:.1f} s: {} operations ({} not applied for a fault, {} unknown), "
      "{} commits, {} faults, {} failovers, {} simulated seconds, fingerprint {:016x}\n",
      totals.runs, findings.failures.size(), seconds(std::chrono::steady_clock::now() - start),
      totals.operations, totals.failed, totals.unknown, totals.commits, totals.faults, totals.failovers,
      totals.simulated_ms / 1000, totals.fingerprint);
  return findings.failures.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace tessera::sim

int main(int argc, char** argv) {
  try {
    return tessera::sim::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "tessera-sim: %s\n", error.what());
    return 2;
  }
}
