// What the stories of transactions share. The ledger knows nothing of their keys, so each story checks them
// itself.
#pragma once

#include "format/guard.h"
#include "sim/stories.h"

namespace tessera::sim {

using Steps = std::vector<tessera_request>;

// It has a condition if it has a version. The bytes must last until it is submitted.
tessera_request step(tessera_op op, Bytes key, Bytes value = {}, tessera_version version = {});
// It is refused if the key has a value, but must first wait for any transaction there.
tessera_request refused_put(Bytes key);
// Adds one to each of two counters.
Steps count_both(Bytes anchor = "anchor", Bytes other = "other");

// A client whose requests are made by hand. An answer's value has those of all its entries, end to end, or
// else the counter of its first step.
class Trader final : public Process {
 public:
  // It opens, and puts a key of its own.
  explicit Trader(Stage& stage, ClientSettings settings = {.silence = 10s, .remembered_keys = 256});
  ~Trader() override { kill(); }
  // Starts it again, after it has been killed.
  void reopen();

  Stage::Pending submit(tessera_request request);
  // `options` may have a timeout, a request id and a function.
  Stage::Pending submit(const Steps& steps, tessera_request options = {});
  Answer call(const tessera_request& request) { return stage_.finish(submit(request)); }
  Answer call(const Steps& steps, tessera_request options = {}) {
    return stage_.finish(submit(steps, options));
  }
  std::string get(Bytes key) { return call(step(TESSERA_GET, key)).value; }
  // The values of all keys with the prefix, end to end.
  std::string scan(Bytes prefix);
  // Gives each key the value "old", and returns steps that make it "new" if it has not changed.
  Steps prepare(std::initializer_list<Bytes> keys = {"anchor", "other"});

  // Runs until it has sent so many more messages. Returns false if it falls silent first.
  bool until_messages(int count);
  // Holds what it sends, or lets that go.
  void freeze();
  void thaw();
  // It dies as it gets the answer, before it has tidied up, and starts again.
  void commit_and_die(const Steps& steps);
  uint64_t last_cursor() const { return last_cursor_; }
  Store& store() { return store_.value(); }
  void set_dozing(bool dozing);

  std::function<void(const Answer&)> on_answer;
  bool may_be_busy = false;  // Such a refusal is then an answer, and does not fail the story.

 private:
  void build() override;
  void destroy() override;
  Task<> open();
  void take_results();

  Stage& stage_;
  ClientSettings settings_;
  bool open_ = false;
  uint64_t last_tag_ = 0;
  uint64_t last_cursor_ = 0;
  std::map<uint64_t, Stage::Pending> pending_;
  std::optional<Store> store_;
  std::optional<Scope> scope_;
};

// For a cluster whose two shards share no server.
constexpr Stage::Cast kTwoGroups{.servers = 10, .log_bytes = 64 * kKiB, .groups = 2, .shards = 2};
constexpr Stage::Cast kLongLog{.log_bytes = 64 * kKiB};
constexpr Stage::Cast kQuickFolding{.fold_age_ms = 100, .open_chunk_ms = 300, .log_bytes = 64 * kKiB};

// A key of that shard, which starts with `name`.
std::string key_in(const Stage& stage, uint32_t shard, std::string_view name);
// The home, or with a 1 the standby.
ServerProcess& copy_of(Stage& stage, uint32_t shard, size_t copy = 0);
// Adds a second keeper to a cluster of two shards, and returns the keeper of each.
std::array<KeeperProcess*, 2> give_each_shard_a_keeper(Stage& stage);
// In two groups, it leaves the trader just a quorum of shard 0's, so that its readings of most clocks grow
// old. Its own monotonic clock runs 5% fast.
void let_clock_run_ahead(Stage& stage, Trader& trader);
// Whether some key of the shard has a guard that passes the test.
bool has_guard(Stage& stage, uint32_t shard = 0,
               const std::function<bool(const Guard&)>& test = &Guard::pending);

}  // namespace tessera::sim
