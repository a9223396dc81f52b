#include "chaos/commands.h"

#include <random>
#include <regex>

#include "chaos/campaign.h"
#include "chaos/findings.h"
#include "chaos/recorder.h"
#include "chaos/trades.h"
#include "command/program.h"
#include "net/stop_signals.h"

namespace tessera::chaos {
namespace {

constexpr int kPromiseBroken = 1;
constexpr double kMaxSeconds = 1e7;

template <class T>
CLI::Option* add_number(CLI::App& command, const char* name, T& value, std::type_identity_t<T> least,
                        std::type_identity_t<T> most, const char* help) {
  return command.add_option(name, value, help)
      ->check(CLI::Range(least, most).description(""))
      ->capture_default_str();
}

void add_key_options(CLI::App& command, KeySpace& keys) {
  add_number(command, "--keys", keys.cold_keys, 1, 100'000'000, "Keys that are seldom written");
  add_number(command, "--hot-keys", keys.hot_keys, 0, 10'000, "Keys that every client gets and puts at once");
  add_number(command, "--mixed-keys", keys.mixed_keys, 0, 10'000, "Keys that get every kind of operation");
  add_number(command, "--value-size", keys.value_bytes, 0, TESSERA_MAX_VALUE_BYTES / 2,
             "The usual size of a value, in bytes");
}

void add_record(CLI::App& chaos) {
  const auto recording = std::make_shared<Recording>();
  CLI::App& command = *chaos.add_subcommand("record", "Load an existing cluster, and write a history file");
  cli::add_config_option(command);
  command.add_option("--history", recording->history, "The file to write")->required()->type_name("FILE");
  command
      .add_option("--prefix", recording->keys.prefix, "Of its keys, which must not exist before the history")
      ->required();
  add_number(command, "--client", recording->client, 1, 100'000, "A number that no other recorder of it has")
      ->required()
      ->default_str("");
  add_key_options(command, recording->keys);
  add_number(command, "--rate", recording->rate, 1, 10'000'000, "Operations a second");
  add_number(command, "--seconds", recording->seconds, 0, kMaxSeconds, "How long, unless it is interrupted");
  command.add_option("--seed", recording->seed, "Of the load");
  command.add_flag("--one-machine", recording->one_machine,
                   "Use the monotonic clock: every recorder runs here");
  command.add_flag("--trades", recording->trades, "Make transactions, for a run of `chaos --trades`")
      ->group("");
  const std::map<std::string, tessera_op> sweeps{
      {"get", TESSERA_GET}, {"put", TESSERA_PUT}, {"del", TESSERA_DELETE}};
  command
      .add_option_function<std::string>(
          "--sweep", [recording, sweeps](const std::string& op) { recording->sweep = sweeps.at(op); },
          "Do this once to every key, instead of random load")
      ->check(CLI::IsMember(sweeps));
  add_number(command, "--parts", recording->parts, 1, 100'000, "How many recorders share the sweep");
  add_number(command, "--part", recording->part, 0, 100'000, "This one's share, from 0");
  command.callback([recording] {
    if (recording->part >= recording->parts) cli::fail(cli::kBadInput, "--part must be less than --parts");
    if (recording->keys.prefix.size() > 512) cli::fail(cli::kBadInput, "--prefix is over 512 bytes");
    if (std::filesystem::exists(recording->history))
      cli::fail(cli::kBadInput, recording->history + " exists");
    net::catch_stop_signals();
    recording->trades ? make_trades(*recording) : record(*recording);
  });
}

void add_check(CLI::App& chaos) {
  struct Options {
    std::vector<std::string> files;
    uint32_t skew_us = 0;
    bool answers_only = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *chaos.add_subcommand("check", "Check the files of one history against the promises");
  command.add_option("FILES", options->files, "Every file of the history")->required();
  command.add_option("--skew-us", options->skew_us, "The most by which the machines' clocks differed");
  command.add_flag("--answers-only", options->answers_only,
                   "Allow waits and errors, for faults beyond what the cluster covers");
  command.callback([options] {
    Findings findings;
    try {
      findings = examine({options->files.begin(), options->files.end()},
                         std::chrono::microseconds(options->skew_us));
    } catch (const std::runtime_error& problem) {
      cli::fail(cli::kBadInput, problem.what());
    }
    if (findings.operations == 0) cli::fail(cli::kBadInput, "the files hold no operation");
    const std::string broken = options->answers_only ? findings.wrong_answers() : findings.broken_promises();
    std::cout << broken << (broken.empty() ? "PASSED: " : "FAILED: ") << findings.summary() << '\n';
    if (!broken.empty()) throw CLI::RuntimeError(kPromiseBroken);
  });
}

void set_code(Shape& shape, const std::string& code) {
  std::smatch parts;
  if (code.size() > 5 || !std::regex_match(code, parts, std::regex(R"(([1-9]\d?)\+([1-9]))"))) {
    throw CLI::ValidationError("--code", "write it as K+M, such as 4+1, with M at least 1");
  }
  shape.k = std::stoi(parts[1]);
  shape.m = std::stoi(parts[2]);
}

}  // namespace

void add_commands(CLI::App& app) {
  const auto campaign =
      std::make_shared<Campaign>(Campaign{.shape = {.servers = 0}, .seed = std::random_device{}()});
  CLI::App& command =
      *app.add_subcommand("chaos", "Start a cluster, load it under random faults, and check every answer");
  command.require_subcommand(0, 1);
  add_number(command, "--seconds", campaign->seconds, 0, kMaxSeconds, "How long");
  command.add_option("--seed", campaign->seed, "Of the faults and the load (default: random)");
  command
      .add_option_function<std::string>(
          "--code", [campaign](const std::string& code) { set_code(campaign->shape, code); },
          "Data and parity blocks (default: 4+1)")
      ->type_name("K+M");
  add_number(command, "--servers", campaign->shape.servers, 2, 64, "Memory servers")->default_str("K+2M");
  add_number(command, "--keepers", campaign->shape.keepers, 1, 16, "Keepers");
  command.add_option("--memory", campaign->shape.memory, "Of each server")->capture_default_str();
  command.add_option("--up", campaign->shape.more_flags,
                     "A further flag for `tessera up`, as in --up=--homes=2");
  add_number(command, "--clients", campaign->clients, 2, 64, "Client processes");
  add_number(command, "--rate", campaign->rate, 1, 10'000'000, "Operations a second, of all clients");
  add_key_options(command, campaign->keys);
  command.add_flag_callback(
      "--trades", [campaign] { campaign->kind = Load::Kind::kTrades; },
      "Make transactions among --keys players, in place of the usual load");
  command
      .add_option("--least-trades", campaign->least_trades,
                  "Go on past --seconds until so many have been made")
      ->needs("--trades");
  command
      .add_option("--evidence", campaign->evidence, "A failed run leaves its logs in the folder PATH-SEED")
      ->type_name("PATH")
      ->capture_default_str();
  add_record(command);
  add_check(command);
  command.callback([campaign, &command] {
    if (!command.get_subcommands().empty()) return;
    Shape& shape = campaign->shape;
    if (shape.servers == 0) shape.servers = shape.k + 2 * shape.m;
    if (shape.servers < shape.k + shape.m) cli::fail(cli::kBadInput, "the code needs K+M servers or more");
    net::catch_stop_signals();
    if (!run(*campaign, cli::sibling_program("tessera"), std::cout)) {
      throw CLI::RuntimeError(kPromiseBroken);
    }
  });
}

}  // namespace tessera::chaos
