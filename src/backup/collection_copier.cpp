#include "backup/collection_copier.h"

#include "backup/failure.h"
#include "backup/session.h"
#include "client/request.h"
#include "format/page_key.h"

namespace tessera::backup {
namespace {

using collection::Level;
using collection::PagedHead;
using Collection = PageCatalog::Collection;
using Spot = PageCatalog::Spot;

// A thread copies so many collections together. Their former pages stay until it has ended with them.
constexpr uint64_t kPagesOfAWave = 1024;
constexpr size_t kPutsInFlight = 64;
// Copies are spared for long enough at this rate. A copy that is slower starts again with more time.
constexpr uint64_t kSlowBytesPerMs = 1000;
constexpr int kMostTries = 6;

// A merge that was under way then must not end now, since its pages may have been deleted meanwhile.
PagedHead as_restored(Bytes stored, int64_t restored_ms) {
  PagedHead head(stored);
  head.claims.clear();
  head.checked_loss = 0;
  for (Level& level : head.levels) level.restored_ms = restored_ms;
  return head;
}

// Half of a copy's id tells its original, so that the same file can mend it after a later loss.
Word id_of_a_copy(Word level, uint64_t random) { return {checksum(bytes_of(level)), random}; }
bool has_pages_of(Word live, Word level) { return live == level || live == id_of_a_copy(level, live.high); }

struct Job {
  const std::string* name = nullptr;
  const Collection* source = nullptr;
  bool may_keep_ids = true;

  // The rest are of one try.
  enum class Key : uint8_t { kAbsent, kLost, kPresent } key = Key::kAbsent;
  std::vector<Level> former;  // Those that the key's head named.
  bool keeps_ids = false;
  std::vector<Word> ids;  // In the cluster, of the source's levels.
};

struct PagePut {
  const std::string* name;
  Word level;
  uint32_t number;
  const Spot* spot;
  int64_t expiry_ms;
  tessera_condition condition;
};

// What the threads share.
class Work {
 public:
  Work(const PageCatalog& catalog, Source& source, unsigned threads)
      : catalog_(catalog), source_(source), threads_(threads) {}

  std::vector<Job> next_wave() {
    const std::scoped_lock held(mutex_);
    std::vector<Job> wave;
    for (uint64_t pages = 0; next_ != catalog_.collections().end() && pages < kPagesOfAWave; ++next_) {
      const auto& [name, collection] = *next_;
      wave.push_back({&name, &collection});
      pages += 1;
      for (const auto& [id, spots] : collection.levels) pages += spots.size();
    }
    return wave;
  }

  // Null if no part of the source has it.
  const Spot* find_page(const Job& job, Word level, uint64_t number) {
    if (const Spot* own = job.source->find(level, number)) return own;
    const std::scoped_lock held(reading_);
    if (!std::exchange(has_read_other_parts_, true)) failure_ = read_other_parts();
    if (failure_) std::rethrow_exception(failure_);
    const auto found = other_parts_.collections().find(*job.name);
    return found != other_parts_.collections().end() ? found->second.find(level, number) : nullptr;
  }

 private:
  // After a failure no thread may take a page for one that the source lacks.
  std::exception_ptr read_other_parts() try {
    Source* pages = source_.pages_of_all_parts();
    if (pages == nullptr) return nullptr;
    const auto is_for_own_head = [this](const Entry& entry) {
      const auto own = catalog_.collections().find(name_in(entry.key));
      return !entry.absent && is_page(entry.key) && own != catalog_.collections().end() && own->second.head;
    };
    other_parts_.take_all(*pages, threads_, is_for_own_head);
    return nullptr;
  } catch (const Failure&) {
    return std::current_exception();
  }

  const PageCatalog& catalog_;
  Source& source_;
  unsigned threads_;
  std::mutex mutex_;
  PageCatalog::Collections::const_iterator next_ = catalog_.collections().begin();
  std::mutex reading_;
  bool has_read_other_parts_ = false;
  std::exception_ptr failure_;
  PageCatalog other_parts_;
};

ClientSettings as(ClientSettings settings, bool restores, bool refills) {
  settings.restores = restores;
  settings.refills = refills;
  return settings;
}

// One thread's share.
class Copier {
 public:
  Copier(const ClientSettings& settings, Work& work, Crew& crew, const Terms& terms, Restored& tally)
      : settings_(settings), work_(work), crew_(crew), terms_(terms), tally_(tally) {}

  void run() {
    for (std::vector<Job> wave; !crew_.stopping() && !(wave = work_.next_wave()).empty();) {
      for (int tries = 0; !wave.empty(); ++tries) {
        if (tries == kMostTries)
          throw Failure(TESSERA_UNAVAILABLE,
                        "the collection " + *wave.front().name + " could not be written");
        wave = copy(std::move(wave), tries);
      }
    }
  }

 private:
  // Returns the jobs that must start again.
  std::vector<Job> copy(std::vector<Job> jobs, int tries) {
    look_at(jobs);
    const int64_t began_ms = now_ms();
    uint64_t bytes = 0;
    std::vector<PagePut> puts;
    std::erase_if(jobs, [&](const Job& job) { return !settle(job, puts); });
    for (const Job& job : jobs) {
      for (const Level& level : job.source->head->levels) bytes += level.bytes;
    }
    const int64_t more_ms = static_cast<int64_t>(bytes / kSlowBytesPerMs) << (2 * tries);
    for (Job& job : jobs) add_pages(job, began_ms, more_ms, puts);
    try {
      put_pages(puts);
    } catch (const Failure& failure) {
      if (failure.status() == TESSERA_FULL) sweep(jobs);
      throw;
    }
    sync(jobs);

    std::vector<Job> again;
    std::vector<Job> ended;
    for (const bool keeping : {true, false}) {
      std::vector<Job> some;
      std::ranges::copy_if(jobs, std::back_inserter(some),
                           [&](const Job& job) { return job.keeps_ids == keeping; });
      if (!some.empty()) put_heads(some, began_ms, began_ms + more_ms + kCommitCopiesWithinMs, ended, again);
    }
    sweep(ended);
    return again;
  }

  int64_t now_ms() {
    const std::optional<int64_t> now = writer_.store().time_ms();
    if (!now)
      throw Failure(TESSERA_UNAVAILABLE, "too few servers answered with clocks that agree to copy pages");
    return *now;
  }

  // A restore's own client takes a lost key for an absent one.
  void look_at(std::vector<Job>& jobs) {
    const auto get = [&](size_t index) { return reader_.submit_get(*jobs[index].name, index); };
    reader_.ask_all(jobs.size(), get, [&](const tessera_result& found) {
      Job& job = jobs[found.tag];
      if (found.status > TESSERA_ABSENT && found.status != TESSERA_LOST && !is_head(found)) return false;
      job.key = found.status == TESSERA_LOST     ? Job::Key::kLost
                : found.status == TESSERA_ABSENT ? Job::Key::kAbsent
                                                 : Job::Key::kPresent;
      const PagedHead head = PagedHead::in(is_head(found) ? bytes(found.value) : "").value_or(PagedHead());
      job.former.assign(head.levels.begin(), head.levels.end());
      return true;
    });
  }

  // Returns whether its head is to be written.
  bool settle(const Job& job, std::vector<PagePut>& puts) {
    const bool stays = settings_.refills ? job.key != Job::Key::kLost || !job.may_keep_ids
                                         : job.key == Job::Key::kPresent && !terms_.overwrite;
    if (stays) add_mending(job, puts);
    if (!job.source->head) return false;
    tally_.kept += stays ? 1 : 0;
    const auto find = std::bind_front(&Work::find_page, &work_, std::cref(job));
    if (stays || job.source->head->has_pages(find)) return !stays;
    tally_.note_broken(*job.name);
    return terms_.after_loss && job.key == Job::Key::kLost;
  }

  // A head that stays may have lost pages which the source has. Each part mends with its own.
  static void add_mending(const Job& job, std::vector<PagePut>& puts) {
    for (const Level& live : job.former) {
      for (const auto& [level, spots] : job.source->levels) {
        for (uint32_t number = 0; has_pages_of(live.id, level) && number < spots.size(); ++number) {
          if (const Spot* spot = job.source->find(level, number))
            puts.push_back({job.name, live.id, number, spot, kPageExpiry, TESSERA_IF_ABSENT});
        }
      }
    }
  }

  // A page that keeps its id is written even if it is there, since a sweep from before the loss may be after
  // it.
  void add_pages(Job& job, int64_t began_ms, int64_t more_ms, std::vector<PagePut>& puts) {
    job.keeps_ids = job.key == Job::Key::kLost && job.may_keep_ids;
    job.ids.clear();
    const int64_t expiry_ms =
        job.keeps_ids ? expiry_of_restored_page(began_ms) : expiry_of_copied_page(began_ms + more_ms);
    for (const Level& level : job.source->head->levels) {
      job.ids.push_back(job.keeps_ids ? level.id : id_of_a_copy(level.id, writer_.random()));
      for (uint32_t number = 0; number < level.pages; ++number) {
        if (const Spot* spot = work_.find_page(job, level.id, number))
          puts.push_back({job.name, job.ids.back(), number, spot, expiry_ms, TESSERA_ALWAYS});
      }
    }
  }

  void put_pages(const std::vector<PagePut>& puts) {
    const auto put = [&](size_t index) {
      const PagePut& page = puts[index];
      const std::string key = key_of_page(*page.name, page.level, page.number);
      const std::string value = page.spot->read();
      return writer_.store().submit({.size = sizeof(tessera_request),
                                     .op = TESSERA_PUT,
                                     .tag = index,
                                     .key = {key.data(), key.size()},
                                     .value = {value.data(), value.size()},
                                     .condition = page.condition,
                                     .expiry = TESSERA_EXPIRY_AT,
                                     .expiry_ms = page.expiry_ms,
                                     .with_values = kOwnMark});
    };
    const auto take = [&](const tessera_result& result) {
      if (result.status <= TESSERA_CONFLICT) crew_.advance(0, puts[result.tag].spot->size);
      return result.status <= TESSERA_CONFLICT;
    };
    writer_.ask_all(puts.size(), put, take, {kPutsInFlight, terms_.patience_when_full()});
  }

  // A power cut must not leave a head without its pages. While a loss is open, the archive stands still.
  void sync(const std::vector<Job>& jobs) {
    if (terms_.after_loss) return;
    const auto ask = [&](size_t index) {
      const std::string& name = *jobs[index].name;
      return reader_.store().submit({.size = sizeof(tessera_request),
                                     .op = TESSERA_SYNC,
                                     .tag = index,
                                     .key = {name.data(), name.size()},
                                     .count = 1});
    };
    // It is invalid if the key is not archived.
    reader_.ask_all(jobs.size(), ask, [](const tessera_result& result) {
      return result.status == TESSERA_OK || result.status == TESSERA_INVALID;
    });
  }

  // The jobs all keep their ids, or none does. A head whose fate is unknown is never sent again: it may have
  // been written and dropped, and its pages swept.
  void put_heads(std::vector<Job>& jobs, int64_t began_ms, int64_t by_ms, std::vector<Job>& ended,
                 std::vector<Job>& again) {
    const bool keeps_ids = jobs.front().keeps_ids;
    if (keeps_ids && !refiller_) refiller_.emplace(as(settings_, true, true));
    Session& session = keeps_ids ? *refiller_ : writer_;
    const auto put = [&](size_t index) {
      if (now_ms() > by_ms) return TESSERA_ABSENT;
      return put_head(session, jobs[index], index, keeps_ids ? began_ms : 0);
    };
    const auto take = [&](const tessera_result& result) {
      Job& job = jobs[result.tag];
      if (result.status > TESSERA_CONFLICT && result.status != TESSERA_UNKNOWN) return false;
      // Such a key has ceased to be lost.
      const bool was_refused = result.status == TESSERA_CONFLICT && keeps_ids;
      job.may_keep_ids = job.may_keep_ids && !was_refused;
      if (result.status != TESSERA_UNKNOWN) ended.push_back(job);
      if (result.status == TESSERA_UNKNOWN || result.status == TESSERA_ABSENT || was_refused) {
        again.push_back(job);
      } else {
        ++(result.status == TESSERA_OK ? tally_.written : tally_.kept);
        crew_.advance(1, 0);
      }
      return true;
    };
    session.ask_all(jobs.size(), put, take, {kPutsInFlight, terms_.patience_when_full()});
  }

  tessera_status put_head(Session& session, const Job& job, uint64_t tag, int64_t restored_ms) const {
    const PageCatalog::Head& source = *job.source->head;
    const std::string stored = source.value.read();
    PagedHead head = as_restored(stored, restored_ms);
    for (size_t i = 0; i < job.ids.size(); ++i) head.levels[i].id = job.ids[i];
    const std::string value = head.encode();
    return session.store().restore(terms_.put(*job.name, value, source.type, source.expires_at_ms, tag),
                                   source.request_ids);
  }

  // Deletes the levels that the heads have replaced, and the copies that no head has come to name. A sweep
  // may need a sync, so while a loss is open it is left to the keepers.
  void sweep(const std::vector<Job>& jobs) {
    if (terms_.after_loss) return;
    std::map<std::string, SuspectLevels> suspects;
    for (const Job& job : jobs) {
      if (job.keeps_ids) continue;
      SuspectLevels& levels = suspects[*job.name];
      for (const Level& level : job.former)
        levels.push_back(all_pages(level.id, level.pages, level.restored_ms));
      for (size_t i = 0; i < job.ids.size(); ++i)
        levels.push_back(all_pages(job.ids[i], job.source->head->levels[i].pages));
    }
    reader_.sweep_pages(suspects);
  }

  const ClientSettings& settings_;
  Work& work_;
  Crew& crew_;
  const Terms& terms_;
  Restored& tally_;
  Session reader_{as(settings_, false, false)};
  Session writer_{as(settings_, true, false)};
  std::optional<Session> refiller_;  // It writes only keys that are lost.
};

}  // namespace

void copy_collections(const ClientSettings& settings, const PageCatalog& catalog, Source& source,
                      const Terms& terms, Restored& tally) {
  Work work(catalog, source, terms.threads);
  Crew crew("restoring large collections", 0);
  crew.run(std::min<size_t>(terms.threads, catalog.collections().size()),
           [&] { Copier(settings, work, crew, terms, tally).run(); });
}

std::string head_with_its_levels(Bytes head, int64_t began_ms) {
  return as_restored(head, began_ms).encode();
}

}  // namespace tessera::backup
