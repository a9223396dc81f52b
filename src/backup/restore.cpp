#include "backup/restore.h"

#include <deque>

#include "backup/crew.h"
#include "backup/failure.h"

namespace tessera::backup {
namespace {

constexpr size_t kBlocksInFlight = 4;
// More puts than this fall out of the cache between their steps, and cost half as much again.
constexpr size_t kMaxPutsInFlight = 512;
constexpr size_t kReadAheadBytes = 2 * kMiB;
constexpr int kSlotShift = 32;  // A tag is a block's slot, and then the index of an entry.
// The keeper may still be making room, by cleaning or by growing an index.
constexpr std::chrono::seconds kPatienceWhenFull{5};

// One thread's share of a restore.
class Loader {
 public:
  Loader(Reader& file, Crew& crew, bool overwrite, Restored& tally)
      : file_(file), crew_(crew), overwrite_(overwrite), tally_(tally) {}

  void run() {
    while (!crew_.stopping() && refill()) {
      submit();
      // Taking every result before sending more keeps the puts in step, so that they share messages.
      for (Results results = client_.poll(kRetryAfter); !results.empty(); results = client_.poll()) {
        for (const tessera_result& result : results) take(result);
      }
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
      if (slot.unfinished == 0 && file_.next(slot.block)) {
        slot.unfinished = slot.block.entries.size();
        held_bytes_ += slot.block.bytes.size();
        for (uint64_t entry = 0; entry < slot.unfinished; ++entry) unsent_.push_back(i << kSlotShift | entry);
      }
    }
    return held_bytes_ > 0;
  }

  void submit() {
    if (Clock::now() < resume_at_) return;
    const int64_t now_ms = unix_ms();
    for (; !unsent_.empty() && in_flight_ < kMaxPutsInFlight; unsent_.pop_front()) {
      const uint64_t tag = unsent_.front();
      const Entry& entry = entry_of(tag);
      if (entry.expires_at_ms != 0 && entry.expires_at_ms <= now_ms) {
        ++tally_.expired;
        finish(tag);
        continue;
      }
      Request put = Request::put(entry.key, entry.value).tag(tag);
      if (entry.expires_at_ms != 0) put.expire_at(entry.expires_at_ms);
      if (!overwrite_) put.if_absent();
      const tessera_status status = client_.submit(put);
      if (status == TESSERA_BUSY) return;
      if (status != TESSERA_OK) throw Failure(status, client_.last_error());
      ++in_flight_;
    }
  }

  void take(const tessera_result& result) {
    --in_flight_;
    if (result.status == TESSERA_OK || result.status == TESSERA_CONFLICT) {
      result.status == TESSERA_OK ? ++written_ : ++tally_.kept;
      finish(result.tag);
      return;
    }
    // Writing the same entry twice does no harm, so an unknown outcome is repeated too.
    const bool full = result.status == TESSERA_FULL;
    const bool passing = full || result.status == TESSERA_BUSY || result.status == TESSERA_UNAVAILABLE ||
                         result.status == TESSERA_UNKNOWN;
    if (!passing || Clock::now() - progress_at_ > (full ? kPatienceWhenFull : kPatience)) {
      tally_.written += std::exchange(written_, 0);
      throw Failure(result.status, result.message);
    }
    unsent_.push_back(result.tag);
    resume_at_ = Clock::now() + kRetryAfter;
  }

  void finish(uint64_t tag) {
    Slot& slot = slots_[tag >> kSlotShift];
    if (--slot.unfinished > 0) return;
    crew_.advance(slot.block.entries.size(), slot.block.bytes.size());
    held_bytes_ -= slot.block.bytes.size();
    progress_at_ = Clock::now();
  }

  Reader& file_;
  Crew& crew_;
  bool overwrite_;
  Restored& tally_;
  Client client_ = open_client();
  std::array<Slot, kBlocksInFlight> slots_;
  std::deque<uint64_t> unsent_;
  size_t in_flight_ = 0;
  size_t held_bytes_ = 0;  // Of the blocks that are unfinished.
  uint64_t written_ = 0;   // And not yet in the tally.
  Clock::time_point progress_at_ = Clock::now();
  Clock::time_point resume_at_;
};

}  // namespace

uint64_t verify(Reader& file, unsigned threads) {
  file.rewind();
  Crew crew("checking", file.file_bytes());
  crew.run(threads, [&] {
    for (Block block; !crew.stopping() && file.next(block);)
      crew.advance(block.entries.size(), block.bytes.size());
  });
  return crew.keys();
}

bool cluster_has_keys() {
  Client client = open_client();
  for (uint64_t cursor = 0;;) {
    const Answer page = client.call(Request::scan({}, cursor).count(kPageKeys));
    if (page.status != TESSERA_OK) throw Failure(page.status, page.message);
    if (!page.entries.empty() || page.cursor == 0) return !page.entries.empty();
    cursor = page.cursor;
  }
}

void restore(Reader& file, unsigned threads, bool overwrite, Restored& tally) {
  file.rewind();
  Crew crew("restoring", file.file_bytes());
  crew.run(threads, [&] { Loader(file, crew, overwrite, tally).run(); });
}

}  // namespace tessera::backup
