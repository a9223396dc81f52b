// Large collections, whose entries lie in pages.
#include <fmt/format.h>

#include "format/page_key.h"
#include "sim/archives.h"
#include "sim/client/line.h"

namespace tessera::sim {
namespace {

using collection::PagedHead;
using Words = std::vector<std::string>;

ClientSettings small_pages(ClientSettings settings = {}) {
  settings.silence = 10s;
  settings.remembered_keys = 256;
  settings.page_bytes = 128;
  return settings;
}

Answer ask(Trader& trader, const Words& words, Bytes key = "board") {
  return trader.call(Line(key, words).request());
}

Words adding(int first, int end) {
  Words words{"zadd"};
  for (int i = first; i < end; ++i) words.insert(words.end(), {std::to_string(i), fmt::format("m{};", i)});
  return words;
}

void expect_members(Trader& reader, int count) {
  std::string members;
  for (int i = 0; i < count; ++i) members += fmt::format("m{};", i);
  expect(text_of(ask(reader, {"zrange", "0", "-1"})) == members, "the board has all its members");
}

PagedHead head_of(Trader& trader) {
  PagedHead head = PagedHead::in(trader.get("board")).value_or(PagedHead());
  head.changes = {};
  return head;
}

// Adds so many members to the board, and waits until they are in a level.
void fill(Stage& stage, Trader& game, int first, int end) {
  text_of(ask(game, adding(first, end)));
  stage.await("its merges have ended", [&] { return game.store().is_tidy(); });
  expect(!head_of(game).levels.empty(), "the board has pages");
}

// Only a restore's scan lists pages.
class Auditor {
 public:
  explicit Auditor(Stage& stage) : lister(stage, small_pages({.restores = true})) {}

  bool finds_only_named_pages() {
    uint64_t named = 0;
    const PagedHead head = head_of(lister);
    for (const collection::Level& level : head.levels) named += level.bytes;
    return head.claims.empty() && lister.scan("board").size() == named;
  }

  Trader lister;
};

// ---- Answers ----

// Makes commands whose replies are in a fixed order, and works those out on a whole head.
class Oracle {
 public:
  Oracle(tessera_type type, uint64_t seed) : type_(type), random_(seed) {}

  Words next() {
    const bool grows = ++made_ % 400 < 280;
    const std::vector<Words> forms = random_.below(5) < (grows ? 2 : 4) ? others() : additions();
    return forms[random_.below(forms.size())];
  }

  std::pair<tessera_status, std::string> answer(const Line& line) {
    const std::string packed(line.request().value.data, line.request().value.size);
    collection::Holder holder(!head_.empty(), type_, head_, {});
    std::string reply;
    const char* refusal = collection::run_packed(Bytes(packed).substr(0, 0), packed, holder, 0, reply);
    if (holder.change) head_ = holder.change->head;
    return {refusal != nullptr ? TESSERA_INVALID : TESSERA_OK, reply};
  }

 private:
  std::string number(int least, int most) {
    return std::to_string(least + static_cast<int>(random_.below(most - least + 1)));
  }
  std::string name() { return "m" + number(0, 300); }

  std::vector<Words> additions() {
    if (type_ == TESSERA_HASH)
      return {{"hset", name(), number(0, 9), name(), name()}, {"hincrby", name(), "2"}};
    if (type_ == TESSERA_SET) return {{"sadd", name(), name(), name()}};
    if (type_ == TESSERA_SORTED_SET)
      return {{"zadd", number(-9, 40), name(), number(0, 3), name()}, {"zincrby", number(-3, 3), name()}};
    return {{"lpush", name(), name()},
            {"rpush", number(0, 9), name()},
            {"linsert", "before", number(0, 2), name()}};
  }

  std::vector<Words> others() {
    const std::string at = number(-200, 200);
    const std::string near = std::to_string(std::stoi(at) + 5);
    if (type_ == TESSERA_HASH) return {{"hdel", name(), name(), name()}, {"hmget", name(), name()}, {"hlen"}};
    if (type_ == TESSERA_SET)
      return {{"srem", name(), name(), name()}, {"smismember", name(), name()}, {"scard"}};
    if (type_ == TESSERA_SORTED_SET) {
      return {{"zrem", name(), name()},
              {"zpopmin", number(1, 3)},
              {"zpopmax"},
              {"zremrangebyrank", at, near},
              {"zrank", name()},
              {"zcount", number(-9, 9), number(0, 40)},
              {"zrange", at, number(-200, 200), "withscores"}};
    }
    return {{"lpop", number(1, 4)},
            {"rpop"},
            {"lset", at, name()},
            {"lrem", "1", number(0, 9)},
            {"ltrim", number(0, 2), "-2"},
            {"lindex", at},
            {"lrange", at, number(-200, 200)}};
  }

  tessera_type type_;
  Random random_;
  uint64_t made_ = 0;
  std::string head_;
};

// Two clients take turns, so each keeps missing the other's pages. Writes go many at a time.
template <tessera_type Type>
void pages_answer_as_a_whole_head_does(Stage& stage) {
  std::array<Trader, 2> games{Trader(stage, small_pages()), Trader(stage, small_pages())};
  Oracle oracle(Type, stage.world.now().count());
  stage.must_reach("level written");
  stage.must_reach("command missed a page");
  std::vector<std::pair<Stage::Pending, std::pair<tessera_status, std::string>>> asked;
  const auto check_answers = [&] {
    for (const auto& [pending, right] : std::exchange(asked, {})) {
      const Answer answer = stage.finish(pending);
      expect(std::pair(answer.status, answer.value) == right,
             "a reply is that of a whole head: " + answer.message);
    }
  };
  for (int made = 0; made < 500; ++made) {
    Trader& game = games[made / 25 % 2];
    const Line line("board", oracle.next());
    const bool reads = line.request().op == TESSERA_COLLECTION_GET;
    if (reads || made % 25 == 0) check_answers();
    asked.emplace_back(reads && made % 2 == 0
                           ? game.submit(Steps{step(TESSERA_PUT, "turn", "taken"), line.request()})
                           : game.submit(line.request()),
                       oracle.answer(line));
    if (reads) check_answers();
  }
  check_answers();
  stage.world.run_for(1s);
  expect(Auditor(stage).finds_only_named_pages(), "the clients have deleted the levels that they merged");
}

void a_board_keeps_each_increment_through_a_failover(Stage& stage) {
  std::array<Trader, 2> games{Trader(stage, small_pages()), Trader(stage, small_pages())};
  fill(stage, games[0], 0, 40);
  constexpr int kRounds = 40;
  const auto fatal_round = stage.world.now().count() % kRounds;
  for (int round = 0; round < kRounds; ++round) {
    const auto gain = [&](size_t who) {
      // A key of this cluster remembers few ids.
      const std::string id = round == fatal_round ? fmt::format("gain{}", who) : "";
      const Words words{"zincrby", "20", fmt::format("m{};", round)};
      if (who == 0) return games[0].submit(Line("board", words, id).request());
      return games[1].submit(Steps{step(TESSERA_INCREMENT, "gains"), Line("board", words).request()},
                             {.request_id = {id.data(), id.size()}});
    };
    const std::array pending{gain(0), gain(1)};
    if (round == fatal_round) stage.home().kill();
    for (size_t who = 0; who < pending.size(); ++who) {
      Answer answer = stage.finish(pending[who]);
      if (answer.status == TESSERA_UNKNOWN) answer = stage.finish(gain(who));
      expect(answer.status == TESSERA_OK, "an increment succeeds: " + answer.message);
    }
  }
  Trader reader(stage, small_pages());
  expect_members(reader, kRounds);
  expect(text_of(ask(reader, {"zrangebyscore", "40", "79"})) == text_of(ask(reader, {"zrange", "0", "-1"})),
         "each increment applies once");
}

// ---- Missing pages ----

void a_missing_page_is_lost(Stage& stage) {
  Trader game(stage, small_pages());
  fill(stage, game, 0, 40);
  const collection::Level level = head_of(game).levels.back();
  game.call(allow_hidden(step(TESSERA_DELETE, key_of_page("board", level.id, level.trees[0].first_leaf))));
  Trader reader(stage, small_pages());
  for (const Words& words : {Words{"zrank", "m0;"}, Words{"zrange", "0", "-1"}})
    expect(ask(reader, words).status == TESSERA_LOST, "a read that needs the page answers lost");
  const Stage::Pending pop = reader.submit(Line("board", {"zpopmin"}).request());
  const Stage::Pending removal = reader.submit(step(TESSERA_DELETE, "board"));
  expect(stage.finish(pop).status == TESSERA_LOST, "so does a pop");
  expect(stage.finish(removal).status == TESSERA_OK, "a delete behind it succeeds");
  stage.world.run_for(1s);
  expect(Auditor(stage).finds_only_named_pages(), "the other pages go with the key");
}

tessera_status push(Trader& trader, Bytes key) { return ask(trader, {"rpush", "more"}, key).status; }

// Returns the key and the bytes of the page that "board" has lost. The writer still has it in its cache.
std::pair<std::string, std::string> lose_a_lists_page(Stage& stage, Trader& game) {
  Words words = adding(0, 40);
  words.front() = "rpush";
  for (const char* key : {"sound", "board"}) text_of(ask(game, words, key));
  stage.await("its merges have ended", [&] { return game.store().is_tidy(); });
  const collection::Level level = head_of(game).levels.back();
  const std::string page = key_of_page("board", level.id, level.trees[0].first_leaf);
  const std::string bytes = game.call(allow_hidden(step(TESSERA_GET, page))).value;
  game.call(allow_hidden(step(TESSERA_DELETE, page)));
  return {page, bytes};
}

// The head lies in the log of servers that survive, and the writer has every page in its cache.
void a_push_meets_a_loss_that_is_not_yet_accepted(Stage& stage) {
  Trader game(stage, small_pages());
  Words words = adding(0, 40);
  words.front() = "rpush";
  text_of(ask(game, words));
  stage.await("its merges have ended", [&] { return game.store().is_tidy(); });
  stage.until_folded();
  stage.world.run_for(2s);
  stage.edit([](Spec& spec) { spec.tuning.fold_age_ms = 600'000; });
  stage.world.run_for(1s);
  expect(push(game, "board") == TESSERA_OK, "a sound list takes a push");

  const ShardImage image = stage.image();
  const Segment segment = image.segments(stage.view().copies.front()).at(0);
  const std::array holders{image.server(segment.columns.at(0).member),
                           image.server(segment.columns.at(1).member)};
  for (ServerProcess* holder : holders) holder->machine.pause();
  stage.await("the keeper has noticed", [&] { return stage.view().lacks_blocks; });
  stage.world.run_for(10ms);
  const tessera_status status = push(game, "board");
  expect(status == TESSERA_LOST || status == TESSERA_UNAVAILABLE,
         "a list that may have lost a page takes no push");
  text_of(ask(game, words, "new"));
  stage.await("its merges have ended", [&] { return game.store().is_tidy(); });
  expect(push(game, "new") == TESSERA_OK, "a list that has all its pages goes on");

  for (ServerProcess* holder : holders) holder->machine.resume();
  stage.await("the blocks are back", [&] { return !stage.view().lacks_blocks; });
  expect(push(game, "board") == TESSERA_OK, "so does the first, once its pages are back");
  expect(text_of(ask(game, {"lrange", "79", "-1"})) == "m39;moremore", "it has just the confirmed pushes");
}

void a_list_that_has_lost_a_page_takes_no_push(Stage& stage) {
  Trader game(stage, small_pages());
  const auto [page, bytes] = lose_a_lists_page(stage, game);
  Trader reader(stage, small_pages());
  expect(ask(reader, {"lpop"}).status == TESSERA_LOST, "a pop needs the page");
  expect(push(reader, "board") == TESSERA_LOST, "a client that has missed a page pushes nothing");

  stage.edit([](Spec& spec) { ++spec.losses_accepted; });
  stage.await("an epoch has begun since the loss",
              [&] { return stage.view().spec.losses_accepted != 0 && stage.view().active; });
  expect(push(game, "board") == TESSERA_LOST, "nor does any other, once a loss is accepted");
  const Line line("board", {"rpush", "more"});
  expect(game.call(Steps{step(TESSERA_PUT, "other", "new"), line.request()}).status == TESSERA_LOST,
         "nor does a transaction");
  expect(push(game, "sound") == TESSERA_OK, "a list that has all its pages goes on");

  game.call(allow_hidden(step(TESSERA_PUT, page, bytes)));
  expect(push(reader, "board") == TESSERA_OK && push(game, "board") == TESSERA_OK,
         "so does the first, once its page is back");
  expect(text_of(ask(reader, {"lrange", "79", "-1"})) == "m39;moremore", "it has just the confirmed pushes");
}

void a_slow_readers_pages_are_merged_away(Stage& stage) {
  Trader game(stage, small_pages());
  Trader reader(stage, small_pages());
  fill(stage, game, 0, 40);
  const Word first = head_of(game).levels.back().id;
  const Stage::Pending lowest = reader.submit(Line("board", {"zrange", "0", "0"}).request());
  stage.until_probe("command missed a page");
  reader.freeze();
  for (int end = 80; head_of(game).names(first); end += 40) fill(stage, game, end - 40, end);
  stage.world.run_for(500ms);
  stage.must_reach("page was merged away");
  reader.thaw();
  expect(text_of(stage.finish(lowest)) == "m0;", "it reads the new head");
}

// ---- Orphans ----

void a_merging_client_dies(Stage& stage) {
  Trader game(stage, small_pages());
  fill(stage, game, 0, 40);
  fill(stage, game, 40, 80);
  text_of(ask(game, adding(80, 120)));
  game.until_messages(1 + static_cast<int>(stage.world.now().count() % 24));
  game.kill();
  Auditor auditor(stage);
  for (int waits = 0; !auditor.finds_only_named_pages(); ++waits) {
    expect(waits < 4, "the keeper clears up behind it");
    stage.world.run_for(10s);
  }
  expect_members(auditor.lister, 120);
}

void an_expired_board_leaves_no_page(Stage& stage) {
  Trader game(stage, small_pages());
  fill(stage, game, 0, 40);
  tessera_request expire = step(TESSERA_EXPIRE, "board");
  expire.expiry = TESSERA_EXPIRY_AFTER;
  expire.expiry_ms = 20'000;
  game.call(expire);
  game.kill();
  Auditor auditor(stage);
  stage.world.run_for(18s);
  expect_members(auditor.lister, 40);
  stage.world.run_for(18s);
  expect(auditor.lister.scan("board").empty(), "its pages have gone");
}

// A sweep meets the pages of a merge whose client has stalled, before or after its claim has lapsed.
template <bool Lapses>
void a_merge_stalls_beside_a_sweep(Stage& stage) {
  Trader game(stage, small_pages());
  Trader other(stage, small_pages({.merges = false}));
  game.submit(Line("board", adding(0, 40)).request());
  stage.until_probe("level written");
  game.machine.pause();
  if (Lapses) stage.world.run_for(4s);
  SuspectLevels levels{{head_of(other).claims.at(0).id, {0, 1, 2, 3, 4, 5}}};
  Scope sweeping;
  sweeping.spawn(other.store().sweep_pages("board", levels));
  other.get("board");
  stage.await("the sweep has ended", [&] { return sweeping.empty(); });
  game.machine.resume();
  stage.world.run_for(500ms);
  expect_members(other, 40);
}

struct Copied {
  std::string head;
  std::map<std::string, std::string> pages;
};

Copied copy_board(Trader& trader) {
  Copied copied{trader.get("board")};
  for (const collection::Level& level : head_of(trader).levels) {
    for (uint32_t number = 0; number < level.pages; ++number) {
      const std::string key = key_of_page("board", level.id, number);
      copied.pages[key] = trader.call(allow_hidden(step(TESSERA_GET, key))).value;
    }
  }
  return copied;
}

void put_pages(Trader& restorer, const Copied& copied, int64_t expiry_ms) {
  for (const auto& [key, value] : copied.pages) {
    tessera_request put = allow_hidden(step(TESSERA_PUT, key, value));
    put.expiry = TESSERA_EXPIRY_AT;
    put.expiry_ms = expiry_ms;
    restorer.call(put);
  }
}

void put_head(Trader& restorer, const Copied& copied) {
  tessera_request put = allow_hidden(step(TESSERA_PUT, "board", copied.head));
  put.delta = TESSERA_SORTED_SET;
  restorer.call(put);
}

void a_restore_writes_pages_long_before_their_head(Stage& stage) {
  Trader game(stage, small_pages());
  fill(stage, game, 0, 40);
  const Copied copied = copy_board(game);
  game.call(step(TESSERA_DELETE, "board"));
  Trader restorer(stage, small_pages({.restores = true}));
  put_pages(restorer, copied, expiry_of_restored_page(game.store().latest_time_ms()));
  stage.must_reach("keeper swept pages");
  stage.world.run_for(17s);
  put_head(restorer, copied);
  expect_members(restorer, 40);
}

// It has found the level unneeded. Then a restore names that again, and the time of its pages runs out.
void a_sweep_rests_through_a_restore(Stage& stage) {
  Trader game(stage, small_pages());
  fill(stage, game, 0, 40);
  const Copied copied = copy_board(game);
  const collection::Level level = head_of(game).levels.back();
  game.call(step(TESSERA_DELETE, "board"));
  stage.world.run_for(1s);
  // Its first deletes, which it sends at once, are of pages that do not exist.
  SuspectLevels levels{all_pages(level.id, level.pages + 64)};
  Scope sweeping;
  sweeping.spawn(game.store().sweep_pages("board", levels));
  game.submit(step(TESSERA_GET, "other"));
  stage.until_probe("sweep has read its head");
  game.machine.pause();
  Trader restorer(stage, small_pages({.restores = true}));
  put_pages(restorer, copied, kSparedFromMs + restorer.store().latest_time_ms() + 2000);
  put_head(restorer, copied);
  stage.world.run_for(3s);
  game.machine.resume();
  stage.await("the sweep has ended", [&] { return sweeping.empty(); });
  Trader reader(stage, small_pages());
  expect_members(reader, 40);
}

// Renames "board" to "moved", as a gateway does.
struct Mover {
  Mover(Stage& stage, bool does_commit)
      : commits(does_commit), trader(stage, small_pages({.page_cache = cache})) {}

  Stage::Pending rename() {
    return trader.submit(Steps{step(TESSERA_GET, "board"), step(TESSERA_GET, "moved")},
                         allow_hidden({.update_context = this, .timeout_ms = 60'000, .transaction = move}));
  }

  static tessera_action move(void* context, tessera_item* const* items, size_t /*count*/) {
    Mover& self = *static_cast<Mover*>(context);
    // It poses as large, so that it is not made whole.
    PagedHead large(Bytes(items[0]->value.data, items[0]->value.size));
    large.levels[0].bytes += kMiB;
    try {
      self.head = collection::Entries(TESSERA_SORTED_SET, large.encode(), {self.cache.get(), "board"})
                      .copy_to("moved");
    } catch (const Overrun&) {
      return TESSERA_KEEP;
    }
    *items[1] = {.value = {self.head.data(), self.head.size()},
                 .action = TESSERA_WRITE,
                 .reserved_type = TESSERA_SORTED_SET};
    items[0]->action = TESSERA_REMOVE;
    return self.commits ? TESSERA_WRITE : TESSERA_KEEP;
  }

  const bool commits;
  const std::shared_ptr<collection::PageCache> cache = std::make_shared<collection::PageCache>(kMiB);
  Trader trader;
  std::string head;
};

// Its reads tell of the new view, which may come only after its function has run.
void a_rename_meets_a_change_of_view(Stage& stage) {
  for (int race = 0; race < 8; ++race) {
    Trader game(stage, small_pages());
    // A writer whose view is behind leaves the pages to its next write.
    for (int first = 0; first == 0 || head_of(game).levels.empty(); first += 40) {
      text_of(ask(game, adding(first, first + 40)));
      stage.await("its merges have ended", [&] { return game.store().is_tidy(); });
    }
    Mover mover(stage, true);
    mover.trader.call(step(TESSERA_DELETE, "moved"));
    stage.edit([](Spec& spec) { ++spec.scrubs_requested; });
    stage.world.run_for(100ms);
    expect(stage.finish(mover.rename()).status == TESSERA_OK, "no key is archived, so the rename succeeds");
    stage.await("it has tidied up", [&] { return mover.trader.store().is_tidy(); });
  }
}

// The transaction stalls between its copy and its commit, for as long as a keeper needs to meet the pages.
template <bool Commits>
void a_sweep_meets_the_pages_of_a_rename(Stage& stage) {
  Trader game(stage, small_pages());
  fill(stage, game, 0, 40);
  Mover mover(stage, Commits);
  const Stage::Pending moved = mover.rename();
  stage.until_probe("level copied");
  mover.trader.machine.pause();
  stage.world.run_for(17s);
  mover.trader.machine.resume();
  expect(stage.finish(moved).status == (Commits ? TESSERA_OK : TESSERA_CONFLICT), "the rename ends");
  stage.world.run_for(1s);
  if (Commits) {
    expect(text_of(ask(game, {"zrange", "0", "-1"}, "moved")).ends_with("m38;m39;"), "it has its pages");
    game.call(step(TESSERA_DELETE, "moved"));
  }
  stage.world.run_for(1s);
  expect(Auditor(stage).lister.scan("moved").empty(), "copies that are not needed go at once");
}

// ---- The archive, and a full cluster ----

void the_archive_always_has_a_heads_pages(Stage& stage) {
  const std::string name = key_in(stage, 0, "board");
  Trader game(stage, small_pages());
  text_of(ask(game, adding(0, 40), name));
  stage.await("it has pages", [&] { return game.store().is_tidy(); });
  start_archiving(stage, {"board"});
  stage.await("every shard has both streams", [&] {
    return std::ranges::all_of(stage.views(),
                               [](const auto& each) { return each.second.streams.size() == 2; });
  });
  expect(game.call(step(TESSERA_SYNC, name)).status == TESSERA_OK, "the archive is whole");
  text_of(ask(game, adding(0, 40), "board:new"));
  const auto expect_whole_on_disk = [&] {
    const ArchivedKeys keys = stage.archivers[0].after_power_cut(stage.view());
    for (const collection::Level& level : PagedHead(keys.at(name).value).levels) {
      for (uint32_t number = 0; number < level.pages; ++number)
        expect(keys.contains(key_of_page(name, level.id, number)), "a head on disk has its pages there");
    }
  };
  stage.must_reach("level written");
  for (int round = 1; round <= 4; ++round) {
    stage.hold(stage.keeper(), copy_of(stage, 1));
    text_of(ask(game, adding(40 * round, 40 * (round + 1)), name));
    for (int looks = 0; looks < 20; ++looks) {
      if (looks == 4) stage.release(stage.keeper(), copy_of(stage, 1));
      stage.world.run_for(15ms);
      expect_whole_on_disk();
    }
  }
  expect(!collection::is_paged(game.get("board:new")), "an archived collection does not begin to have pages");
}

// A restore after a loss, or a new prefix, can bring a head to the disk before its pages.
void a_sync_waits_for_the_pages(Stage& stage) {
  const std::string name = key_in(stage, 0, "board");
  Trader game(stage, small_pages());
  text_of(ask(game, adding(0, 40), name));
  stage.await("it has pages", [&] { return game.store().is_tidy(); });
  start_archiving(stage, {"board"});
  stage.await("every shard has both streams", [&] {
    return std::ranges::all_of(stage.views(),
                               [](const auto& each) { return each.second.streams.size() == 2; });
  });
  expect(game.call(step(TESSERA_SYNC, name)).status == TESSERA_OK, "the archive is whole");
  stage.hold(stage.keeper(), copy_of(stage, 1));
  const Stage::Pending synced = game.submit(step(TESSERA_SYNC, name));
  stage.world.run_for(60ms);
  expect(!synced->has_value(), "a sync waits for the shards of the pages");
  stage.release(stage.keeper(), copy_of(stage, 1));
  expect(stage.finish(synced).status == TESSERA_OK, "and then succeeds");
}

// No two of the writes fit in a head, and each comes before a merge has made room for it.
template <bool kArchived>
void a_burst_waits_for_room_in_its_head(Stage& stage) {
  const std::string value(150 * kKiB, 'v');
  ClientSettings settings = small_pages();
  settings.page_bytes = 16 * kKiB;
  Trader game(stage, settings);
  stage.must_reach("write waited for room in its head");
  for (const std::string name : {"a", "b", "c"}) {
    text_of(ask(game, {"hset", name + "1", value, name + "2", value, name + "3", value, name + "4", value}));
    if (!kArchived || name != "a") continue;
    stage.await("it has pages", [&] { return game.store().is_tidy(); });
    start_archiving(stage, {"board"});
    stage.await("the shard has both streams", [&] { return stage.view().streams.size() == 2; });
  }
  expect(text_of(ask(game, {"hvals"})) == std::string(12 * value.size(), 'v'), "the hash has all its values");
}

void a_full_cluster_takes_removals(Stage& stage) {
  Trader game(stage, small_pages());
  fill(stage, game, 0, 60);
  const std::string value(4000, 'v');
  for (int keys = 0; game.call(step(TESSERA_PUT, std::to_string(keys), value)).status != TESSERA_FULL;)
    ++keys;
  for (int left = 60; left > 30; --left)
    expect(text_of(ask(game, {"zpopmax"})) == fmt::format("m{};", left - 1), "a pop succeeds");
  expect_members(game, 30);
}

// This is `full-cluster-stops-large-pops`. The head keeps a copy of each member that has been removed.
void a_full_cluster_takes_removals_beyond_a_heads_limit(Stage& stage) {
  const auto member = [](char letter) { return std::string(200 * kKiB, letter); };
  ClientSettings settings = small_pages();
  settings.page_bytes = 16 * kKiB;
  Trader game(stage, settings);
  for (const char letter : Bytes("abcdefg")) text_of(ask(game, {"sadd", member(letter)}));
  stage.await("its merges have ended", [&] { return game.store().is_tidy(); });
  const std::string value(kMiB, 'v');
  for (int keys = 0; game.call(step(TESSERA_PUT, std::to_string(keys), value)).status != TESSERA_FULL;)
    ++keys;
  for (const char letter : Bytes("abcdef"))
    expect(ask(game, {"srem", member(letter)}).status != TESSERA_FULL, "no removal is refused as full");
}

}  // namespace

std::vector<Story> page_stories() {
  constexpr Stage::Cast kRoomy{.fold_age_ms = 300,
                               .open_chunk_ms = 300,
                               .slots = 1024,
                               .log_bytes = 512 * kKiB,
                               .log_unit_bytes = 8 * kKiB,
                               .max_value_bytes = 32 * kKiB,
                               .extent_bytes = 64 * kKiB,
                               .region_bytes = 4 * kMiB};
  Stage::Cast two_groups = kRoomy;
  two_groups.servers = 10;
  two_groups.groups = two_groups.shards = 2;
  Stage::Cast seven = kRoomy;
  seven.servers = 7;
  Stage::Cast small = kRoomy;
  small.region_bytes = 2 * kMiB;
  Stage::Cast large = kRoomy;
  large.log_bytes = 16 * kMiB;
  large.log_unit_bytes = 64 * kKiB;
  large.max_value_bytes = 2 * kMiB;
  large.extent_bytes = 4 * kMiB;
  large.region_bytes = 192 * kMiB;
  Stage::Cast large_and_tight = large;
  large_and_tight.region_bytes = 96 * kMiB;
  return {
      {"APagedHashAnswersAsAWholeOne", pages_answer_as_a_whole_head_does<TESSERA_HASH>, kRoomy},
      {"APagedSetAnswersAsAWholeOne", pages_answer_as_a_whole_head_does<TESSERA_SET>, kRoomy},
      {"APagedSortedSetAnswersAsAWholeOne", pages_answer_as_a_whole_head_does<TESSERA_SORTED_SET>, kRoomy},
      {"APagedListAnswersAsAWholeOne", pages_answer_as_a_whole_head_does<TESSERA_LIST>, kRoomy},
      {"ABoardKeepsEachIncrementThroughAFailover", a_board_keeps_each_increment_through_a_failover, kRoomy},
      {"AMissingPageIsLost", a_missing_page_is_lost, kRoomy},
      {"AListThatHasLostAPageTakesNoPush",
       a_list_that_has_lost_a_page_takes_no_push,
       kRoomy,
       {"pushes_pass_a_lost_page"}},
      {"APushMeetsALossThatIsNotYetAccepted",
       a_push_meets_a_loss_that_is_not_yet_accepted,
       seven,
       {"pushes_await_the_acceptance"}},
      {"ASlowReadersPagesAreMergedAway",
       a_slow_readers_pages_are_merged_away,
       kRoomy,
       {"missing_page_is_lost"}},
      {"AMergingClientDies", a_merging_client_dies, kRoomy},
      {"AnExpiredBoardLeavesNoPage", an_expired_board_leaves_no_page, kRoomy, {"keeper_forgets_pages"}},
      {"AMergeStallsBesideASweep", a_merge_stalls_beside_a_sweep<false>, kRoomy, {"sweep_ignores_claims"}},
      {"AMergeOutlastsItsClaim", a_merge_stalls_beside_a_sweep<true>, kRoomy, {"level_needs_no_claim"}},
      {"ARestoreWritesPagesLongBeforeTheirHead",
       a_restore_writes_pages_long_before_their_head,
       kRoomy,
       {"sweep_takes_restored_pages"}},
      {"ASweepRestsThroughARestore", a_sweep_rests_through_a_restore, kRoomy, {"sweep_judges_by_its_end"}},
      {"ASweepMeetsThePagesOfARename",
       a_sweep_meets_the_pages_of_a_rename<true>,
       kRoomy,
       {"copies_are_not_spared"}},
      {"ARenameMeetsAChangeOfView",
       a_rename_meets_a_change_of_view,
       kRoomy,
       {"late_view_passes_for_archived"}},
      {"ARefusedRenameFreesItsCopies", a_sweep_meets_the_pages_of_a_rename<false>, kRoomy},
      {"TheArchiveAlwaysHasAHeadsPages",
       the_archive_always_has_a_heads_pages,
       two_groups,
       {"pages_skip_the_archive"}},
      {"ASyncWaitsForThePages", a_sync_waits_for_the_pages, two_groups, {"sync_leaves_out_pages"}},
      {"ABurstWaitsForRoomInItsHead", a_burst_waits_for_room_in_its_head<false>, large},
      {"ABurstWaitsForRoomInAnArchivedHead", a_burst_waits_for_room_in_its_head<true>, large},
      {"AFullClusterTakesRemovalsFromPages", a_full_cluster_takes_removals, small},
      {"AFullClusterTakesRemovalsBeyondAHeadsLimit",
       a_full_cluster_takes_removals_beyond_a_heads_limit,
       large_and_tight,
       {},
       "refused as full"},
  };
}

}  // namespace tessera::sim
