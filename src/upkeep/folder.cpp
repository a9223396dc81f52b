#include "upkeep/folder.h"

#include <ranges>
#include <set>

#include "base/check.h"
#include "upkeep/losses.h"

namespace tessera {
namespace {

constexpr int kMostPatience = 8;  // With an open chunk, in multiples of the setting.
constexpr Duration kMostExtraWait = 3s;
constexpr uint64_t kLargestFold = 8 * kMiB;
// When an eighth of the log fills this fast, records could not age long enough to matter.
constexpr Duration kFlood = 20ms;

bool same_chunk(Word a, Word b) {
  return a != Word{} && b != Word{} && ChunkEntry(a).nonce() == ChunkEntry(b).nonce();
}
bool is_closed(Word word) { return word != Word{} && !ChunkEntry(word).open(); }

}  // namespace

uint64_t Folder::chunk_bytes(uint32_t head) const {
  return ChunkEntry(home().table[head]).units() * tenure_.geometry().log_unit_bytes;
}

Task<bool> Folder::watch(const Copy& copy) {
  Watch& watch = watches_[copy.salt];
  watch.previous.swap(watch.table);
  if (!co_await read_chunk_table(tenure_, copy, watch.table)) co_return false;
  watch.previous.resize(watch.table.size());
  watch.since.resize(watch.table.size());

  const Time now = tenure_.env().now();
  // A dead client is cut once. Cuts that keep coming may be of a live one, which would never get a write
  // done.
  const Duration usual = tenure_.tuning().open_chunk_ms * 1ms;
  if (now > cut_at_ + (2 * kMostPatience * usual)) cuts_in_a_row_ = 0;
  const Duration patience =
      std::min<Duration>(usual * std::clamp(cuts_in_a_row_ - 1, 1, kMostPatience), usual + kMostExtraWait);
  // A few dead clients can leave no run for a large record. A live one closes its chunk after a third of the
  // usual time.
  const Reservation& awaited = signs_.reservation;
  const bool starves = awaited.ticket != 0 && awaited.waited_ms * 1ms > usual / 2;
  std::set<uint64_t> in_the_way;
  std::vector<uint32_t> stale;
  for (uint32_t unit = 0; unit < watch.table.size(); ++unit) {
    const Word word = watch.table[unit];
    if (word == Word{}) continue;
    if (word != watch.previous[unit]) watch.since[unit] = now;
    if (&copy == &tenure_.home() && !same_chunk(word, watch.previous[unit]))
      taken_bytes_ += tenure_.geometry().log_unit_bytes;
    if (!ChunkEntry(word).open()) continue;
    stale.push_back(unit);
    if (starves && unit - awaited.first < awaited.units && now - watch.since[unit] > usual / 2)
      in_the_way.insert(ChunkEntry(word).connection());
  }
  std::erase_if(stale, [&](uint32_t unit) {
    return now - watch.since[unit] <= patience &&
           !in_the_way.contains(ChunkEntry(watch.table[unit]).connection());
  });
  if (!stale.empty()) TESSERA_PROBE("client cut for an open chunk");
  if (!stale.empty() && watch.since[stale.front()] >= cut_at_) {
    cuts_in_a_row_ = std::min(cuts_in_a_row_, kMostPatience) + 1;
    cut_at_ = now;
  }
  co_return co_await close_chunks(tenure_, copy, watch.table, std::move(stale));
}

Task<bool> Folder::poll() {
  closed_.clear();
  heads_.clear();
  if (std::exchange(epoch_, tenure_.view().epoch) != epoch_) watches_.clear();
  // The home last. A chunk that is closed on a standby, and then missing on the home, has been folded. In
  // the other order it might have been taken, filled and closed between the two READs.
  bool read = true;
  for (const Copy& standby : tenure_.standbys() | std::views::reverse) read = read && co_await watch(standby);
  if (!read || !co_await watch_home()) {
    watches_.clear();
    co_return false;
  }
  if (!co_await free_leftovers()) co_return false;

  const Watch& on_home = home();
  uint64_t units = 0;
  closed_bytes_ = 0;
  for (uint32_t unit = 0; unit < on_home.table.size(); ++unit) {
    const Word word = on_home.table[unit];
    units += word != Word{} ? 1 : 0;
    // Once it is closed on the home, nothing more can be published from it.
    const bool closed = is_closed(word) || (TESSERA_MUTANT(closed_anywhere) &&
                                            is_closed(watches_[tenure_.standbys()[0].salt].table[unit]));
    if (!closed || ChunkEntry(word).units() == 0) continue;
    closed_.push_back(unit);
    closed_bytes_ += chunk_bytes(unit);
  }
  // A writer waits for the run that it has reserved, so what lies there goes first.
  const auto elsewhere = [&](uint32_t head) {
    return head >= signs_.reservation.first + signs_.reservation.units ||
           head + ChunkEntry(on_home.table[head]).units() <= signs_.reservation.first;
  };
  std::ranges::sort(closed_, std::greater(),
                    [&](uint32_t head) { return std::tuple(elsewhere(head), on_home.since[head], head); });
  tenure_.report().log_bytes = units * tenure_.geometry().log_unit_bytes;
  pace_writers();
  schedule_poll();
  co_return true;
}

// What clients have left in the directory comes in the same message as the table.
Task<bool> Folder::watch_home() {
  Link& link = tenure_.link(tenure_.home());
  Round round;
  round.read(link, tenure_.directory().log_signs(tenure_.shard()), mutable_bytes_of(signs_));
  round.read(link, tenure_.directory().call(tenure_.shard()), mutable_bytes_of(call_));
  const bool watched = co_await watch(tenure_.home());
  co_return (co_await round) && watched;
}

// Most writers keep out of the last quarter.
uint64_t Folder::free_bytes() const {
  const uint64_t usual = tenure_.geometry().log_bytes / 4 * 3;
  return usual - std::min(usual, tenure_.report().log_bytes);
}

void Folder::pace_writers() {
  const double backlog =
      static_cast<double>(closed_bytes_) / static_cast<double>(closed_bytes_ + free_bytes() + 1);
  pacer_.observe(tenure_.env().now(), backlog, std::exchange(folded_, false));
  if (std::exchange(signs_.pace_us, pacer_.pace_us()) == pacer_.pace_us()) return;
  Link& link = tenure_.link(tenure_.home());
  link.write(tenure_.directory().log_signs(tenure_.shard()) + offsetof(LogSigns, pace_us),
             bytes_of(signs_.pace_us));
  link.flush();
}

// Often enough that writers fill no more than an eighth of the log between two polls.
void Folder::schedule_poll() {
  const Time now = tenure_.env().now();
  const Duration longest = std::clamp<Duration>(tenure_.tuning().fold_age_ms * 1ms / 8, 1ms, 200ms);
  Duration interval = std::min(2 * std::max<Duration>(now - polled_at_, 1ms), longest);
  if (taken_bytes_ > 0) {
    last_write_ = now;
    const double eighths =
        static_cast<double>(tenure_.geometry().log_bytes) / 8 / static_cast<double>(taken_bytes_);
    const auto fill = std::chrono::duration_cast<Duration>(std::min(now - polled_at_, longest) * eighths);
    interval = std::clamp<Duration>(fill, 1ms, interval);
    if (fill < std::min(kFlood, longest / 8)) flooded_until_ = now + longest;
  }
  // Writers that wait for room take nothing, which must not look like a lull.

  if (now < flooded_until_ || pacer_.pace_us() > 0 ||
      tenure_.report().log_bytes > tenure_.geometry().log_bytes / 8 * 5)
    interval = std::min(interval, kFlood / 4);
  taken_bytes_ = 0;
  polled_at_ = now;
  next_poll_ = now + interval;
}

void Folder::free_entry(Round& round, const Copy& copy, uint32_t unit) {
  watches_[copy.salt].table[unit] = {};
  write_range(round, tenure_, copy, CopyLayout::chunk_entry(unit), bytes_of(copy.mask()));
}

Task<bool> Folder::free_leftovers() {
  Round round;
  const Watch& on_home = home();
  for (const Copy& standby : tenure_.standbys()) {
    const ChunkTable& table = watches_[standby.salt].table;
    for (uint32_t unit = 0; unit < table.size(); ++unit) {
      if (is_closed(table[unit]) && !same_chunk(table[unit], on_home.table[unit]))
        free_entry(round, standby, unit);
    }
  }
  // Entries whose first is gone: a take that partly failed, or a keeper that died while freeing. A READ of
  // the table may tear, so they must have been there the time before.
  Word head;
  for (uint32_t unit = 0; unit < on_home.table.size(); ++unit) {
    const Word word = on_home.table[unit];
    if (ChunkEntry(word).units() > 0) head = word;
    if (is_closed(word) && !same_chunk(word, head) && word == on_home.previous[unit])
      free_entry(round, tenure_.home(), unit);
  }
  co_return co_await round;
}

// Records are left to age, because those that are overwritten meanwhile are never coded.
bool Folder::due() const {
  if (closed_.empty() || epoch_ != tenure_.view().epoch) return false;
  const Time now = tenure_.env().now();
  const uint64_t log_bytes = tenure_.geometry().log_bytes;
  const Duration age = now - home().since[closed_.back()];
  // Even then a fold should be worth its messages, and the stripe that it pads.
  const bool hurried = now < flooded_until_ || signs_.pace_us > 0;
  return (hurried && (closed_bytes_ >= log_bytes / 8 || age >= kFlood)) || signs_.reservation.ticket != 0 ||
         free_bytes() < log_bytes * 5 / 16 || age >= tenure_.tuning().fold_age_ms * 1ms;
}

// A chunk that its owner has closed alike on two copies holds the same bytes on both. The home is the
// busiest.
const Copy& Folder::source_of(std::span<const uint32_t> heads) const {
  for (const Copy& standby : tenure_.standbys()) {
    const ChunkTable& table = watches_.at(standby.salt).table;
    const auto alike = [&](uint32_t head) {
      const auto used = ChunkEntry(home().table[head]).used();
      return used && (*used == 0 || table[head] == home().table[head]);
    };
    if (std::ranges::all_of(heads, alike)) return standby;
  }
  return tenure_.home();
}

Task<> Folder::fetch() {
  if (!heads_.empty()) co_return;
  // A fold costs about twenty messages and seven round trips, however little it takes. But the room that it
  // frees comes back all at once, and a steady pace needs that to be only a part of the log.
  const uint64_t most = std::min(tenure_.geometry().log_bytes / (signs_.pace_us > 0 ? 3 : 6), kLargestFold);
  for (uint64_t bytes = 0; !closed_.empty() && bytes < most; closed_.pop_back()) {
    heads_.push_back(closed_.back());
    bytes += chunk_bytes(closed_.back());
  }
  fetched_ = co_await read_chunks(tenure_, source_of(heads_), home().table, heads_, false, scratch_, chunks_);
}

Task<Packer::Result> Folder::fold() {
  co_await fetch();
  const std::vector<uint32_t> heads = std::exchange(heads_, {});
  if (!fetched_) co_return Packer::Result::kInterrupted;
  auto result = co_await move_records(false);
  // Where the owner was cut, a last frame that is wiped out looks like the end. Only another copy shows it.
  std::vector<uint32_t> cut = heads;
  std::erase_if(cut, [&](uint32_t head) { return ChunkEntry(home().table[head]).used().has_value(); });
  if (result == Packer::Result::kDamagedRecord) ++tenure_.report().repairs;
  for (const Copy& copy : tenure_.view().copies) {
    if (result == Packer::Result::kDamagedRecord) {
      result = co_await fold_from(copy, heads);
    } else if (result == Packer::Result::kMoved && !cut.empty() && &copy != &tenure_.home()) {
      const auto more = co_await fold_from(copy, cut);
      if (more != Packer::Result::kDamagedRecord) result = more;
    }
  }
  if (result == Packer::Result::kDamagedRecord) {
    if (!co_await write_off_chunks(tenure_, segments_, home().table, heads))
      co_return Packer::Result::kInterrupted;
  } else if (result != Packer::Result::kMoved) {
    co_return result;
  }

  // Only entries that were seen closed. An open one's owner may still write there.
  Round round;
  uint64_t bytes = 0;
  for (const uint32_t head : heads) {
    bytes += chunk_bytes(head);
    const Word chunk = home().table[head];
    const uint32_t end = std::min(head + ChunkEntry(chunk).units(), tenure_.geometry().log_units());
    for (const Copy& copy : tenure_.view().copies) {
      const ChunkTable& table = watches_[copy.salt].table;
      for (uint32_t unit = head; unit < end; ++unit) {
        if ((same_chunk(table[unit], chunk) && is_closed(table[unit])) || TESSERA_MUTANT(blind_free))
          free_entry(round, copy, unit);
      }
    }
  }
  closed_bytes_ -= bytes;
  folded_ = true;
  tenure_.report().log_bytes -= std::min(tenure_.report().log_bytes, bytes);
  co_return co_await round ? Packer::Result::kMoved : Packer::Result::kInterrupted;
}

Task<Packer::Result> Folder::fold_from(const Copy& copy, std::span<const uint32_t> heads) {
  if (!co_await read_chunks(tenure_, copy, home().table, heads, false, scratch_, chunks_))
    co_return Packer::Result::kInterrupted;
  co_return co_await move_records(true);
}

Task<Packer::Result> Folder::move_records(bool repair) {
  std::vector<Candidate> candidates;
  bool whole = true;
  for (const ChunkBytes& chunk : chunks_) {
    whole &= chunk.for_each_record(tenure_.codec(), repair, [&](Bytes bytes, uint64_t address) {
      candidates.push_back({bytes, address});
    });
  }
  const Packer::Result result = co_await packer_.move_live(candidates);
  co_return result == Packer::Result::kMoved && !whole ? Packer::Result::kDamagedRecord : result;
}

}  // namespace tessera
