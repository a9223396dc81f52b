#include "follower/follower.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

using backup::Follower;
using Keys = std::map<std::string, std::string>;

constexpr checker::Time kNever = std::numeric_limits<checker::Time>::max();

struct Snapshot {
  checker::Time began;
  checker::Time ended = 0;
  Keys keys;
};

// When each cut began, by the word that it left on the clocks. A cut that failed has none.
using CutTimes = std::map<std::pair<uint32_t, int64_t>, checker::Time>;

// The shipping followers of every shard, which keep what they save in memory and cut as often as they can.
class BackupProcess final : public Process {
 public:
  // One that `joins` makes no cuts of its own, like the later parts of a shared backup.
  BackupProcess(Stage& stage, CutTimes& cuts, bool joins)
      : Process(stage.network.add_machine("backup")), stage_(stage), cuts_(cuts), joins_(joins) {}
  BackupProcess(const BackupProcess&) = delete;
  ~BackupProcess() override { kill(); }

  std::vector<Snapshot> snapshots;
  size_t saved_values = 0;

 private:
  struct Saved {
    uint64_t generation = 0;
    std::map<uint32_t, std::pair<std::string, std::string>> slots;
    decltype(slots) earlier;
  };

  void build() override {
    cluster_.emplace(thread(), stage_.with_addresses());
    scope_.emplace().spawn(run());
  }
  void destroy() override {
    scope_.reset();
    cluster_.reset();
  }

  void save(Saved& saved, backup::BlockBuilder& block) {
    if (saved.generation != block.generation()) saved = {block.generation(), {}, std::move(saved.slots)};
    for (const backup::Move move : block.moves()) {
      if (saved.earlier.contains(move.from)) saved.slots[move.to] = saved.earlier[move.from];
    }
    for (const backup::Entry& entry : block.view_entries()) {
      saved.slots.erase(entry.slot);
      if (entry.item.state == backup::State::kPresent)
        saved_values += saved.slots.try_emplace(entry.slot, entry.key, entry.item.value).second ? 1 : 0;
    }
    block = backup::BlockBuilder(block.shard(), block.generation());
  }

  Task<> run() {
    while ((co_await cluster_->open()).status != TESSERA_OK) co_await sleep_for(thread(), 10ms);
    std::deque<Saved> saved(cluster_->geometry().shards);
    std::deque<Follower> followers;
    for (ShardId shard{}; shard < saved.size(); ++shard)
      followers.emplace_back(*cluster_, shard, backup::Holdings{},
                             std::bind_front(&BackupProcess::save, this, std::ref(saved[shard])));
    for (;; co_await sleep_for(thread(), machine.world.dice.any_scale(50us, 20ms))) {
      backup::Epochs epochs;
      for (Follower& follower : followers) {
        co_await follower.advance();
        const Follower::Standing standing = follower.standing();
        const bool ready =
            standing.stage == Follower::Standing::Stage::kFollowing && standing.unreadable_keys == 0;
        epochs.push_back(ready ? standing.epoch : Epoch{});
      }
      if (std::ranges::count(epochs, 0) > 0 || machine.world.dice.one_in(3)) continue;
      const checker::Time began = stage_.ledger.tick();
      const std::optional<backup::Cut> made = joins_ ? backup::Cut::shown_by(followers[0].standing().clock)
                                                     : co_await backup::make_cut(*cluster_, epochs);
      const backup::Cut cut = made.value_or(backup::Cut{});
      if (made && !joins_) cuts_[{cut.odd, cut.time_ms}] = began;
      bool exact = made.has_value();
      for (Follower& follower : followers)
        exact = exact && co_await (joins_ ? follower.join(cut) : follower.save_up_to(cut));
      // A restore uses only the points that the first part has too.
      exact = exact && cuts_.contains({cut.odd, cut.time_ms});
      if (!exact) continue;
      Snapshot snapshot{cuts_.at({cut.odd, cut.time_ms})};
      for (const Saved& shard : saved) {
        for (const auto& [slot, item] : shard.slots) {
          if (!snapshot.keys.insert(item).second) snapshot.keys[item.first] = "twice";
        }
      }
      snapshot.ended = stage_.ledger.tick();
      snapshots.push_back(std::move(snapshot));
    }
  }

  Stage& stage_;
  CutTimes& cuts_;
  bool joins_;
  std::optional<tessera::Cluster> cluster_;
  std::optional<Scope> scope_;
};

// Clients that each make one write after another, and the record of when each began and was acknowledged.
class Writers {
 public:
  Writers(Stage& stage, int clients, int keys) : stage_(stage), keys_(keys) {
    for (int i = 0; i < clients; ++i) stage.client();
    for (ClientProcess& client : stage.clients) write(client);
  }

  void stop() {
    stopped_ = true;
    stage_.await("the writes end", [&] { return in_flight_ == 0; });
  }

  // Looks for the earliest time at which every key could have been as the snapshot shows it.
  void expect_an_instant(const Snapshot& snapshot) const {
    for (checker::Time instant = snapshot.began, tried = 0; std::exchange(tried, instant) != instant;) {
      for (const auto& [key, writes] : writes_) {
        instant = first_time_of(snapshot.keys.contains(key) ? snapshot.keys.at(key) : "", writes, instant);
        expect(instant < snapshot.ended, "a backup is one instant of " + key + " and the other keys");
      }
    }
  }

 private:
  struct Write {
    std::string value;  // Empty for a delete.
    checker::Time began;
    checker::Time ended = kNever;  // If it was acknowledged.
    bool refused = false;
  };

  // The first time from `time` on at which a write of this value had begun, and no later write had ended.
  static checker::Time first_time_of(const std::string& value, const std::deque<Write>& writes,
                                     checker::Time time) {
    const auto stands = [&](checker::Time began, checker::Time ended) {
      return std::ranges::none_of(writes, [&](const Write& later) {
        return later.value != value && later.began > ended && later.ended < std::max(time, began);
      });
    };
    if (value.empty() && stands(0, 0)) return time;
    const auto source = std::ranges::find_if(writes, [&](const Write& write) {
      return write.value == value && !write.refused && stands(write.began, write.ended);
    });
    return source == writes.end() ? kNever : std::max(time, source->began);
  }

  void write(ClientProcess& client) {
    if (stopped_) return;
    Dice& dice = stage_.world.dice;
    const std::string key = "key" + std::to_string(dice.below(keys_));
    const checker::Time now = stage_.ledger.tick();
    Write& write = writes_[key].emplace_back(dice.one_in(6) ? "" : std::to_string(now), now);
    ++in_flight_;
    client.submit(write.value.empty() ? Request{.op = TESSERA_DELETE, .key = key} : putting(key, write.value),
                  [this, &client, &write](const Request& /*request*/, const Answer& answer) {
                    --in_flight_;
                    const bool applied = answer.status == TESSERA_OK || answer.status == TESSERA_ABSENT;
                    if (applied) write.ended = stage_.ledger.tick();
                    write.refused = !applied && answer.status != TESSERA_UNKNOWN;
                    this->write(client);
                  });
  }

  Stage& stage_;
  int keys_;
  std::map<std::string, std::deque<Write>> writes_;
  int in_flight_ = 0;
  bool stopped_ = false;
};

// Two backups make cuts, so that those also meet each other, and a third joins them.
void back_up_through(Stage& stage, int rounds, const std::function<void(BackupProcess&)>& fault,
                     int keys = 24) {
  Writers writers(stage, 3, keys);
  CutTimes cuts;
  std::array backups{BackupProcess(stage, cuts, true), BackupProcess(stage, cuts, false),
                     BackupProcess(stage, cuts, false)};
  for (BackupProcess& each : backups) each.start();
  for (int round = 0; round < rounds; ++round) {
    stage.world.run_for(stage.world.dice.any_scale(1ms, 30ms));
    fault(stage.world.dice.among(backups));
  }
  writers.stop();
  for (BackupProcess& each : backups) {
    const size_t made = each.snapshots.size();
    stage.await("the backup catches up", [&] { return each.snapshots.size() > made + 1; });
    each.kill();
    for (const Snapshot& snapshot : each.snapshots) writers.expect_an_instant(snapshot);
  }
}

void pause_for(Stage& stage, Machine& machine, Duration time) {
  machine.pause();
  stage.world.run_for(time);
  machine.resume();
}

// A raise reaches some servers long before others, for shorter and for longer than writers wait.
void cuts_are_made_over_slow_links(Stage& stage) {
  back_up_through(stage, 30, [&](BackupProcess& backup) {
    Dice& dice = stage.world.dice;
    const auto shard = static_cast<uint32_t>(dice.below(stage.views().size()));
    const ServerProcess& server = stage.server(stage.copy_servers(ShardId{shard}).at(dice.below(2)));
    stage.until_probe("clocks are about to rise");
    stage.hold(backup, server);
    stage.world.run_for(dice.pick<Duration>({3ms, 6ms, 15ms}));
    stage.release(backup, server);
  });
}

// Chunks are folded and reused while a backup or a writer stands still.
void backups_and_writers_freeze(Stage& stage) {
  stage.must_reach("follower evicted");
  back_up_through(stage, 20, [&](BackupProcess& backup) {
    Dice& dice = stage.world.dice;
    pause_for(stage, dice.one_in(3) ? dice.among(stage.clients).machine : backup.machine,
              dice.any_scale(1ms, 60ms));
  });
}

// A chunk is filled and closed during a pass, and the backup stands still just after that pass has ended.
void a_backup_freezes_around_the_end_of_a_pass(Stage& stage) {
  CutTimes cuts;
  BackupProcess backup(stage, cuts, false);
  backup.start();
  for (size_t round = 0; round < 3; ++round) {
    ClientProcess& client = stage.client();
    const size_t made = backup.snapshots.size();
    stage.await("the backup catches up", [&] { return backup.snapshots.size() > made + 1; });
    expect(backup.snapshots.back().keys.size() == round, "the backup has every key");
    stage.until_probe("follower asks for the chunk table");
    backup.machine.pause();
    stage.world.run_for(1ms);
    stage.put(client, "key" + std::to_string(round), "value");
    client.leave();
    stage.world.run_for(20ms);
    backup.machine.resume();
    stage.until_probe("follower ends a pass");
    pause_for(stage, backup.machine, 50ms);
  }
}

// The worst moment is between its two raises, when the clocks stay odd.
void a_frozen_backup_delays_no_write_for_long(Stage& stage) {
  CutTimes cuts;
  BackupProcess backup(stage, cuts, false);
  backup.start();
  ClientProcess& client = stage.client("key");
  Duration longest{};
  for (Duration frozen_after = 0us; frozen_after < 200us; frozen_after += 20us) {
    stage.until_probe("clocks are about to rise");
    stage.world.run_for(frozen_after);
    backup.machine.pause();
    for (int put = 0; put < 3; ++put) {
      const Duration start = stage.world.now();
      stage.put(client, "key", "value");
      longest = std::max(longest, stage.world.now() - start);
    }
    backup.machine.resume();
  }
  expect(longest > 1ms, "a write met an odd clock");
  expect(longest < 10ms, "a backup delays no write by more than 10 ms");
}

void indexes_are_rehashed_under_backups(Stage& stage) {
  stage.must_reach("index rehashed");
  const auto all_rehashed = [&] {
    return std::ranges::all_of(stage.views(), [](const auto& each) { return each.second.rehashes > 0; });
  };
  back_up_through(
      stage, 1, [&](BackupProcess& /*backup*/) { stage.await("the indexes grow", all_rehashed); }, 400);
}

void a_resize_copies_no_key_again(Stage& stage) {
  CutTimes cuts;
  BackupProcess backup(stage, cuts, false);
  backup.start();
  ClientProcess& client = stage.client();
  size_t keys = 0;
  while (stage.view().rehashes < 2) {
    stage.put(client, "key" + std::to_string(keys++), "value");
    const size_t made = backup.snapshots.size();
    stage.await("the backup catches up", [&] { return backup.snapshots.size() > made + 1; });
    expect(backup.snapshots.back().keys.size() == keys, "the backup has every key");
  }
  expect(backup.saved_values == keys, "each value is saved once");
}

void backups_outlive_servers_keepers_and_themselves(Stage& stage) {
  stage.must_reach("follower evicted");
  back_up_through(stage, 2, [&](BackupProcess& backup) {
    Process& victim =
        *stage.world.dice.pick<Process*>({&stage.home(), &stage.standby(), &stage.keeper(), &backup});
    victim.crash();
    stage.world.run_for(stage.world.dice.any_scale(1ms, 200ms));
    victim.start();
    stage.await_whole();
    // The crash alone does not always leave a backup behind.
    const size_t made = backup.snapshots.size();
    stage.await("the backup catches up", [&] { return backup.snapshots.size() > made; });
    backup.machine.pause();
    stage.until_probe("follower evicted");
    backup.machine.resume();
  });
}

}  // namespace

std::vector<Story> backup_stories() {
  const Stage::Cast cast{.servers = 8, .fold_age_ms = 8, .open_chunk_ms = 300, .groups = 2, .shards = 2};
  return {
      {"CutsAreMadeOverSlowLinks",
       cuts_are_made_over_slow_links,
       cast,
       {"no_wait_for_cut", "odd_stamp_counts", "settle_unstamped"}},
      {"BackupsAndWritersFreeze",
       backups_and_writers_freeze,
       cast,
       {"follower_not_evicted", "join_after_scan"}},
      {"ABackupFreezesAroundTheEndOfAPass",
       a_backup_freezes_around_the_end_of_a_pass,
       {.fold_age_ms = 8},
       {"one_pass_is_enough"}},
      {"AFrozenBackupDelaysNoWriteForLong", a_frozen_backup_delays_no_write_for_long, {}, {}},
      {"IndexesAreRehashedUnderBackups", indexes_are_rehashed_under_backups, cast, {}},
      {"AResizeCopiesNoKeyAgain", a_resize_copies_no_key_again, {.slots = 16}, {}},
      {"BackupsOutliveServersKeepersAndThemselves", backups_outlive_servers_keepers_and_themselves, cast, {}},
  };
}

}  // namespace tessera::sim
