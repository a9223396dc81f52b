#include "sim/run.h"

#include "admin/admin.h"
#include "client/job.h"
#include "format/vote_only.h"
#include "sim/additions.h"
#include "sim/archives.h"
#include "sim/audit.h"
#include "sim/changes.h"
#include "sim/losses.h"
#include "sim/nemesis.h"
#include "sim/probes.h"
#include "sim/trades.h"
#include "sim/workload.h"

namespace tessera::sim {
namespace {

// Faults can starve a workload, which then sends the rest of its requests without them.
constexpr Duration kLongestStorm = 30s;
constexpr uint32_t kRequestsAfterHealing = 60;

class Run {
 public:
  Run(uint64_t seed, Plan plan, Detail detail, const std::function<void()>& each_second)
      : plan_(std::move(plan)), cluster_(seed, plan_.layout, detail) {
    repeat(each_second);
  }

  Totals play() {
    cluster_.world.trace(Detail::kEvents, "{}", describe(plan_));
    cluster_.create();
    Workload workload(cluster_, plan_.workload);
    Archives archives(cluster_);
    Nemesis nemesis(cluster_, plan_.faults);
    Changes changes(cluster_, plan_.faults.changes);
    Losses losses(cluster_, plan_.faults.disasters);
    const ProbeWatch probes([&](std::string_view name) {
      const Thread* thread = Thread::current();
      cluster_.world.trace(Detail::kEvents, "  {} probe: {}", thread != nullptr ? thread->machine().name : "",
                           name);
      nemesis.saw_probe(name);
    });
    try {
      storm(workload, nemesis);
      if (plan_.faults.disasters > 0) losses.end();
      heal(workload, changes, archives);
      nemesis.disable_a_keeper();
      crash_what_it_can_lose(nemesis);
    } catch (const Violation&) {
      check_history(losses);  // A wrong answer says more than whatever followed from it.
      throw;
    }
    check_history(losses);
    return count(nemesis);
  }

 private:
  void repeat(const std::function<void()>& each_second) {
    if (each_second) each_second();
    cluster_.world.after(1s, [this, &each_second] { repeat(each_second); });
  }

  void check_history(Losses& losses) {
    losses.excuse(trades_);
    cluster_.check_history();
    trades_.check_history();
  }

  void expect_answers(Workload& workload) {
    workload.expect_answers();
    trades_.expect_answers();
  }

  void storm(Workload& workload, Nemesis& nemesis) {
    workload.on_request = [&](ClientProcess& client) {
      trades_.act(client);
      additions_.act(client);
      nemesis.saw_request(client.machine);
    };
    if (plan_.faults.none()) expect_answers(workload);
    workload.allow(plan_.workload.operations);
    const Duration end = cluster_.world.now() + kLongestStorm;
    while (!workload.all_sent() && cluster_.world.now() < end) {
      cluster_.world.run_until([&] { return workload.all_sent(); },
                               cluster_.world.dice.any_scale(2ms, 400ms));
      if (plan_.faults.weights[kFlipBits] == 0 && plan_.faults.disasters == 0) audit_copies(cluster_);
    }
    nemesis.stop();
  }

  void heal(Workload& workload, Changes& changes, Archives& archives) {
    const auto all_answered = [&] { return workload.all_sent() && workload.idle(); };
    cluster_.await("the operator's changes are made", [&] { return changes.finished(); }, 120s);
    cluster_.await_whole();
    if (plan_.faults.weights[kFlipBits] > 0) scrub();
    archives.heal();
    cluster_.await("every request has ended", all_answered, 300s);
    expect_answers(workload);
    workload.allow(kRequestsAfterHealing);
    cluster_.await("every request after healing has ended", all_answered);
    audit_copies(cluster_);
    cluster_.world.trace(Detail::kEvents, "the requests stop");
    for (ClientProcess& client : cluster_.clients) {
      if (cluster_.world.dice.one_in(2)) client.leave();
    }
    await_rest(cluster_);
  }

  void scrub() {
    uint64_t number = 0;
    const auto ask = [&](Spec& spec) {
      number = ++spec.scrubs_requested;
      return Failure();
    };
    cluster_.run(edit_spec(cluster_.operator_thread, *cluster_.coordinator, ask));
    cluster_.await_status("a scrub has repaired everything", [&](const ClusterStatus& status) {
      return number != 0 && status.total.scrubs_done >= number &&
             std::ranges::none_of(status.shards, &ShardStatus::has_losses);
    });
  }

  void crash_what_it_can_lose(Nemesis& nemesis) {
    Dice& dice = cluster_.world.dice;
    std::vector<ServerProcess*> candidates;
    for (const std::string& address : cluster_.copy_servers(ShardId{0})) {
      if (dice.one_in(2)) candidates.push_back(&cluster_.server(address));
    }
    while (candidates.size() < 2 * cluster_.servers.size())
      candidates.push_back(&dice.among(cluster_.servers));
    CrashBudget budget(cluster_);
    std::map<std::string, ServerProcess*> victims;  // By address.
    for (ServerProcess* candidate : candidates) {
      for (ServerProcess* victim : budget.spend(*candidate)) {
        nemesis.take_out(*victim);
        victims.emplace(victim->role.address, victim);
      }
    }
    replace_all_beyond_half(victims);
    read_every_key();
  }

  // Large racks can hold over half of all servers, and the rest may not tell the time alone. An operator then
  // puts empty servers in place of as few as that takes.
  void replace_all_beyond_half(const std::map<std::string, ServerProcess*>& victims) {
    size_t listed = 0;
    std::vector<ServerProcess*> out;
    for (const ServerSpec& server : cluster_.views().at(ShardId{0}).spec.servers) {
      if (is_leaving(server)) continue;
      ++listed;
      if (victims.contains(server.address)) out.push_back(victims.at(server.address));
    }
    if (2 * out.size() > listed) read_plain_keys();
    for (; 2 * out.size() > listed; out.pop_back()) {
      cluster_.world.trace(Detail::kEvents, "operator: replace {}", out.back()->role.address);
      if (out.back()->running()) out.back()->crash();
      if (out.back()->machine.paused()) out.back()->machine.resume();
      out.back()->start();
    }
  }

  ClientProcess& open_reader() {
    ClientProcess& reader = cluster_.add_client({.remembered_keys = 16});
    reader.start();
    cluster_.await("a new client has opened", [&] { return reader.is_open(); }, 10s);
    return reader;
  }

  void check_last_answer(const Request& request, const Answer& answer) {
    if (answer.status <= TESSERA_ABSENT || (answer.status == TESSERA_FULL && plan_.workload.may_fill)) return;
    cluster_.world.fail(fmt::format("after the last crash, {} gives status {}: {}", request.key,
                                    static_cast<int>(answer.status), answer.message));
  }

  // An old key may have an expiry, and so wait for the time. A new one must be written and read without it.
  void read_plain_keys() {
    ClientProcess& reader = open_reader();
    const auto expect_answer = std::bind_front(&Run::check_last_answer, this);
    for (const std::string& key : cluster_.ledger.keys()) {
      reader.submit({.key = key}, [this](const Request& request, const Answer& answer) {
        if (answer.message != kNoTime.message) check_last_answer(request, answer);
      });
    }
    reader.submit({.op = TESSERA_PUT, .key = "plain", .value = "word"}, expect_answer);
    reader.submit({.key = "plain"}, expect_answer);
    cluster_.await("every plain key is read", [&] { return reader.in_flight() == 0; });
  }

  // Within the ten seconds that a request waits by default.
  void read_every_key() {
    ClientProcess& reader = open_reader();
    const auto expect_answer = std::bind_front(&Run::check_last_answer, this);
    for (const std::string& key : cluster_.ledger.keys()) reader.submit({.key = key}, expect_answer);
    trades_.read_every_key(reader);
    additions_.check(reader);
    reader.submit({.op = TESSERA_PUT, .key = "last", .value = "word"}, expect_answer);
    cluster_.await("every key is read", [&] { return reader.in_flight() == 0; });
  }

  Totals count(const Nemesis& nemesis) const {
    const auto& answers = cluster_.ledger.answers;
    return {.runs = 1,
            .operations = plan_.workload.operations + kRequestsAfterHealing + cluster_.ledger.history.size(),
            .commits = trades_.commits(),
            .unknown = answers[TESSERA_UNKNOWN],
            .failed = answers[TESSERA_UNAVAILABLE] + answers[TESSERA_LOST],
            .faults = nemesis.strikes(),
            .failovers = cluster_.failovers(),
            .simulated_ms = static_cast<uint64_t>(cluster_.world.now() / 1ms),
            .fingerprint = cluster_.world.fingerprint()};
  }

  Plan plan_;
  Cluster cluster_;
  Trades trades_{cluster_, plan_};
  Additions additions_{cluster_, plan_};
};

}  // namespace

void Totals::add(const Totals& more) {
  runs += more.runs;
  operations += more.operations;
  commits += more.commits;
  unknown += more.unknown;
  failed += more.failed;
  faults += more.faults;
  failovers += more.failovers;
  simulated_ms += more.simulated_ms;
  fingerprint += more.fingerprint;
}

Totals run_seed(uint64_t seed, const Profile* profile, Detail detail,
                const std::function<void()>& each_second) {
  return Run(seed, make_plan(seed, profile), detail, each_second).play();
}

}  // namespace tessera::sim
