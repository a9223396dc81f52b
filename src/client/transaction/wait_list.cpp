#include "client/transaction/wait_list.h"

#include "base/check.h"

namespace tessera {
namespace {

// A client that has met no rival lately may overlook a new waiter for this long.
constexpr Duration kBetweenRefreshes = 10ms;
constexpr Duration kBetweenBeats = 25ms;
constexpr Duration kShortestPause = 25us;
constexpr int kRandomPriorityBits = 22;

uint64_t key_of(KeyHash key) { return low_bits(key.low, WaiterWord::kKeyBits); }

}  // namespace

// ---- One request ----

Standing::Standing(WaitList& list) : list_(list), looked_(list.host_.env) {}

void Standing::count_age_from(Time submitted) {
  priority_ = (static_cast<uint64_t>(list_.host_.time_ms(submitted)) << kRandomPriorityBits) +
              list_.host_.cluster.random().below(1 << kRandomPriorityBits);
}

void Standing::leave() {
  for (const Wanted wanted : std::exchange(keys_, {})) list_.remove(*this, wanted);
}

void Standing::ask_for(KeyHash key) {
  list_.host_.pace.note_rival();
  if (has_asked_for(key)) return;
  if (keys_.size() == kMostKeys) {
    list_.remove(*this, keys_.front());
    keys_.erase(keys_.begin());
  }
  keys_.push_back({key, list_.host_.shard_number(key)});
  ++unseen_;
  list_.add(*this, keys_.back());
}

bool Standing::is_behind(KeyHash key) const {
  return !TESSERA_MUTANT(no_wait_list) && std::ranges::any_of(list_.words_near(key), [&](const auto& seen) {
    return seen.word.key == key_of(key) && seen.word.priority < priority_ && seen.word.asleep == 0;
  });
}

bool Standing::has_rival(KeyHash key) const {
  return std::ranges::any_of(list_.words_near(key), [&](const auto& seen) {
    return seen.word.key == key_of(key) && seen.word.priority != priority_;
  });
}

int64_t Standing::count_sleeping_rivals(KeyHash key) const {
  return std::ranges::count_if(list_.words_near(key), [&](const auto& seen) {
    return seen.word.key == key_of(key) && seen.word.priority != priority_ && seen.word.asleep != 0;
  });
}

Task<bool> Standing::await(Time deadline, bool& followed) {
  Host& host = list_.host_;
  const auto must_wait = [this](Wanted wanted) { return is_behind(wanted.key); };
  // It keeps its turn until an older request comes. Otherwise a rival could slip in whenever it slept.
  while (host.env.now() < deadline && (has_turn() || co_await host.pace.await_waking(deadline))) {
    if (std::ranges::any_of(keys_, must_wait)) {
      followed = true;
      alive_until_ = Time::max();
    } else if (unseen_ == 0) {
      co_return true;
    }
    co_await looked_.wait_at_most(deadline - host.env.now());
  }
  co_return false;
}

void Standing::use_for(Duration allowance) { alive_until_ = list_.host_.env.now() + allowance; }

// ---- The tables ----

WaitList::Table& WaitList::table_of(ShardId shard) {
  if (shard >= tables_.size()) tables_.resize(shard + 1);
  std::unique_ptr<Table>& table = tables_[shard];
  if (!table) table = std::make_unique<Table>(host_.env, shard);
  return *table;
}

std::span<const WaitList::Sighting> WaitList::words_near(KeyHash key) const {
  const ShardId shard = host_.shard_number(key);
  return shard < tables_.size() && tables_[shard] ? tables_[shard]->words : std::span<const Sighting>();
}

void WaitList::refresh(KeyHash key, Time now) {
  Table& table = table_of(host_.shard_number(key));
  if (!table.watched && (table.read_at + kBetweenRefreshes <= now || host_.pace.is_contended()))
    watches_.spawn(watch(table));
}

void WaitList::show_all() {
  for (const std::unique_ptr<Table>& table : tables_) {
    if (!table) continue;
    for (Ask& ask : table->asks) {
      show(*table, ask);
      ask.standing->looked_.notify();
    }
    if (!host_.pace.is_dozing()) table->asked.notify();
  }
}

std::optional<Time> WaitList::last_beat(KeyHash key, uint64_t priority) const {
  std::optional<Time> last;
  for (const Sighting& seen : words_near(key)) {
    if (seen.word.priority == priority) last = std::max(last, std::optional(seen.since));
  }
  return last;
}

void WaitList::add(Standing& standing, Standing::Wanted wanted) {
  Table& table = table_of(wanted.table);
  table.asks.push_back({.standing = &standing, .key = key_of(wanted.key)});
  table.moved_at = host_.env.now();
  table.watched ? table.asked.notify() : watches_.spawn(watch(table));
}

void WaitList::remove(Standing& standing, Standing::Wanted wanted) {
  Table& table = table_of(wanted.table);
  const KeyHash key = wanted.key;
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
  Env& env = host_.env;
  table.watched = true;
  do {
    for (Ask& ask : table.asks) {
      show(table, ask);
      ask.sent = true;
    }
    table.swaps.clear();
    std::array<WaiterWord, kMostWaiterWords> room;
    std::span words(room.data(), directory().waiter_words());
    const Time sent = table.read_at = env.now();
    Round round;
    Link* const link = home(table);
    if (link != nullptr) round.read(*link, directory().waiters(table.shard), mutable_bytes_in(words));
    // Without the home there is no order to keep. The requests go on, and wait for the shard like any other.
    if (!co_await round) room = {};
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
  const Time now = host_.env.now();
  const uint64_t priority = ask.standing->priority_;
  const bool asleep = host_.pace.is_dozing() && !ask.standing->has_turn();
  if (now >= ask.standing->alive_until_) return;
  auto place = std::ranges::find_if(table.words, [&](const Sighting& seen) {
    return seen.word.priority == priority && seen.word.key == ask.key;
  });
  if (place != table.words.end()) {
    if (now < ask.beat_at && (place->word.asleep != 0) == asleep) return;
  } else if (const uint64_t places = directory().waiter_words(); table.words.size() < places) {
    auto free = static_cast<uint32_t>(host_.cluster.random().below(places));
    while (std::ranges::find(table.words, free, &Sighting::place) != table.words.end())
      free = (free + 1) % places;
    place = table.words.insert(place, {.place = free});
  } else {
    // The table need hold only the oldest.
    place =
        std::ranges::max_element(table.words, {}, [](const Sighting& seen) { return seen.word.priority; });
    if (place->word.priority <= priority) return;
  }
  const WaiterWord word{.priority = priority,
                        .key = ask.key,
                        .asleep = asleep ? 1U : 0U,
                        .beats = low_bits(place->word.beats + 1, 16)};
  swap(table, place->place, place->word, word);
  *place = {place->place, word, now};
  ask.beat_at = now + kBetweenBeats;
}

// The READ of `words` was sent at `sent`.
void WaitList::note(Table& table, std::span<WaiterWord> words, Time sent) {
  for (const Swap& later : table.swaps) {
    if (as_word(words[later.place]) == as_word(later.from)) words[later.place] = later.to;
  }
  const Time now = host_.env.now();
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
      return seen.word.key == ask.key && seen.word.priority < ask.standing->priority_ &&
             seen.word.asleep == 0;
    });
    if (ahead > 0)
      pause =
          std::min(pause, std::max(kShortestPause * ahead * ahead, (host_.env.now() - table.moved_at) / 8));
  }
  return pause;
}

// The words are in the directory, whose addresses are never reused. So a home that has been replaced is
// harmless. The route's own link would not do, since it works only once a request has vetted it.
Link* WaitList::home(const Table& table) const {
  const Shard* shard = host_.cluster.shard(table.shard);
  if (shard == nullptr || !shard->latest_route()) return nullptr;
  const Member& member = *shard->view().member(shard->view().copies.front().member);
  return &host_.cluster.peers().at(member.address, member.incarnation).link();
}

void WaitList::swap(Table& table, uint32_t place, WaiterWord from, WaiterWord to) const {
  Link* const link = home(table);
  if (link == nullptr) return;
  const RegionOffset address = directory().waiters(table.shard) + (place * kWordBytes);
  if (table.watched) table.swaps.push_back({place, from, to});
  link->cas(address, as_word(from), as_word(to));
  link->flush();
}

}  // namespace tessera
