// `tessera import`.
#include <fmt/format.h>

#include <thread>

#include "backup/crew.h"
#include "cli/admin.h"
#include "cli/commands.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "import/compare.h"
#include "import/mirror.h"
#include "import/state.h"
#include "keeperd/commands.h"
#include "net/service.h"
#include "net/stop_signals.h"

namespace tessera::importer {
namespace {

using backup::Clock;

constexpr auto kBetweenSteps = 10ms;

struct Flags {
  std::string valkey;
  std::string user = "default";
  std::string password_file;
  std::string state = "tessera-import";
  bool skip_unmovable = false;
  bool compare = false;
  bool cutover = false;
  // It hides the password and the data from the network. It is off because a Valkey speaks TLS only if it was
  // set up to, so turn it on for one that was. See journal/migration.md.
  bool tls = false;
  TlsFiles tls_files;

  Login login() const {
    Login login{user, password_file.empty() ? "" : net::read_secret(password_file)};
    if (tls || !tls_files.authority.empty() || !tls_files.certificate.empty() || !tls_files.name.empty())
      login.tls = std::make_shared<const ValkeyTls>(tls_files);
    return login;
  }
};

void say(const std::string& line) { std::cout << line + "\n" << std::flush; }

// A write that an earlier run has logged and never published can still be applied by a failover, behind the
// back of this one. Folding ends that.
void outlast_earlier_writes(const Config& config) {
  cli::Admin admin(config);
  std::optional<int64_t> since_ms;
  std::set<size_t> folded;
  say("waiting until no write of the last run can still take effect");
  for (const Clock::time_point limit = Clock::now() + backup::kPatience; Clock::now() < limit;
       std::this_thread::sleep_for(backup::kRetryAfter)) {
    backup::check_interruption();
    if (!since_ms) since_ms = admin.cluster_ms();
    const ClusterStatus status = admin.look();
    for (size_t i = 0; since_ms && i < status.shards.size(); ++i) {
      const ShardStatus& shard = status.shards[i];
      if (shard.serving && status.is_attended(shard) && shard.report.written_at_ms > *since_ms &&
          shard.report.log_bytes == 0)
        folded.insert(i);
    }
    if (!folded.empty() && folded.size() == status.shards.size()) return;
  }
  throw Failure(TESSERA_UNAVAILABLE,
                "the cluster's logs have not emptied; is it whole, and is nothing else writing to it?");
}

bool shares_an_id(const State& state, const Valkey::Identity& identity) {
  return std::ranges::any_of(identity.ids,
                             [&](const std::string& id) { return state.valkey_ids.contains(id); });
}

class Import {
 public:
  explicit Import(const Flags& flags)
      : flags_(flags),
        login_(flags.login()),
        folder_(flags.state),
        config_(keeper::require_config()),
        state_{flags.valkey, {}, cli::Admin(config_).status().geometry.cluster_id} {}

  void run() {
    std::filesystem::create_directories(folder_.path());
    const net::Descriptor lock = folder_.try_lock();
    if (!lock.is_open()) throw Failure(TESSERA_CONFLICT, "an import is running in " + flags_.state);
    folder_.end_request();
    const bool resumes = begin();
    for (size_t attempt = 0;; ++attempt) {
      try {
        const std::string address = addresses_[attempt % addresses_.size()];
        if (resumes || attempt > 0) outlast_earlier_writes(config_);
        if (attempt > 0) find_valkey_again(address);
        Mirror mirror({address, login_});
        return follow(mirror);
      } catch (const Failure& failure) {
        backup::check_interruption();
        if (state_.cut_over ||
            (failure.status() != TESSERA_UNAVAILABLE && failure.status() != TESSERA_UNKNOWN))
          throw;
        say(fmt::format("starting again: {}", failure.what()));
        if (folder_.cutover_requested()) answer_request(failure.what());
        std::this_thread::sleep_for(1s);
      }
    }
  }

 private:
  // Refuses unless the cluster's keys are known to be no more than a copy. Returns whether it resumes.
  bool begin() {
    const std::optional<State> last = folder_.load();
    Valkey valkey({flags_.valkey, login_});
    valkey.check_shape();
    const Valkey::Identity identity = valkey.identity();
    if (!last && !Target().is_empty())
      throw Failure(TESSERA_CONFLICT,
                    "the cluster has keys, and no import in " + flags_.state + " put them there");
    if (last && (last->cluster_id != state_.cluster_id ||
                 (last->valkey != flags_.valkey && !shares_an_id(*last, identity))))
      throw Failure(TESSERA_CONFLICT, flags_.state + " belongs to an import between other stores");
    if (last && last->cut_over)
      throw Failure(TESSERA_CONFLICT,
                    "the cluster is in use since the cutover, as " + flags_.state + " records");
    name_obstacles(valkey.hidden_obstacles());
    remember(identity);
    return last.has_value();
  }

  void remember(const Valkey::Identity& identity) {
    addresses_ = {flags_.valkey};
    addresses_.insert(addresses_.end(), identity.cluster_addresses.begin(), identity.cluster_addresses.end());
    state_.valkey_ids = identity.ids;
    folder_.store(state_);
  }

  // One that has restarted may be empty, and the copy is then all that is left.
  void find_valkey_again(const std::string& address) {
    Valkey valkey({address, login_});
    valkey.check_shape();
    const Valkey::Identity identity = valkey.identity();
    if (shares_an_id(state_, identity)) return remember(identity);
    if (addresses_.size() > 1) throw Failure(TESSERA_UNAVAILABLE, address + " has left the Valkey cluster");
    throw Failure(TESSERA_CONFLICT,
                  address + " may have restarted. If it still has its data, run the command again");
  }

  // Returns whether there are any.
  bool name_obstacles(const std::vector<std::string>& obstacles) {
    for (const std::string& obstacle : obstacles) {
      if (named_.insert(obstacle).second) say("cannot move " + obstacle);
    }
    return !obstacles.empty();
  }

  bool name_obstacles(const Mirror& mirror) {
    std::vector<std::string> obstacles;
    for (const auto& [key, why] : mirror.obstacles()) obstacles.push_back(cli::escape(key) + ": " + why);
    return name_obstacles(obstacles);
  }

  void follow(Mirror& mirror) {
    const Clock::time_point started = Clock::now();
    std::optional<Clock::time_point> in_step_at;
    Clock::time_point next_line = started + 1s;
    Clock::duration worst_lag{};
    while (!state_.cut_over) {
      const Clock::time_point began = Clock::now();
      const bool in_step = mirror.step();
      const Clock::time_point now = Clock::now();
      if (in_step && !in_step_at) next_line = now;
      worst_lag = std::max(worst_lag, now - in_step_at.value_or(began));
      if (in_step) in_step_at = began;
      if (now >= next_line) {
        name_obstacles(mirror);
        say(in_step_at
                ? fmt::format("following: {} keys checked, {} written, at most {} ms behind",
                              mirror.checked(), mirror.written(), worst_lag / 1ms)
                : fmt::format("copying: {} of about {} keys checked, {} written, in {} s", mirror.checked(),
                              mirror.expected(), mirror.written(), (now - started) / 1s));
        next_line = now + (in_step_at ? 5s : 1s);
        worst_lag = {};
      }
      if (folder_.cutover_requested()) answer_request(cut_over(mirror));
      backup::check_interruption();
      if (in_step) std::this_thread::sleep_until(began + kBetweenSteps);
    }
    say(fmt::format("cut over: {} keys checked, {} written", mirror.checked(), mirror.written()));
  }

  std::optional<std::string> cut_over(Mirror& mirror) {
    if (std::optional<std::string> refusal = mirror.drain()) return refusal;
    const bool has_hidden = name_obstacles(mirror.source().hidden_obstacles());
    if ((!name_obstacles(mirror) && !has_hidden) || flags_.skip_unmovable) return std::nullopt;
    return "the import's output names data that cannot be moved. Remove it, or run the import with "
           "--skip-unmovable";
  }

  void answer_request(const std::optional<std::string>& refusal) {
    state_.cut_over = !refusal;
    state_.refusal = refusal.value_or("");
    folder_.store(state_);
    folder_.end_request();
  }

  const Flags& flags_;
  Login login_;
  StateFolder folder_;
  Config config_;
  State state_;
  std::vector<std::string> addresses_;  // Of Valkey. After each failure it tries the next.
  std::set<std::string> named_;
};

void run_cutover(const Flags& flags) {
  const StateFolder folder(flags.state);
  const auto running = [&] { return !folder.try_lock().is_open(); };
  if (const std::optional<State> before = folder.load(); !before || (!before->cut_over && !running()))
    throw Failure(TESSERA_CONFLICT, "no import is running in " + flags.state);
  folder.request_cutover();
  while (folder.cutover_requested() && running()) {
    backup::check_interruption();
    std::this_thread::sleep_for(2ms);
  }
  const State state = folder.load().value_or(State{});
  if (!state.cut_over)
    throw Failure(TESSERA_CONFLICT, folder.cutover_requested() ? "the import has ended" : state.refusal);
  say("Tessera has every write. Start the applications on it.");
}

void run_compare(const Flags& flags) {
  Clock::time_point next_line = Clock::now() + 1s;
  const Comparison result = compare({flags.valkey, flags.login()}, [&](uint64_t keys) {
    if (Clock::now() < next_line) return;
    std::cerr << fmt::format("comparing: {} keys\n", keys);
    next_line = Clock::now() + 1s;
  });
  for (const std::string& key : result.different) say("differs: " + cli::escape(key));
  for (const std::string& key : result.changing) say("keeps changing: " + cli::escape(key));
  say(fmt::format("compared {} keys: {} differ, {} keep changing, and {} cannot be moved", result.keys,
                  result.different.size(), result.changing.size(), result.skipped));
  if (!result.different.empty()) throw CLI::RuntimeError(cli::kNotApplied);
}

void run(const Flags& flags) try {
  net::catch_stop_signals();
  if (flags.cutover) return run_cutover(flags);
  if (flags.valkey.empty()) throw CLI::RequiredError("VALKEY");
  flags.compare ? run_compare(flags) : Import(flags).run();
} catch (const Failure& failure) {
  cli::fail(cli::exit_code(failure.status()), failure.what());
}

void add_login_options(CLI::App& command, Flags& flags) {
  command.add_option("--password-file", flags.password_file, "Holds Valkey's password")->type_name("FILE");
  command.add_option("--user", flags.user, "Whose password that is")
      ->capture_default_str()
      ->needs("--password-file");
  command.add_flag("--tls", flags.tls, "Connect to Valkey with TLS. The next four options imply it");
  TlsFiles& files = flags.tls_files;
  command.add_option("--cacert", files.authority, "Trust these certificates, and not the system's")
      ->type_name("FILE");
  CLI::Option* certificate =
      command.add_option("--cert", files.certificate, "Show Valkey this certificate")->type_name("FILE");
  command.add_option("--key", files.key, "The private key of that certificate")
      ->type_name("FILE")
      ->needs(certificate);
  certificate->needs("--key");
  command.add_option("--tls-name", files.name, "Expect this name in certificates, not the server's address")
      ->type_name("NAME");
}

}  // namespace
}  // namespace tessera::importer

void tessera::cli::add_import_command(CLI::App& app) {
  const auto flags = std::make_shared<importer::Flags>();
  CLI::App& command = *app.add_subcommand(
      "import", "Copy a running Valkey or Redis, and follow its writes until the cutover");
  add_config_option(command);
  command.callback([flags] { importer::run(*flags); });
  command.add_option("VALKEY", flags->valkey, "HOST:PORT of the primary, or of any server in its cluster");
  command.add_flag("--compare", flags->compare, "Only list the keys that differ between the two stores");
  command.add_flag("--cutover", flags->cutover, "Have the running import copy the last writes, and end")
      ->excludes("--compare");
  command.add_option("--state", flags->state, "The folder that records the import's phase")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_flag("--skip-unmovable", flags->skip_unmovable,
                "Allow a cutover without the keys that cannot be moved")
      ->excludes("--cutover");
  importer::add_login_options(command, *flags);
}
