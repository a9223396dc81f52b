#include "gateway/execute/write_table.h"

#include <algorithm>

#include "gateway/secret_hash.h"

namespace tessera::gateway {

class WriteTable::Change {
 public:
  explicit Change(WriteTable& table) : lock_(table.mutex_) {}
  Change(const Change&) = delete;
  Change& operator=(const Change&) = delete;
  ~Change() {
    lock_.unlock();
    for (Bell* bell : bells_) bell->ring();
  }

  void call(Owner& owner) {
    owner.is_called = true;
    if (std::ranges::find(bells_, &owner.bell) == bells_.end()) bells_.push_back(&owner.bell);
  }

 private:
  std::unique_lock<std::mutex> lock_;
  std::vector<Bell*> bells_;
};

WriteTable::Entry::Entry(WriteTable& table, Owner& owner, std::span<const Bytes> keys)
    : table_(table), owner_(owner) {
  boost::container::small_vector<std::pair<Hash, Bytes>, 1> hashed;
  for (const Bytes key : keys) hashed.emplace_back(secret_hash(key), key);
  const auto hash_of = &std::pair<Hash, Bytes>::first;
  std::ranges::sort(hashed, {}, hash_of);
  places_.resize(std::ranges::unique(hashed, {}, hash_of).begin() - hashed.begin());
  for (size_t i = 0; i < places_.size(); ++i) {
    places_[i].entry = this;
    places_[i].hash = hashed[i].first;
    places_[i].key = hashed[i].second;
  }
}

WriteTable::Entry::~Entry() {
  Change change(table_);
  table_.remove(*this, change);
}

size_t WriteTable::Entry::held_bytes() const {
  size_t bytes = 0;
  for (const Place& place : places_) bytes += sizeof(Place) + sizeof(Line) + place.key.size();
  return bytes;
}

WriteTable::Hold::Hold(WriteTable& table, Bytes key) : table_(table), key_(key), hash_(secret_hash(key)) {
  const std::scoped_lock lock(table_.mutex_);
  table_.holds_.push_back(*this);
  ++table_.lines_[hash_].holds;
  ++table_.bars_;
}

WriteTable::Hold::~Hold() {
  const std::scoped_lock lock(table_.mutex_);
  unlink();
  if (Line& line = table_.lines_.at(hash_); --line.holds == 0 && line.places.empty())
    table_.lines_.erase(hash_);
  --table_.bars_;
}

WriteTable::Flush::Flush(WriteTable& table, const Owner& owner, Bytes prefix)
    : table_(table), prefix_(prefix) {
  const Hash stand_in = ~secret_hash(prefix);
  const std::scoped_lock lock(table_.mutex_);
  table_.prefixes_.try_emplace(stand_in, prefix);
  table_.record(stand_in, owner);
  table_.flushes_.push_back(*this);
  tick_ = table_.now_;
}

WriteTable::Flush::~Flush() {
  const std::scoped_lock lock(table_.mutex_);
  unlink();
}

bool WriteTable::Flush::follows_a_write() const {
  const auto is_within = [&](const Place& place) { return place.key.starts_with(prefix_); };
  const std::scoped_lock lock(table_.mutex_);
  for (const Entry& entry : table_.entries_) {
    if (entry.tick_ > tick_) break;
    if (std::ranges::any_of(entry.places_, is_within)) return true;
  }
  return std::ranges::any_of(table_.holds_, [&](const Hold& hold) { return hold.key_.starts_with(prefix_); });
}

bool WriteTable::Flush::follows_a_flush() const {
  const std::scoped_lock lock(table_.mutex_);
  return std::ranges::any_of(table_.flushes_, [&](const Flush& other) {
    return other.tick_ < tick_ && (other.prefix_.starts_with(prefix_) || prefix_.starts_with(other.prefix_));
  });
}

void WriteTable::record(Hash key, const Owner& owner) {
  if (past_.size() == recalled_keys_) past_.pop_front();
  past_.push_back({key, owner.id});
  ++now_;
}

// An entry takes all its places at once, behind all earlier ones, so no two wait for each other.
void WriteTable::add(Entry& entry) {
  for (const Place& place : entry.places_) record(place.hash, entry.owner_);
  entry.tick_ = now_;
  entries_.push_back(entry);
  for (Place& place : entry.places_) {
    Line& line = lines_[place.hash];
    if (line.places.empty()) line.only_owner = &entry.owner_;
    // A connection's own writes of a key keep their order without waiting.
    if (line.only_owner == &entry.owner_) {
      place.round = entry.tick_;
    } else {
      line.only_owner = nullptr;
    }
    place.line = &line;
    line.places.push_back(place);
  }
}

void WriteTable::remove(Entry& entry, Change& change) {
  if (!entry.is_linked()) return;
  entry.unlink();
  bars_ -= entry.bars_reads_ ? 1 : 0;
  for (Place& place : entry.places_) {
    Line& line = *place.line;
    place.unlink();
    line.barring_places -= entry.bars_reads_ ? 1 : 0;
    if (line.places.empty()) {
      if (line.holds == 0) lines_.erase(place.hash);
    } else if (line.places.front().round == 0) {
      begin_round(line, change);
    }
  }
}

void WriteTable::begin_round(Line& line, Change& change) const {
  line.rounds += std::ranges::distance(line.places);
  const Place& last = line.rounds < lone_rounds_ ? line.places.front() : line.places.back();
  line.only_owner = &line.places.back().entry->owner_;
  if (&last != &line.places.back()) line.only_owner = nullptr;
  for (Place& place : line.places) {
    place.round = last.entry->tick_;
    if (line.only_owner != &place.entry->owner_) line.only_owner = nullptr;
    change.call(place.entry->owner_);
    if (&place == &last) break;
  }
}

void WriteTable::enter(Entry& entry) {
  const std::scoped_lock lock(mutex_);
  add(entry);
}

void WriteTable::overtake_yielding_rounds(const Place& waiting, Change& change) {
  List<Place>& places = waiting.line->places;
  const auto stays = [](const Place& place) {
    return place.round == 0 || !place.entry->yields_ || place.is_kept;
  };
  while (waiting.round == 0 && std::ranges::find_if(places, stays)->round == 0)
    remove(*places.front().entry, change);
}

WriteTable::Standing WriteTable::stand(Entry& entry) {
  using enum Standing::Kind;
  Change change(*this);
  if (entry.tick_ == 0) add(entry);
  if (!entry.is_linked()) return {kOvertaken};
  entry.yields_ = false;
  Standing standing;
  for (const Place& place : entry.places_) {
    overtake_yielding_rounds(place, change);
    if (place.round == 0) return {kAwaitsRound};
    if (place.line->holds > 0) return {kHeld};
    standing.through = std::max(standing.through, place.round);
  }
  return standing;
}

void WriteTable::yield_all_but(Entry& entry, std::span<const Hash> kept) {
  const std::scoped_lock lock(mutex_);
  entry.yields_ = true;
  for (Place& place : entry.places_) place.is_kept |= std::ranges::find(kept, place.hash) != kept.end();
}

WriteTable::Past WriteTable::recall(Tick after, Tick through, const Owner& asker) const {
  Past past;
  const std::scoped_lock lock(mutex_);
  const Tick forgotten_through = now_ - past_.size();
  if (after < forgotten_through) return {.is_forgotten = true};
  for (Tick tick = after; tick < through; ++tick) {
    const auto [key, owner] = past_[tick - forgotten_through];
    if (owner == asker.id) continue;
    const auto flush = prefixes_.find(key);
    flush == prefixes_.end() ? past.keys.push_back(key) : past.flushed_prefixes.push_back(flush->second);
  }
  return past;
}

void WriteTable::set_barring(Entry& entry) {
  if (!entry.is_linked() || std::exchange(entry.bars_reads_, true)) return;
  ++bars_;
  for (const Place& place : entry.places_) ++place.line->barring_places;
}

void WriteTable::bar_reads(Entry& entry) {
  const std::scoped_lock lock(mutex_);
  set_barring(entry);
}

void WriteTable::doubt_resendable() {
  const std::scoped_lock lock(mutex_);
  ++doubts_;
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->tick_ > doubted_through_; ++entry) {
    if (entry->owner_.may_be_resent) set_barring(*entry);
  }
  doubted_through_ = now_;
}

bool WriteTable::admit_read(std::span<const Hash> keys, Tick came_at, const Owner& reader) {
  Change change(*this);
  std::vector<Entry*> yielding;
  for (const Hash key : keys) {
    const auto found = lines_.find(key);
    if (found == lines_.end()) continue;
    if (found->second.holds > 0) return false;
    if (found->second.barring_places == 0) continue;
    for (const Place& place : found->second.places) {
      Entry& entry = *place.entry;
      if (entry.tick_ > came_at) break;
      if (!entry.bars_reads_ || &entry.owner_ == &reader) continue;
      if (!entry.yields_ || place.is_kept) return false;
      yielding.push_back(&entry);
    }
  }
  for (Entry* entry : yielding) remove(*entry, change);
  return true;
}

bool WriteTable::is_held(Hash key) const {
  const std::scoped_lock lock(mutex_);
  const auto found = lines_.find(key);
  return found != lines_.end() && found->second.holds > 0;
}

}  // namespace tessera::gateway
