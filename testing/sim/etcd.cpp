#include "sim/etcd.h"

#include <set>

#include "base/check.h"
#include "format/archive.h"
#include "keeper/membership/stored_progress.h"

namespace tessera::sim {
namespace {

constexpr Duration kCallLimit = 1s;
constexpr Duration kShortestLease = 2s;
constexpr Duration kLeaseCheckInterval = 500ms;
constexpr size_t kMostOperations = 128;

}  // namespace

class Etcd::Client final : public Coordinator {
 public:
  Client(Etcd& etcd, Thread& thread) : etcd_(etcd), thread_(thread) {}

  Task<std::optional<std::vector<Entry>>> list(std::string prefix) override {
    return call<std::vector<Entry>>([&etcd = etcd_, prefix] { return etcd.list(prefix); }, delay_of(prefix));
  }

  Task<bool> transact(Transaction transaction) override {
    const Duration late_by = transaction.puts.empty() ? 0s : delay_of(transaction.puts.front().key);
    auto apply = [&etcd = etcd_, transaction = std::move(transaction)] {
      return !etcd.trouble.full && etcd.transact(transaction) ? std::optional(true) : std::nullopt;
    };
    return answered(call<bool>(std::move(apply), late_by));
  }

  Task<bool> could_commit() override {
    return answered(
        call<bool>([&etcd = etcd_] { return etcd.trouble.full ? std::nullopt : std::optional(true); }));
  }

  Task<bool> announce(std::string key, std::string value, Duration ttl) override {
    return answered(call<bool>([&etcd = etcd_, key = std::move(key), value = std::move(value), ttl] {
      etcd.announce(key, value, ttl);
      return true;
    }));
  }

  std::string last_error() const override { return "etcd did not answer, or the key had changed"; }

 private:
  // The events of a call own it, and its caller only borrows it.
  template <class T>
  struct Call {
    std::function<std::optional<T>()> apply;
    std::optional<T> reply;
    std::weak_ptr<Signal> caller;
    bool returned = false;
  };

  static Task<bool> answered(Task<std::optional<bool>> task) { co_return (co_await task).has_value(); }

  Duration delay_of(const std::string& key) const {
    return etcd_.delay_of ? etcd_.delay_of(thread_.machine(), key) : 0s;
  }

  template <class T>
  Task<std::optional<T>> call(std::function<std::optional<T>()> apply, Duration late_by = 0s) {
    const auto signal = std::make_shared<Signal>(thread_);
    const auto state = std::make_shared<Call<T>>(Call<T>{std::move(apply), std::nullopt, signal});
    World& world = thread_.machine().world;
    const Duration delay = world.dice.one_in(etcd_.trouble.late_odds) ? world.dice.any_scale(10ms, 6s)
                                                                      : world.dice.any_scale(100us, 3ms);
    world.after(delay + late_by + etcd_.trouble.slowness + thread_.machine().etcd_delay,
                [&etcd = etcd_, &thread = thread_, state, restores = etcd_.restores_] {
                  if (restores == etcd.restores_) serve(etcd, thread, state);
                });
    co_await signal->wait_at_most(kCallLimit);
    co_return state->returned ? std::move(state->reply) : std::nullopt;
  }

  template <class T>
  static void serve(Etcd& etcd, Thread& thread, const std::shared_ptr<Call<T>>& state) {
    const Machine& from = thread.machine();
    World& world = from.world;
    if (etcd.machine_.paused() || from.network.blocked(from, etcd.machine_)) return;
    state->reply = state->apply();
    if (from.network.blocked(etcd.machine_, from)) return;
    if (world.dice.one_in(etcd.trouble.lost_reply_odds)) {
      state->reply.reset();
      if (world.dice.one_in(4)) return;  // Otherwise the connection breaks, which the caller sees at once.
    }
    world.after(world.dice.any_scale(100us, 3ms), [&thread, state] {
      state->returned = true;
      if (const auto caller = state->caller.lock()) caller->notify();
      thread.wake();
    });
  }

  Etcd& etcd_;
  Thread& thread_;
};

std::unique_ptr<Coordinator> Etcd::connect(Thread& thread) { return std::make_unique<Client>(*this, thread); }

void Etcd::restart_leases() {
  for (auto& [key, item] : disk_.items) item.lapses_at = machine_.world.now() + item.ttl + 1s;
}

std::vector<Coordinator::Entry> Etcd::list(const std::string& prefix) {
  ++reads[prefix];
  std::vector<Coordinator::Entry> entries;
  for (auto at = disk_.items.lower_bound(prefix); at != disk_.items.end() && at->first.starts_with(prefix);) {
    const Item& item = at->second;
    if (item.ttl > 0s && item.lapses_at <= machine_.world.now()) {
      machine_.world.trace(Detail::kEvents, "etcd: the lease of {} lapses", at->first);
      at = disk_.items.erase(at);
    } else {
      entries.push_back({at->first, item.value, item.revision});
      ++at;
    }
  }
  return entries;
}

bool Etcd::transact(const Coordinator::Transaction& transaction) {
  std::set changed(transaction.erases.begin(), transaction.erases.end());
  for (const auto& [key, value] : transaction.puts) changed.insert(key);
  TESSERA_CHECK(changed.size() == transaction.puts.size() + transaction.erases.size() &&
                    std::max(changed.size(), 2 * transaction.expects.size()) <= kMostOperations,
                "etcd refuses such a transaction");

  for (const auto& [key, expected] : transaction.expects) {
    const auto found = disk_.items.find(key);
    if ((found == disk_.items.end() ? Bytes() : found->second.value) != expected) return false;
  }
  const auto is_progress = [](const std::string& key) { return key.starts_with(kProgressPrefix); };
  const auto before = std::ranges::any_of(changed, is_progress) ? std::optional(progress()) : std::nullopt;
  ++disk_.revision;
  for (const auto& [key, value] : transaction.puts) {
    Item& item = disk_.items[key];
    item = {value, disk_.revision, machine_.world.now()};
  }
  for (const std::string& key : transaction.erases) disk_.items.erase(key);
  if (before) audit_progress(*before);
  if (on_commit) {
    for (const auto& [key, value] : transaction.puts) on_commit(key, value);
  }
  return true;
}

ProgressRecord Etcd::progress() const {
  std::vector<Coordinator::Entry> entries;
  for (const char* key : {kProgressKey, kRisesKey}) {
    if (disk_.items.contains(key)) entries.push_back({key, disk_.items.at(key).value});
  }
  return StoredProgress(entries).record();
}

// No commit may lower a count at an address of the spec.
void Etcd::audit_progress(ProgressRecord before) const {
  const auto stored = disk_.items.find(kSpecKey);
  const auto spec = archive::decode<Spec>(stored != disk_.items.end() ? stored->second.value : "");
  before.keep_only([&](const std::string& address) { return spec && spec->find(address) != nullptr; });
  if (before.falls_to(progress())) throw Violation("etcd's record of progress has fallen", Harm::kBrokenRule);
}

void Etcd::announce(const std::string& key, const std::string& value, Duration ttl) {
  Item& item = disk_.items[key];
  if (item.revision == 0 || item.value != value) item = {value, ++disk_.revision};
  item.ttl = std::max(ttl, kShortestLease);
  item.lapses_at = machine_.world.now() + item.ttl + machine_.world.dice.between(0s, kLeaseCheckInterval);
}

}  // namespace tessera::sim
