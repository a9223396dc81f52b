#include "upkeep/keeper.h"

#include <algorithm>

#include "format/archive.h"
#include "upkeep/board.h"
#include "upkeep/presence.h"
#include "upkeep/prober.h"
#include "upkeep/worker.h"

namespace tessera {
namespace {

constexpr Duration kPresenceTtl = 2s;  // The least that etcd grants.
constexpr Duration kHeartbeat = 600ms;
constexpr Duration kWhileUndecided = 25ms;
// How long the others get to notice a large loss, before the first to do so counts as cut off.
constexpr Duration kToCatchUp = 500ms;
// A live keeper reads of another's suspect within a heartbeat, and notes it at once.
constexpr Duration kToNote = kHeartbeat + kToCatchUp;

// A keeper that starts under the name of another is taken for its restart, and need not wait for the old
// lease. That lasts longest when it matters most: an etcd that restarts renews every lease.
bool is_succeeded(const Coordinator::Entry& keeper, const std::vector<Coordinator::Entry>& entries) {
  const auto name = [](std::string_view key) { return key.substr(0, key.rfind('#')); };
  return std::ranges::any_of(entries, [&](const Coordinator::Entry& other) {
    return other.revision > keeper.revision && name(other.key) == name(keeper.key);
  });
}

}  // namespace

class Keeper::Impl {
 public:
  Impl(Env& env, Coordinator& coordinator, KeeperHost& host, KeeperSettings settings)
      : env_(env),
        coordinator_(coordinator),
        host_(host),
        settings_{settings.name + "#" + std::to_string(env.random() % 1000000), std::move(settings.secret),
                  settings.writers_per_home},
        listed_as_(settings_.name),
        wake_(env),
        prober_(env, settings_.secret, [this] { on_suspects_changed(); }) {
    tasks_.spawn(run());
  }

  Health health() const {
    return {in_touch_ && spec_.has_value() && !marked(), static_cast<uint32_t>(workers_.size())};
  }

 private:
  Task<> run() {
    for (;;) {
      suspects_changed_ = false;
      const std::set<std::string> noted = all_suspects();
      Presence mine{.noted = noted};
      for (const auto& [address, suspicion] : prober_.suspects()) mine.suspects.push_back(address);
      const Time asked_at = env_.now();
      // If only etcd's replies are lost, renewals would keep the shards from the keepers that can act.
      const bool hears = in_touch_ || starting_ || (co_await coordinator_.list(kDoubtKey)).has_value();
      const bool announced = hears && co_await coordinator_.announce(kKeeperPrefix + listed_as_,
                                                                     encode_presence(mine), kPresenceTtl);
      const auto entries = announced ? co_await coordinator_.list(kControlPrefix) : std::nullopt;
      if (std::exchange(starting_, false) || in_touch_ != entries.has_value()) {
        host_.log(entries ? Severity::kInfo : Severity::kError,
                  entries ? "in touch with etcd as " + settings_.name
                          : "out of touch with etcd, so no view can change: " + coordinator_.last_error());
      }
      in_touch_ = entries.has_value();
      if (entries && make_way_for_namesake(*entries)) continue;
      if (entries) learn(*entries);
      const bool undecided = post_outlook();
      const bool awaits_note = call_the_roll(noted, env_.now() - asked_at);
      if (entries && spec_) share_shards(mine);
      // For the keepers that never knew better.
      if (entries && spec_lost() && !marked()) co_await coordinator_.commit(kDoubtKey, kDoubted, mark_);
      if (suspects_changed_ || (entries && noted != all_suspects())) continue;
      co_await wake_.wait_at_most(undecided               ? kWhileUndecided
                                  : spec_ && !awaits_note ? kHeartbeat
                                                          : kHeartbeat / 6);
    }
  }

  std::set<std::string> all_suspects() const {
    std::set<std::string> all;
    for (const auto& [address, suspicion] : prober_.suspects()) all.insert(address);
    for (const auto& [name, other] : others_) all.insert(other.suspects.begin(), other.suspects.end());
    return all;
  }

  // A dead keeper holds up requests only once a server is lost too, and then it fails to note that server.
  // That shows well before its lease lapses. Returns whether any keeper has yet to note one.
  // Time spent waiting for etcd does not count, since it holds up the others too.
  bool call_the_roll(const std::set<std::string>& noted, Duration etcd_took) {
    const auto before = std::exchange(unnoted_since_, {});
    if (!in_touch_) return false;  // The others may have had no way to answer.
    for (const auto& [name, other] : others_) {
      for (const std::string& address : noted) {
        if (!other.noted || other.noted->contains(address)) continue;
        const auto known = before.find({name, address});
        unnoted_since_[{name, address}] = known == before.end() ? env_.now() : known->second + etcd_took;
      }
    }
    return !unnoted_since_.empty();
  }

  // One that is taken for dead lists itself again, under a name that includes its suffix and so is its own.
  bool make_way_for_namesake(const std::vector<Coordinator::Entry>& entries) {
    const auto mine = std::ranges::find(entries, kKeeperPrefix + listed_as_, &Coordinator::Entry::key);
    if (listed_as_ != settings_.name || mine == entries.end() || !is_succeeded(*mine, entries)) return false;
    host_.log(Severity::kInfo, "another keeper has started under this one's name; both go on");
    listed_as_ += '#';
    return true;
  }

  void learn(const std::vector<Coordinator::Entry>& entries) {
    others_.clear();
    const uint64_t serial_before = std::exchange(stored_serial_, 0);
    const bool marked_before = std::exchange(mark_, "") == kDoubted;
    for (const Coordinator::Entry& entry : entries) {
      const auto& [key, value, revision] = entry;
      if (key == kSpecKey) {
        learn_spec(value);
      } else if (key == kDoubtKey) {
        mark_ = value;
      } else if (auto presence = decode_presence(value);
                 presence && key != kKeeperPrefix + listed_as_ && !is_succeeded(entry, entries)) {
        others_[key.substr(std::string_view(kKeeperPrefix).size())] = std::move(*presence);
      }
    }
    if ((spec_lost() && stored_serial_ != serial_before) || (marked() && !marked_before))
      host_.log(Severity::kError, "etcd has lost data; run `tessera recover-etcd`");
  }

  bool marked() const { return mark_ == kDoubted; }
  bool spec_lost() const { return spec_ && stored_serial_ < spec_->serial; }

  void learn_spec(const std::string& value) {
    auto spec = archive::decode<Spec>(value);
    if (!spec) return host_.log(Severity::kError, "the cluster in etcd has another format version");
    stored_serial_ = spec->serial;
    if (spec_ && spec_->geometry.cluster_id != spec->geometry.cluster_id) {
      workers_.clear();
    } else if (spec_ && spec->serial <= spec_->serial) {
      return;
    }
    spec_ = std::move(spec);
    std::vector<std::string> addresses;
    for (const ServerSpec& server : spec_->servers) addresses.push_back(server.address);
    prober_.watch(addresses, spec_->tuning.silence_ms * 1ms);
  }

  void on_suspects_changed() {
    post_outlook();
    suspects_changed_ = true;
    wake_.notify();
  }

  // Returns whether a silent server still waits for a second opinion.
  bool post_outlook() {
    if (!spec_) return false;
    Outlook outlook{.spec = *spec_, .in_touch = in_touch_, .doubted = marked() || spec_lost()};
    for (const auto& [address, suspicion] : prober_.suspects()) {
      const auto agrees = [&](const auto& other) {
        return std::ranges::count(other.second.suspects, address) != 0;
      };
      // The other keepers may be dead too, or only this one may be cut off from the server.
      const bool long_enough = env_.now() - suspicion.since > 2 * spec_->tuning.silence_ms * 1ms;
      if (suspicion.refused || others_.empty() || long_enough || std::ranges::any_of(others_, agrees)) {
        outlook.dead.insert(address);
      }
      if (suspicion.refused) outlook.refusing.insert(address);
    }
    const bool undecided = outlook.dead.size() < prober_.suspects().size();
    board_.post(std::move(outlook));
    return undecided;
  }

  // Each group may lose m at once, and the keeper that notices first must not take itself for cut off.
  size_t most_in_one_group(const std::vector<std::string>& addresses) const {
    std::map<uint32_t, size_t> counts;
    size_t most = 0;
    for (const std::string& address : addresses) {
      if (const ServerSpec* server = spec_->find(address)) most = std::max(most, ++counts[server->group]);
    }
    return most;
  }

  // Every keeper works out the same division. Two that briefly disagree are kept apart by their terms.
  void share_shards(const Presence& mine) {
    std::map<std::string, Presence> keepers = others_;
    keepers[listed_as_] = mine;
    for (const auto& [keeper_and_server, since] : unnoted_since_) {
      if (env_.now() - since >= kToNote) keepers.erase(keeper_and_server.first);
    }
    const auto blind_to = [&](const auto& keeper) { return most_in_one_group(keeper.second.suspects); };
    const size_t fewest = blind_to(*std::ranges::min_element(keepers, {}, blind_to));
    // One that is cut off from servers that others reach should leave the work to them.
    std::map<std::string, Time> blind;
    for (const auto& keeper : keepers) {
      if (blind_to(keeper) > fewest + spec_->geometry.m)
        blind[keeper.first] = blind_since_.try_emplace(keeper.first, env_.now()).first->second;
    }
    blind_since_ = std::move(blind);
    for (const auto& [name, since] : blind_since_) {
      if (env_.now() - since >= kToCatchUp) keepers.erase(name);
    }

    const auto rank = static_cast<size_t>(std::distance(keepers.begin(), keepers.find(listed_as_)));
    for (uint32_t shard = 0; shard < spec_->geometry.shards; ++shard) {
      if (shard % keepers.size() != rank) {
        workers_.erase(shard);
      } else if (!workers_.contains(shard)) {
        workers_[shard] = host_.spawn([this, shard](Env& env, Coordinator& coordinator) {
          return start_worker({env, coordinator, host_, board_, settings_}, shard);
        });
      }
    }
  }

  Env& env_;
  Coordinator& coordinator_;
  KeeperHost& host_;
  const KeeperSettings settings_;
  std::string listed_as_;  // In etcd.
  Board board_;
  Signal wake_;
  Prober prober_;
  bool starting_ = true;
  bool in_touch_ = false;
  std::string mark_;  // What kDoubtKey holds.
  bool suspects_changed_ = false;
  std::optional<Spec> spec_;
  uint64_t stored_serial_ = 0;  // Of the spec in etcd.
  std::map<std::string, Presence> others_;
  std::map<std::string, Time> blind_since_;
  std::map<std::pair<std::string, std::string>, Time> unnoted_since_;  // By keeper and server.
  std::map<uint32_t, std::unique_ptr<KeeperHost::Running>> workers_;
  Scope tasks_;
};

Keeper::Keeper(Env& env, Coordinator& coordinator, KeeperHost& host, KeeperSettings settings)
    : impl_(std::make_unique<Impl>(env, coordinator, host, std::move(settings))) {}
Keeper::~Keeper() = default;

Keeper::Health Keeper::health() const { return impl_->health(); }

}  // namespace tessera
