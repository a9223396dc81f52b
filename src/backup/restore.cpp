#include "backup/restore.h"

#include <deque>
#include <numeric>
#include <thread>

#include "backup/crew.h"
#include "backup/failure.h"
#include "backup/filtered_source.h"
#include "backup/kept_keys.h"
#include "backup/page_census.h"
#include "backup/session.h"
#include "backup/window.h"
#include "client/request.h"
#include "collection/head.h"
#include "format/page_key.h"
#include "net/limits.h"

namespace tessera::backup {
namespace {

constexpr size_t kBlocksInFlight = 4;
// More puts than this fall out of the cache between their steps, and cost half as much again.
constexpr size_t kMaxPutsInFlight = 512;
constexpr size_t kReadAheadBytes = 2 * kMiB;
constexpr int kSlotShift = 32;                    // A tag is a block's slot, and then the index of an entry.
constexpr uint64_t kOnlyIds = uint64_t{1} << 63;  // In the tag of a key that stays absent.
// The keeper may still be making room, by cleaning or by growing an index. After a loss it may first have to
// clear an index of the lost keys, which takes longer.
constexpr std::chrono::seconds kPatienceWhenFull{5};
constexpr int kMostPassesForLostHeads = 5;

ClientSettings for_restoring(ClientSettings settings) {
  settings.restores = true;
  return settings;
}

// Writing the same entry twice does no harm, so an unknown outcome is repeated too.
bool may_pass(uint32_t status) {
  return status == TESSERA_FULL || status == TESSERA_BUSY || status == TESSERA_UNAVAILABLE ||
         status == TESSERA_UNKNOWN;
}

// A merge that was under way then must not end now, since its pages may have been deleted meanwhile.
std::optional<std::string> restored_head(const Entry& entry, int64_t now_ms) {
  auto head = entry.type != TESSERA_STRING ? collection::PagedHead::in(entry.value) : std::nullopt;
  if (!head) return std::nullopt;
  head->claims.clear();
  head->checked_loss = 0;
  for (collection::Level& level : head->levels) level.restored_ms = now_ms;
  return head->encode();
}

// What a restore's threads share about collections with pages.
struct Paged {
  KeptKeys kept;
  const LostHeads* replaced = nullptr;  // If it is set, a key is written only over that version.
  std::atomic<int64_t> began_ms = 0;    // Its heads and pages bear this time.
};

// Sends the deletes again and again, until each has been answered.
uint64_t delete_keys(Session& session, std::vector<std::string> keys, tessera_condition condition,
                     const LostHeads* versions = nullptr) {
  uint64_t deleted = 0;
  std::deque<uint64_t> unsent(keys.size());
  std::iota(unsent.begin(), unsent.end(), 0);
  for (Clock::time_point progress_at = Clock::now(); !unsent.empty() || session.store().in_flight() > 0;) {
    for (; !unsent.empty(); unsent.pop_front()) {
      const std::string& key = keys[unsent.front()];
      const tessera_status status =
          session.store().submit({.size = sizeof(tessera_request),
                                  .op = TESSERA_DELETE,
                                  .tag = unsent.front(),
                                  .key = {key.data(), key.size()},
                                  .condition = condition,
                                  .version = versions != nullptr ? versions->at(key) : tessera_version{},
                                  .with_values = kOwnMark});
      if (status == TESSERA_BUSY) break;
      if (status != TESSERA_OK) throw Failure(status, session.store().last_error());
    }
    for (const tessera_result& result : session.poll()) {
      if (result.status <= TESSERA_CONFLICT) {
        progress_at = Clock::now();
        deleted += result.status == TESSERA_OK ? 1 : 0;
      } else if (may_pass(result.status) && Clock::now() - progress_at < kPatience) {
        unsent.push_back(result.tag);
      } else {
        throw Failure(result.status, result.message);
      }
    }
  }
  return deleted;
}

// One thread's share of a restore.
class Loader {
 public:
  Loader(const ClientSettings& settings, Source& file, Crew& crew, Window& window, bool overwrite,
         Clock::duration patience_when_full, Restored& tally, Paged& paged)
      : file_(file),
        crew_(crew),
        window_(window),
        overwrite_(overwrite),
        refills_(settings.refills),
        patience_when_full_(patience_when_full),
        tally_(tally),
        paged_(paged),
        session_(for_restoring(settings)) {}

  void run() {
    while (!crew_.stopping() && refill()) {
      if (in_flight_ == 0) waits_since_ = Clock::now();
      submit();
      // Taking every result before sending more keeps the puts in step, so that they share messages.
      do {
        const auto results = session_.poll();
        if (!results.empty()) note_answer();
        for (const tessera_result& result : results) take(result);
      } while (session_.store().has_results());
      tally_.written += std::exchange(written_, 0);
    }
  }

 private:
  struct Slot {
    Block block;
    size_t unfinished = 0;
  };

  const Entry& entry_of(uint64_t tag) const {
    return slots_[tag >> kSlotShift].block.entries[low_bits(tag, kSlotShift)];
  }

  // Returns whether there is anything left to do.
  bool refill() {
    for (uint64_t i = 0; i < slots_.size() && held_bytes_ < kReadAheadBytes; ++i) {
      Slot& slot = slots_[i];
      if (slot.unfinished != 0 || file_ended_ || !window_.try_take()) continue;
      file_ended_ = !file_.next(slot.block);
      if (file_ended_) {
        window_.give_back({});
        break;
      }
      slot.unfinished = slot.block.entries.size();
      held_bytes_ += slot.block.bytes.size();
      for (uint64_t entry = 0; entry < slot.unfinished; ++entry) unsent_.push_back(i << kSlotShift | entry);
    }
    return held_bytes_ > 0 || !file_ended_;
  }

  enum class Fate : uint8_t { kPlain, kSpared, kLeftOut };

  // A head that stays may have lost a page, which the file then mends.
  Fate fate_of(const Entry& entry, bool is_paged_head) {
    if (!is_paged_head && !is_page(entry.key)) return Fate::kPlain;
    const KeptKeys::Levels* kept =
        overwrite_ ? nullptr : &paged_.kept.find(name_in(entry.key), plain_session_);
    if (kept == nullptr || !*kept) return is_paged_head ? Fate::kPlain : Fate::kSpared;
    return !is_paged_head && std::ranges::count(**kept, tail_of(entry.key).id) != 0 ? Fate::kPlain
                                                                                    : Fate::kLeftOut;
  }

  tessera_status send(uint64_t tag, Bytes value, bool absent, bool replaces, Fate fate) {
    const Entry& entry = entry_of(tag);
    const bool has_version = paged_.replaced != nullptr && !is_page(entry.key);
    return session_.store().restore(
        {.size = sizeof(tessera_request),
         .op = absent ? TESSERA_DELETE : TESSERA_PUT,
         .tag = absent ? tag | kOnlyIds : tag,
         .key = {entry.key.data(), entry.key.size()},
         .value = {value.data(), value.size()},
         .condition = has_version ? TESSERA_IF_VERSION
                      : replaces  ? TESSERA_ALWAYS
                                  : TESSERA_IF_ABSENT,
         .expiry = entry.expires_at_ms != 0 && !absent ? TESSERA_EXPIRY_AT : TESSERA_EXPIRY_NEVER,
         .version = has_version ? paged_.replaced->find(entry.key)->second : tessera_version{},
         .expiry_ms = fate == Fate::kSpared ? expiry_of_restored_page(paged_.began_ms) : entry.expires_at_ms,
         .delta = absent ? 0 : entry.type,
         .with_values = kOwnMark},
        entry.request_ids);
  }

  void submit() {
    if (Clock::now() < resume_at_) return;
    const std::optional<int64_t> now_ms = session_.store().time_ms();
    for (; !unsent_.empty() && in_flight_ < kMaxPutsInFlight; unsent_.pop_front()) {
      const uint64_t tag = unsent_.front();
      const Entry& entry = entry_of(tag);
      if (entry.expires_at_ms != 0 && !now_ms)
        throw Failure(TESSERA_UNAVAILABLE,
                      "too few servers answered with clocks that agree to tell which keys have expired");
      const bool absent = entry.absent || (entry.expires_at_ms != 0 && entry.expires_at_ms <= now_ms);
      int64_t unset = 0;
      if (paged_.began_ms == 0) paged_.began_ms.compare_exchange_strong(unset, now_ms.value_or(0));
      const std::optional<std::string> head = absent ? std::nullopt : restored_head(entry, paged_.began_ms);
      const Fate fate = absent ? Fate::kPlain : fate_of(entry, head.has_value());
      if (fate == Fate::kLeftOut) {
        tally_.kept += head ? 1 : 0;
        finish(tag);
        continue;
      }
      // A page never changes, but one that the cluster has may be about to be swept.
      const bool replaces =
          is_page(entry.key) ? fate == Fate::kSpared : overwrite_ && (!absent || file_.deletes());
      // A refill's delete ends an intent whose fate is lost.
      if (absent && !replaces && !refills_ && entry.request_ids.empty()) {
        if (!entry.absent) ++tally_.expired;
        finish(tag);
        continue;
      }
      const tessera_status status = send(tag, head ? Bytes(*head) : entry.value, absent, replaces, fate);
      if (status == TESSERA_BUSY) return;
      if (status != TESSERA_OK) throw Failure(status, session_.store().last_error());
      ++in_flight_;
    }
  }

  void note_answer() {
    const Clock::time_point now = Clock::now();
    longest_wait_ = std::max(longest_wait_, now - std::exchange(waits_since_, now));
  }

  void take(const tessera_result& result) {
    --in_flight_;
    const uint64_t tag = result.tag & ~kOnlyIds;
    if (result.status <= TESSERA_CONFLICT) {
      if (tag == result.tag && !is_page(entry_of(tag).key))
        result.status == TESSERA_OK ? ++written_ : ++tally_.kept;
      if (tag != result.tag && !entry_of(tag).absent) ++tally_.expired;
      finish(tag);
      return;
    }
    const bool full = result.status == TESSERA_FULL;
    if (!may_pass(result.status) ||
        Clock::now() - window_.progress_at() > (full ? patience_when_full_ : kPatience)) {
      tally_.written += std::exchange(written_, 0);
      throw Failure(result.status, result.message);
    }
    unsent_.push_back(tag);
    resume_at_ = Clock::now() + kRetryAfter;
  }

  void finish(uint64_t tag) {
    Slot& slot = slots_[tag >> kSlotShift];
    if (--slot.unfinished > 0) return;
    crew_.advance(slot.block.entries.size(), slot.block.file_bytes);
    held_bytes_ -= slot.block.bytes.size();
    window_.give_back(std::exchange(longest_wait_, {}));
  }

  Source& file_;
  Crew& crew_;
  Window& window_;
  bool overwrite_;
  bool refills_;
  Clock::duration patience_when_full_;
  Restored& tally_;
  Paged& paged_;
  Session session_;
  std::optional<Session> plain_session_;
  std::array<Slot, kBlocksInFlight> slots_;
  std::deque<uint64_t> unsent_;
  size_t in_flight_ = 0;
  size_t held_bytes_ = 0;  // Of the blocks that are unfinished.
  uint64_t written_ = 0;   // And not yet in the tally.
  bool file_ended_ = false;
  Clock::time_point waits_since_;
  Clock::duration longest_wait_{};  // For an answer, since it last finished a block.
  Clock::time_point resume_at_;
};

void load(const ClientSettings& settings, Source& file, unsigned threads, bool overwrite,
          Clock::duration patience_when_full, Restored& tally, const LostHeads* replaced = nullptr) {
  Crew crew("restoring", file.file_bytes());
  Paged paged{KeptKeys(settings), replaced};
  Window window(threads * kBlocksInFlight);
  crew.run(threads,
           [&] { Loader(settings, file, crew, window, overwrite, patience_when_full, tally, paged).run(); });
}

void take_census(const ClientSettings& settings, const std::function<bool(Bytes)>& wanted, unsigned threads,
                 PageCensus& census) {
  Crew crew("looking for lost pages", 0);
  std::atomic<uint32_t> next_shard = 0;
  crew.run(threads, [&] {
    Session(settings).scan_shards(next_shard, crew, [&](const tessera_result& page) {
      for (size_t i = 0; i < page.entry_count; ++i) {
        const Bytes key = bytes(page.entries[i].key);
        if (wanted(name_in(key)))
          census.note(key, bytes(page.entries[i].value), static_cast<uint8_t>(page.value.data[i]));
      }
      crew.advance(page.entry_count, 0);
    });
  });
}

}  // namespace

unsigned usual_threads() { return std::clamp(net::usable_cores() / 2, 1U, 8U); }

uint64_t verify(Reader& file, unsigned threads) {
  file.rewind();
  Crew crew("checking", file.file_bytes());
  crew.run(threads, [&] {
    for (Block block; !crew.stopping() && file.next(block);)
      crew.advance(std::ranges::count_if(block.entries, std::not_fn(is_hidden), &Entry::key),
                   block.file_bytes);
  });
  return crew.keys();
}

bool cluster_has_keys(const ClientSettings& settings) {
  Session session(for_restoring(settings));
  for (uint64_t cursor = 0;;) {
    const tessera_result& page = session.read_page(cursor, false);
    const auto present = [](const tessera_entry& entry) {
      return entry.expires_at_ms != kAbsentEntry && !is_page(bytes(entry.key));
    };
    if (std::ranges::any_of(std::span(page.entries, page.entry_count), present)) return true;
    cursor = page.cursor;
    if (cursor == 0) return false;
  }
}

uint64_t delete_keys(const ClientSettings& settings, std::vector<std::string> keys) {
  Session session(for_restoring(settings));
  return delete_keys(session, std::move(keys), TESSERA_ALWAYS);
}

uint64_t sweep(const ClientSettings& settings, Bytes prefix, Sweep kind,
               const std::function<bool(Bytes)>& goes) {
  Session session(for_restoring(settings));
  uint64_t cursor = 0;
  uint64_t count = 0;
  do {
    const tessera_result& page = session.read_page(cursor, false, prefix);
    std::vector<std::string> keys;
    for (const tessera_entry& entry : std::span(page.entries, page.entry_count)) {
      // A merge may have just written it. The keepers delete those that no head needs.
      if (is_page(bytes(entry.key))) continue;
      if ((entry.expires_at_ms == kAbsentEntry || kind == Sweep::kAllKeys) && goes(bytes(entry.key)))
        keys.emplace_back(bytes(entry.key));
    }
    cursor = page.cursor;
    // A key that has come back is spared.
    count += delete_keys(session, std::move(keys),
                         kind == Sweep::kIdsOfAbsentKeys ? TESSERA_IF_ABSENT : TESSERA_ALWAYS);
  } while (cursor != 0);
  return count;
}

void restore(const ClientSettings& settings, Source& file, unsigned threads, bool overwrite, bool after_loss,
             Restored& tally) {
  load(settings, file, threads, overwrite, after_loss ? kPatience : kPatienceWhenFull, tally);
}

// A user may put such a key meanwhile, and that value must stay. The end of a merge also changes its version,
// so it looks again until none is left.
uint64_t restore_lost_collections(const ClientSettings& settings, const std::function<Source&()>& open,
                                  const std::function<bool(Bytes)>& wanted, unsigned threads) {
  const ClientSettings restoring = for_restoring(settings);
  PageCensus census;
  take_census(restoring, wanted, threads, census);
  LostHeads lost = census.find_lost(restoring);
  const uint64_t count = lost.size();
  for (int passes = 0; !lost.empty(); lost = census.find_lost(restoring)) {
    if (++passes > kMostPassesForLostHeads) census.refuse_lost_pages(restoring);
    std::mutex mutex;
    LostHeads lacking = lost;
    const auto choose = [&](Bytes key) {
      if (!lost.contains(name_in(key))) return false;
      const std::scoped_lock held(mutex);
      lacking.erase(std::string(key));
      return true;
    };
    FilteredSource chosen(open(), choose, true);
    Restored tally;
    load(settings, chosen, threads, true, kPatience, tally, &lost);
    std::vector<std::string> names;
    for (const auto& [name, version] : lacking) names.push_back(name);
    Session session(restoring);
    delete_keys(session, std::move(names), TESSERA_IF_VERSION, &lost);
  }
  return count;
}

}  // namespace tessera::backup
