#include "migrate/commands.h"

#include <fmt/format.h>

#include <thread>

#include "backup/connection.h"
#include "backup/crew.h"
#include "backup/long_command.h"
#include "command/options.h"
#include "keeperd/commands.h"
#include "migrate/compare.h"
#include "migrate/mirror.h"
#include "migrate/state.h"
#include "migrate/tessera_side.h"
#include "migrate/valkey_side.h"
#include "net/service.h"

namespace tessera::migrate {
namespace {

using backup::Clock, backup::printable;

constexpr auto kBetweenSteps = 10ms;

struct Flags {
  std::string valkey;
  std::string user = "default";
  std::string password_file;
  std::string state = "tessera-migration";
  bool skip_unmovable = false;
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

Stores connect(const std::string& valkey, const Login& login, const ClientSettings& settings,
               Direction direction) {
  Stores stores{std::make_unique<ValkeySide>(valkey, login), std::make_unique<TesseraSide>(settings)};
  if (direction == Direction::kBack) std::swap(stores.source, stores.target);
  return stores;
}

void say(const std::string& line) { std::cout << line + "\n" << std::flush; }

// A migration that resumes has named its keys already, and its cutover names any that have come since.
void name_obstacles(const Flags& flags, bool resumes) {
  ValkeySide valkey(flags.valkey, flags.login());
  const std::vector<std::string> hidden = valkey.hidden_obstacles();
  for (const std::string& obstacle : hidden) say("cannot move " + obstacle);
  std::atomic<size_t> count = hidden.size();
  const auto name = [&](Stores& stores, std::span<const std::string> page) {
    const Keys keys = stores.source->doubtful(page);
    const std::vector<Value> values = stores.source->read(keys);
    for (size_t i = 0; i < keys.size(); ++i) {
      if (values[i].obstacle.empty()) continue;
      say(fmt::format("cannot move {}: {}", printable(keys[i]), values[i].obstacle));
      ++count;
    }
    return total_bytes(values);
  };
  const auto connect_valkey = [&] {
    return Stores{std::make_unique<ValkeySide>(flags.valkey, valkey.login())};
  };
  if (!resumes) Lanes(connect_valkey).run(*valkey.scan(), name);
  if (count > 0 && !flags.skip_unmovable)
    throw Failure(TESSERA_CONFLICT, "nothing was copied. To leave those behind, pass --skip-unmovable");
}

std::string counts(const Mirror& mirror) {
  return fmt::format("{} keys checked, {} written", mirror.checked(), mirror.written());
}

bool is_valkey_of(const State& state, const std::string& address, const ValkeySide::Identity& identity) {
  return address == state.valkey || std::ranges::any_of(identity.ids, [&](const std::string& id) {
           return state.valkey_ids.contains(id);
         });
}

class Migration {
 public:
  Migration(const Flags& flags, Direction direction)
      : flags_(flags),
        folder_(flags.state),
        settings_(keeper::require_config().client),
        state_{flags.valkey, {}, backup::Connection(settings_).cluster.geometry().cluster_id, direction} {}

  void run() {
    std::filesystem::create_directories(folder_.path());
    const net::Descriptor lock = folder_.try_lock();
    if (!lock.is_open()) throw Failure(TESSERA_CONFLICT, "a migration is running in " + flags_.state);
    folder_.end_request();
    begin();
    for (size_t attempt = 0;; ++attempt) {
      try {
        const std::string address = addresses_[attempt % addresses_.size()];
        if (attempt > 0) find_valkey_again(address);
        Mirror mirror([&] { return connect(address, flags_.login(), settings_, state_.direction); });
        return follow(mirror);
      } catch (const Failure& failure) {
        backup::check_interruption();
        if (failure.status() != TESSERA_UNAVAILABLE && failure.status() != TESSERA_UNKNOWN) throw;
        say(fmt::format("{}. It starts again", failure.what()));
        if (folder_.cutover_requested()) answer_request(failure.what());
        std::this_thread::sleep_for(1s);
      }
    }
  }

 private:
  // Refuses unless the target's keys are known to be no more than a copy.
  void begin() {
    const Stores stores = connect(flags_.valkey, flags_.login(), settings_, state_.direction);
    const std::optional<State> last = folder_.load();
    const ValkeySide::Identity identity = identify(flags_.valkey);
    if (!last && !stores.target->is_empty()) {
      throw Failure(TESSERA_CONFLICT,
                    "the target has keys, and no migration in " + flags_.state + " put them there");
    } else if (last &&
               (!is_valkey_of(*last, flags_.valkey, identity) || last->cluster_id != state_.cluster_id)) {
      throw Failure(TESSERA_CONFLICT, flags_.state + " belongs to a migration between other stores");
    } else if (last && last->cut_over == (last->direction == state_.direction)) {
      throw Failure(TESSERA_CONFLICT, "the target is the store in use, as " + flags_.state + " records");
    }
    if (state_.direction == Direction::kIn) name_obstacles(flags_, last && !last->cut_over);
    remember(identity);
  }

  ValkeySide::Identity identify(const std::string& address) const {
    ValkeySide valkey(address, flags_.login());
    valkey.check_shape();
    return valkey.identity();
  }

  void remember(const ValkeySide::Identity& identity) {
    addresses_ = {flags_.valkey};
    addresses_.insert(addresses_.end(), identity.cluster_addresses.begin(), identity.cluster_addresses.end());
    state_.valkey_ids = identity.ids;
    folder_.store(state_);
  }

  void find_valkey_again(const std::string& address) {
    const ValkeySide::Identity identity = identify(address);
    if (!is_valkey_of(state_, address, identity))
      throw Failure(TESSERA_UNAVAILABLE, address + " has left the Valkey cluster");
    remember(identity);
  }

  void follow(Mirror& mirror) {
    std::optional<Clock::time_point> in_step_at;
    Clock::time_point next_line = Clock::now() + 1s;
    Clock::duration worst_lag{};
    while (!state_.cut_over) {
      const Clock::time_point began = Clock::now();
      const bool in_step = mirror.step();
      const Clock::time_point now = Clock::now();
      if (in_step && !in_step_at) next_line = now;
      worst_lag = std::max(worst_lag, now - in_step_at.value_or(began));
      if (in_step) in_step_at = began;
      if (now >= next_line) {
        say(in_step_at ? fmt::format("following: {}, at most {} ms behind", counts(mirror), worst_lag / 1ms)
                       : "copying: " + counts(mirror));
        next_line = now + (in_step_at ? 5s : 1s);
        worst_lag = {};
      }
      if (folder_.cutover_requested()) answer_request(cut_over(mirror));
      backup::check_interruption();
      if (in_step) std::this_thread::sleep_until(began + kBetweenSteps);
    }
    say("cut over: " + counts(mirror));
  }

  std::optional<std::string> cut_over(Mirror& mirror) const {
    if (std::optional<std::string> refusal = mirror.drain()) return refusal;
    if (mirror.obstacles().empty() || flags_.skip_unmovable) return std::nullopt;
    for (const auto& [key, why] : mirror.obstacles())
      say(fmt::format("cannot move {}: {}", printable(key), why));
    return "some keys cannot be moved, as the migration's output shows";
  }

  void answer_request(const std::optional<std::string>& refusal) {
    state_.cut_over = !refusal;
    state_.refusal = refusal.value_or("");
    folder_.store(state_);
    folder_.end_request();
  }

  const Flags& flags_;
  StateFolder folder_;
  ClientSettings settings_;
  State state_;
  std::vector<std::string> addresses_;  // Of Valkey. After each failure it tries the next.
};

void run_cutover(const Flags& flags) {
  const StateFolder folder(flags.state);
  const auto running = [&] { return !folder.try_lock().is_open(); };
  if (!folder.load() || !running())
    throw Failure(TESSERA_CONFLICT, "no migration is running in " + flags.state);
  folder.request_cutover();
  while (folder.cutover_requested() && running()) {
    backup::check_interruption();
    std::this_thread::sleep_for(2ms);
  }
  const State state = folder.load().value_or(State{});
  if (!state.cut_over)
    throw Failure(TESSERA_CONFLICT, folder.cutover_requested() ? "the migration has ended" : state.refusal);
  say(std::string(state.direction == Direction::kIn ? "Tessera" : "Valkey") +
      " has every write. Start the applications on it.");
}

void run_compare(const Flags& flags) {
  const ClientSettings settings = keeper::require_config().client;
  const Comparison result =
      compare([&] { return connect(flags.valkey, flags.login(), settings, Direction::kIn); });
  for (const std::string& key : result.different) say("differs: " + printable(key));
  for (const std::string& key : result.changing) say("keeps changing: " + printable(key));
  say(fmt::format("compared {} keys: {} differ, {} keep changing, and {} cannot be moved", result.keys,
                  result.different.size(), result.changing.size(), result.skipped));
  if (!result.different.empty()) throw CLI::RuntimeError(cli::kNotApplied);
}

}  // namespace

void add_commands(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& group =
      *app.add_subcommand("migrate", "Move in from Valkey or Redis, or back")->require_subcommand(1);
  const auto add = [&](const char* name, const char* help, void (*run)(const Flags&)) -> CLI::App& {
    return *group.add_subcommand(name, help)->callback([flags, run] {
      backup::run_command([&] { run(*flags); });
    });
  };
  CLI::App& in = add("in", "Copy a Valkey to this cluster, and follow its writes until the cutover",
                     [](const Flags& given) { Migration(given, Direction::kIn).run(); });
  CLI::App& back = add("back", "Keep a Valkey in step with this cluster, until a cutover",
                       [](const Flags& given) { Migration(given, Direction::kBack).run(); });
  CLI::App& cutover = add("cutover", "Copy the last writes, and end a running `in` or `back`", run_cutover);
  CLI::App& check =
      add("compare", "List the keys that differ between a Valkey and this cluster", run_compare);

  for (CLI::App* command : {&in, &back, &check}) {
    cli::add_config_option(*command);
    command->add_option("VALKEY", flags->valkey, "HOST:PORT of the server, or of any in its cluster")
        ->required();
    command->add_option("--password-file", flags->password_file, "Holds Valkey's password")
        ->type_name("FILE");
    command->add_option("--user", flags->user, "Whose password that is")->capture_default_str();
    command->add_flag("--tls", flags->tls, "Connect to Valkey with TLS. The next four options imply it");
    TlsFiles& files = flags->tls_files;
    command->add_option("--cacert", files.authority, "Trust these certificates, and not the system's")
        ->type_name("FILE");
    CLI::Option* certificate =
        command->add_option("--cert", files.certificate, "Show Valkey this certificate")->type_name("FILE");
    command->add_option("--key", files.key, "The private key of that certificate")
        ->type_name("FILE")
        ->needs(certificate);
    certificate->needs("--key");
    command
        ->add_option("--tls-name", files.name, "Expect this name in certificates, not the server's address")
        ->type_name("NAME");
  }
  for (CLI::App* command : {&in, &back, &cutover}) {
    command->add_option("--state", flags->state, "The folder that records the migration's phase")
        ->type_name("DIR")
        ->capture_default_str();
  }
  for (CLI::App* command : {&in, &back})
    command->add_flag("--skip-unmovable", flags->skip_unmovable,
                      "Go on without the keys that cannot be moved");
}

}  // namespace tessera::migrate
