// `sim_test odds` measures in what share of its seeds each story passes, catches its mutants and reaches each
// probe. Without that word, sim_test runs the tests.
#include "odds.h"

#include <gtest/gtest.h>

#include <CLI/CLI.hpp>
#include <regex>
#include <thread>

namespace tessera::sim {

Findings play_apart(const Story& story, Campaign campaign) {
  campaign.most_failures = UINT32_MAX;
  campaign.play = [&](uint64_t seed) {
    Stage stage(seed, story.cast);
    story.play(stage);
    stage.check();
  };
  return run_campaign(campaign);
}

namespace {

struct Survey {
  uint64_t first_seed = 1;
  uint64_t seeds = 100;
  uint32_t jobs = std::thread::hardware_concurrency();
  std::string only;
  bool lists_failures = false;

  bool wants(std::string_view name) const { return std::regex_search(std::string(name), std::regex(only)); }

  Findings play(const Story& story, std::string_view mutant = "") const {
    const auto list = [&](const FailedSeed& failure) {
      if (lists_failures) fmt::print("seed {}: {}\n", failure.seed, failure.why);
    };
    return play_apart(story, {.first_seed = first_seed,
                              .last_seed = first_seed + seeds - 1,
                              .mutant = std::string(mutant),
                              .jobs = jobs,
                              .on_failure = list});
  }

  void print(uint64_t count, const std::string& what) const {
    fmt::print("{:3}% {}/{} {}\n", 100 * count / seeds, count, seeds, what);
    std::fflush(stdout);
  }
};

std::string example(const FailedSeed& failure) {
  return fmt::format("; seed {}: {:.150}", failure.seed, failure.why.substr(0, failure.why.find('\n')));
}

// Returns whether every seed passed.
bool measure_stories(const Survey& survey) {
  bool passed = true;
  std::map<std::string_view, std::pair<uint64_t, std::string>> surest;
  for (const Story& story : stories()) {
    if (!survey.wants(story.name)) continue;
    const Findings findings = survey.play(story);
    std::vector<FailedSeed> failures = findings.failures;
    if (!story.open_bug.empty()) {
      const auto is_known = [&](const FailedSeed& each) {
        return each.why.find(story.open_bug) != std::string::npos;
      };
      survey.print(std::erase_if(failures, is_known), story.name + " shows its open bug");
    }
    passed = passed && failures.empty();
    survey.print(survey.seeds - failures.size(),
                 story.name + " passes" + (failures.empty() ? "" : example(failures.front())));
    for (size_t probe = 0; probe < probe_names().size(); ++probe) {
      auto& best = surest[probe_names()[probe]];
      best = std::max(best, {findings.runs_with_probe[probe], story.name});
    }
  }
  for (const auto& [probe, best] : surest) {
    if (best.first > 0) survey.print(best.first, fmt::format("{} reaches {:?}", best.second, probe));
    if (best.first == 0 && survey.only.empty()) survey.print(0, fmt::format("no story reaches {:?}", probe));
  }
  return passed;
}

void measure_mutants(const Survey& survey) {
  std::set<std::string_view> hunted(mutant_names().begin(), mutant_names().end());
  for (const Story& story : stories()) {
    for (const std::string_view mutant : story.catches) {
      hunted.erase(mutant);
      if (!survey.wants(story.name) && !survey.wants(mutant)) continue;
      std::vector<FailedSeed> others = survey.play(story, mutant).failures;
      const size_t caught = std::erase_if(others, is_unsafe);
      survey.print(caught, fmt::format("{} catches {}{}", story.name, mutant,
                                       others.empty() ? "" : example(others.front())));
    }
  }
  for (const std::string_view mutant : hunted) {
    if (survey.wants(mutant)) survey.print(0, fmt::format("no story catches {}", mutant));
  }
}

int measure(int argc, char** argv) {
  CLI::App app("Prints in what share of its seeds each story does its work. Sort the lines to see the worst.",
               "sim_test odds");
  app.option_defaults()->always_capture_default();
  Survey survey;
  std::string kind;
  app.add_option("kind", kind, "What to measure")->required()->check(CLI::IsMember({"stories", "mutants"}));
  app.add_option("pattern", survey.only, "Only the stories or mutants whose names match");
  app.add_option("--seeds", survey.seeds, "How many seeds each story plays")->check(CLI::PositiveNumber);
  app.add_option("--from", survey.first_seed, "The first seed");
  app.add_option("--jobs", survey.jobs, "Seeds to run at once")->check(CLI::Range(1, 512));
  app.add_flag("--list", survey.lists_failures, "Print each seed that fails, and why");
  CLI11_PARSE(app, argc, argv);
  if (kind == "stories") return measure_stories(survey) ? EXIT_SUCCESS : EXIT_FAILURE;
  measure_mutants(survey);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace tessera::sim

int main(int argc, char** argv) {
  try {
    if (argc > 1 && std::string_view(argv[1]) == "odds") return tessera::sim::measure(argc - 1, argv + 1);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "sim_test odds: %s\n", error.what());
    return 2;
  }
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
