#include "client/transaction/wait_list.h"

#include "base/check.h"

namespace tessera {
namespace {

// A client that is not waiting may overlook a new waiter for this long.
constexpr Duration kBetweenRefreshes = 10ms;
constexpr Duration kBetweenBeats = 25ms;
constexpr Duration kShortestPause = 25us;
constexpr int kRandomPriorityBits = 22;

uint64_t key_of(KeyHash key) { return low_bits(key.low, WaiterWord::kKeyBits); }

}  // namespace

uint64_t new_priority(Host& host, Time submitted) {
  return (static_cast<uint64_t>(host.cluster().peers().sender().cluster_ms(submitted))
          << kRandomPriorityBits) +
         host.cluster().random().below(1 << kRandomPriorityBits);
}

// ---- One request ----

Standing::Standing(WaitList& list, uint64_t priority)
    : list_(list), priority_(priority), looked_(list.host_.env()) {}

Standing::~Standing() {
  for (const KeyHash key : keys_) list_.remove(*this, key);
}

void Standing::ask_for(KeyHash key) {
  if (has_asked_for(key)) return;
  if (keys_.size() == kMostKeys) {
    list_.remove(*this, keys_.front());
    keys_.erase(keys_.begin());
  }
  keys_.push_back(key);
  ++unseen_;
  list_.add(*this, key);
}

bool Standing::is_behind(KeyHash key) const {
  return !TESSERA_MUTANT(no_wait_list) && std::ranges::any_of(list_.words_near(key), [&](const auto& seen) {
    return seen.word.key == key_of(key) && seen.word.priority < priority_;
  });
}

bool Standing::has_rival(KeyHash key) const {
  return std::ranges::any_of(list_.words_near(key), [&](const auto& seen) {
    return seen.word.key == key_of(key) && seen.word.priority != priority_;
  });
}

Task<bool> Standing::await(Time deadline) {
  Env& env = list_.host_.env();
  alive_until_ = Time::max();
  while (unseen_ > 0 || std::ranges::any_of(keys_, [this](KeyHash key) { return is_behind(key); })) {
    if (env.now() >= deadline) co_return false;
    co_await looked_.wait_at_most(deadline - env.now());
  }
  co_return true;
}

void Standing::use_for(Duration allowance) { alive_until_ = list_.host_.env().now() + allowance; }

// ---- The tables ----

WaitList::Table& WaitList::table_of(KeyHash key) {
  const uint32_t shards = host_.cluster().geometry().shards;
  tables_.resize(shards);
  std::unique_ptr<Table>& table = tables_[key.shard(shards)];
  if (!table) table = std::make_unique<Table>(host_.env(), key.shard(shards));
  return *table;
}

std::span<const WaitList::Sighting> WaitList::words_near(KeyHash key) const {
  const Table* table = tables_.empty() ? nullptr : tables_[key.shard(tables_.size())].get();
  return table != nullptr ? table->words : std::span<const Sighting>();
}

void WaitList::refresh(KeyHash key, Time now) {
  Table& table = table_of(key);
  if (!table.watched && table.read_at + kBetweenRefreshes <= now) watches_.spawn(watch(table));
}

std::optional<Time> WaitList::last_beat(KeyHash key, uint64_t priority) const {
  std::optional<Time> last;
  for (const Sighting& seen : words_near(key)) {
    if (seen.word.priority == priority) last = std::max(last, std::optional(seen.since));
  }
  return last;
}

void WaitList::add(Standing& standing, KeyHash key) {
  Table& table = table_of(key);
  table.asks.push_back({.standing = &standing, .key = key_of(key)});
  table.moved_at = host_.env().now();
  table.watched ? table.asked.notify() : watches_.spawn(watch(table));
}

void WaitList::remove(Standing& standing, KeyHash key) {
  Table& table = table_of(key);
  std::erase_if(table.asks, [&](const Ask& ask) {
    const bool own = ask.standing == &standing && ask.key == key_of(key);
    if (own && !ask.seen) --standing.unseen_;
    return own;
  });
  std::erase_if(table.words, [&](const Sighting& seen) {
    const bool own = seen.word.priority == standing.priority_ && seen.word.key == key_of(key);
    if (own) swap(table, seen.place, seen.word, {});
    return own;
  });
  for (const Ask& ask : table.asks) ask.standing->looked_.notify();
}

// Reads the table once, and then again and again while any of this client's requests has asked for a key
// there.
Task<> WaitList::watch(Table& table) {
  Env& env = host_.env();
  table.watched = true;
  do {
    for (Ask& ask : table.asks) show(table, ask);
    std::array<WaiterWord, kWaiterWords> words;
    const Time sent = table.read_at = env.now();
    Round round;
    Link* const link = home(table);
    if (link != nullptr)
      round.read(*link, Directory(host_.cluster().geometry()).waiters(table.shard), mutable_bytes_of(words));
    // Without the home there is no order to keep. The requests go on, and wait for the shard like any other.
    if (!co_await round) words = {};
    note(table, words, sent);
    for (Ask& ask : table.asks) {
      if (ask.sent && !std::exchange(ask.seen, true)) --ask.standing->unseen_;
      ask.standing->looked_.notify();
    }
    if (!table.asks.empty() && table.asks.back().sent) co_await table.asked.wait_at_most(pause(table));
  } while (!table.asks.empty());
  table.watched = false;
}

// Writes the request's word, or changes it to show that the request is alive.
void WaitList::show(Table& table, Ask& ask) {
  const Time now = host_.env().now();
  const uint64_t priority = ask.standing->priority_;
  ask.sent = true;
  if (now >= ask.standing->alive_until_) return;
  auto place = std::ranges::find_if(table.words, [&](const Sighting& seen) {
    return seen.word.priority == priority && seen.word.key == ask.key;
  });
  if (place != table.words.end()) {
    if (now < ask.beat_at) return;
  } else if (table.words.size() < kWaiterWords) {
    auto free = static_cast<uint32_t>(host_.cluster().random().below(kWaiterWords));
    while (std::ranges::find(table.words, free, &Sighting::place) != table.words.end())
      free = (free + 1) % kWaiterWords;
    place = table.words.insert(place, {.place = free});
  } else {
    // The table need hold only the oldest.
    place =
        std::ranges::max_element(table.words, {}, [](const Sighting& seen) { return seen.word.priority; });
    if (place->word.priority <= priority) return;
  }
  const WaiterWord word{.priority = priority, .key = ask.key, .beats = low_bits(place->word.beats + 1, 16)};
  swap(table, place->place, place->word, word);
  *place = {place->place, word, now};
  ask.beat_at = now + kBetweenBeats;
}

// The READ of `words` was sent at `sent`.
void WaitList::note(Table& table, std::span<const WaiterWord> words, Time sent) {
  const Time now = host_.env().now();
  const std::vector<Sighting> earlier = std::exchange(table.words, {});
  for (uint32_t place = 0; place < words.size(); ++place) {
    const WaiterWord word = words[place];
    if (as_word(word) == Word{}) continue;
    const auto before = std::ranges::find(earlier, place, &Sighting::place);
    const bool stood_still = before != earlier.end() && as_word(before->word) == as_word(word);
    if (stood_still && sent - before->since >= host_.patience.limit(now)) {
      TESSERA_PROBE("dead waiter cleared");
      swap(table, place, word, {});
    } else {
      table.words.push_back({place, word, stood_still ? before->since : now});
    }
  }
  const auto priority = [](const Sighting& seen) { return seen.word.priority; };
  if (!std::ranges::equal(earlier, table.words, {}, priority, priority)) table.moved_at = now;
}

// The further back a request is, and the longer nobody has moved, the more rarely it looks.
Duration WaitList::pause(const Table& table) const {
  Duration pause = kBetweenBeats;
  for (const Ask& ask : table.asks) {
    const int64_t ahead = std::ranges::count_if(table.words, [&](const Sighting& seen) {
      return seen.word.key == ask.key && seen.word.priority < ask.standing->priority_;
    });
    if (ahead > 0)
      pause =
          std::min(pause, std::max(kShortestPause * ahead * ahead, (host_.env().now() - table.moved_at) / 8));
  }
  return pause;
}

// The words are in the directory, whose addresses are never reused. So a home that has been replaced is
// harmless.
Link* WaitList::home(const Table& table) const {
  const Shard* shard = host_.cluster().shard(table.shard);
  return shard != nullptr && shard->latest_route() ? &shard->latest_route()->home().peer->link() : nullptr;
}

void WaitList::swap(const Table& table, uint32_t place, WaiterWord from, WaiterWord to) const {
  Link* const link = home(table);
  if (link == nullptr) return;
  const RegionOffset address =
      Directory(host_.cluster().geometry()).waiters(table.shard) + (place * kWordBytes);
  link->cas(address, as_word(from), as_word(to));
  link->flush();
}

}  // namespace tessera
