#include "client/pages/pages.h"

#include "base/check.h"
#include "client/routing/cluster.h"
#include "format/page_key.h"

namespace tessera {
namespace {

using collection::PagedHead;
using collection::PageId;

constexpr size_t kFetchedAtOnce = 512;
constexpr size_t kErasedAtOnce = 64;
constexpr uint32_t kCopiedAtOnce = 96;
// Requests that have ended early leave their wants behind.
constexpr size_t kMostWantedKeys = 65'536;
// Another client's progress shows only in the head.
constexpr Duration kBetweenLooksForRoom = 10ms;
// Readers of the head that named a level may finish meanwhile. Later ones read the head again.
constexpr Duration kBeforeSweep = 200ms;

constexpr Cause kLacking{kLacksPages, "a page of the collection has yet to be fetched"};
constexpr Cause kNoRoom{
    TESSERA_FULL,
    "the cluster's memory is full, and the collection has taken all the removals that it can "
    "without new pages; delete keys or add servers"};

// A later release's head may name any page.
bool has_unknown_form(const Reading& reading) {
  return reading.contents.present && reading.contents.type != TESSERA_STRING &&
         !reading.contents.value.starts_with(collection::kWhole) && !paged_head_in(reading);
}

}  // namespace

// ---- Writes ----

Cause Pages::judge_run(Bytes name, Bytes head, bool memory_full) {
  const auto want = std::ranges::find(cache().wants(), name, &collection::Want::name);
  if (want == cache().wants().end()) return {};
  // Otherwise no merge would help, and the command's own refusal stands.
  const bool awaits_room = want->room && (cache().parking() != nullptr || host_.thresholds.is_long(head)) &&
                           (collection::is_paged(head) || !host_.is_archived(name));
  if (want->pages.empty() && !awaits_room) return {};
  if (want->pages.empty() && memory_full) return kNoRoom;
  if (awaits_room) merges_.tend(name, head);
  Wanted& wanted = wanted_for(name);
  wanted.pages.insert(want->pages.begin(), want->pages.end());
  wanted.room = awaits_room;
  return kLacking;
}

Cause Pages::judge_change(Bytes name, Bytes head, uint64_t loss) {
  if (host_.cluster.settings().restores || !checks_.is_due(name, head, loss)) return {};
  wanted_for(name).check = loss;
  return kLacking;
}

Pages::Wanted& Pages::wanted_for(Bytes name) {
  if (wanted_.size() >= kMostWantedKeys) wanted_.clear();
  return wanted_[std::string(name)];
}

size_t Pages::count_wanted(Bytes name) const {
  const auto found = wanted_.find(name);
  return found != wanted_.end() ? found->second.pages.size() : 0;
}

Task<Cause> Pages::supply(Bytes name, Time deadline) {
  const auto found = wanted_.find(name);
  if (found == wanted_.end()) co_return Cause{};
  const Wanted wanted = std::move(wanted_.extract(found).mapped());
  if (wanted.check) co_return co_await checks_.pass(std::string(name), *wanted.check, deadline);
  if (wanted.pages.empty()) {
    TESSERA_PROBE("write waited for room in its head");
    co_await merges_.progress().wait_at_most(kBetweenLooksForRoom);
    co_return Cause{};
  }
  const Cause cause =
      co_await fetch_all(std::string(name), {wanted.pages.begin(), wanted.pages.end()}, deadline);
  co_return cause.status == kLacksPages ? Cause{} : cause;
}

void Pages::note_change(Bytes name, Bytes before, Bytes after, bool memory_full) {
  if (host_.cluster.settings().restores) return;
  if (!memory_full) merges_.tend(name, after);
  const std::optional<PagedHead> old = PagedHead::in(before);
  if (!old) return;
  const PagedHead next = PagedHead::in(after).value_or(PagedHead());
  SuspectLevels dropped;
  for (const collection::Level& level : old->levels) {
    if (next.names(level.id) || !sweeping_.emplace(level.id.low, level.id.high).second) continue;
    dropped.push_back(all_pages(level.id, level.pages, level.restored_ms));
  }
  if (!dropped.empty()) tasks_.spawn(sweep_soon(std::string(name), std::move(dropped)));
}

// ---- Copying ----

Cause Pages::judge_copies(collection::LevelCopies& copies) {
  std::erase_if(copies, [this](const auto& copy) { return !copy.id && host_.is_archived(copy.target); });
  return std::ranges::all_of(copies, [](const auto& copy) { return copy.id.has_value(); }) ? Cause{}
                                                                                           : kLacking;
}

// A level that has been merged away meanwhile is left out, and so is one whose target's view is behind. The
// next run asks again.
Task<Cause> Pages::make_copies(collection::LevelCopies& copies, Time deadline) {
  for (collection::LevelCopy& copy : copies) {
    if (copy.id) continue;
    if (host_.may_archive(copy.target)) {
      co_await sleep_for(host_.env, kBetweenLooksForRoom);
      break;
    }
    const Cause cause = co_await copy_level(copy, deadline);
    if (cause.status != TESSERA_OK && cause.status != kLacksPages) co_return cause;
  }
  std::erase_if(copies, [](const auto& copy) { return !copy.id; });
  co_return Cause{};
}

void Pages::release(const collection::LevelCopies& copies) {
  for (const collection::LevelCopy& copy : copies) {
    if (copy.id) tasks_.spawn(sweep_soon(copy.target, {all_pages(*copy.id, copy.level.pages)}));
  }
}

Task<Cause> Pages::copy_level(collection::LevelCopy& copy, Time deadline) {
  const Word id = host_.new_id();
  Cause cause;
  uint32_t next = 0;
  while (next < copy.level.pages && cause.status == TESSERA_OK) {
    std::vector<PageId> wanted;
    for (; next + wanted.size() < copy.level.pages && wanted.size() < kCopiedAtOnce;)
      wanted.push_back({copy.level.id, static_cast<uint32_t>(next + wanted.size())});
    const size_t end = next + wanted.size();
    cause = co_await fetch_all(copy.source, std::move(wanted), deadline);
    // A put may push the next ones out of the cache, and those are then fetched again.
    TaskGroup puts(host_.env);
    for (; next < end && cause.status == TESSERA_OK; ++next) {
      const auto page = cache().share({copy.level.id, next});
      if (!page) break;
      puts.spawn(host_.put(
          copy.target, std::make_shared<collection::Page>(PageId{id, next}, std::string(page->stored())),
          TESSERA_MUTANT(copies_are_not_spared) ? kPageExpiry : expiry_of_copied_page(host_.now_ms()),
          cause));
    }
    co_await puts.join();
  }
  if (cause.status == TESSERA_OK) {
    copy.id = id;
  } else {
    tasks_.spawn(sweep_soon(copy.target, {all_pages(id, next)}));
  }
  TESSERA_PROBE("level copied");
  co_return cause;
}

// ---- Fetching ----

Task<Cause> Pages::fetch_all(std::string name, std::vector<PageId> pages, Time deadline) {
  TESSERA_PROBE("command missed a page");
  if (host_.env.now() >= deadline) co_return kNoPagesInTime;
  // The order of a hash table must not decide what is sent first.
  std::ranges::sort(pages, {},
                    [](const PageId& id) { return std::tuple(id.level.low, id.level.high, id.number); });
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  for (size_t first = 0; first < pages.size(); first += kFetchedAtOnce) {
    std::vector<PageHost::Fetch> results(std::min(kFetchedAtOnce, pages.size() - first));
    TaskGroup fetches(host_.env);
    for (size_t i = 0; i < results.size(); ++i)
      fetches.spawn(host_.fetch(name, pages[first + i], deadline, results[i]));
    co_await fetches.join();
    const auto failed = std::ranges::find(results, nullptr, &PageHost::Fetch::page);
    if (failed == results.end()) continue;
    if (failed->cause.status != TESSERA_LOST || TESSERA_MUTANT(missing_page_is_lost))
      co_return Cause{failed->cause.status, failed->cause.message};
    // A level that the head names now was named when its page was missed, since none is named twice.
    const Reading now = co_await host_.read(name, deadline);
    if (now.cause.status != TESSERA_OK) co_return now.cause;
    const std::optional<PagedHead> head = paged_head_in(now);
    if (head && head->names(pages[first + (failed - results.begin())].level)) co_return failed->cause;
    TESSERA_PROBE("page was merged away");
    co_return kLacking;
  }
  co_return Cause{};
}

// ---- Sweeping ----

// Whatever this leaves, the keepers find.
Task<> Pages::sweep_soon(std::string name, SuspectLevels levels) {
  std::vector<Word> ids;
  for (const SuspectLevel& level : levels) ids.push_back(level.id);
  co_await sleep_for(host_.env, kBeforeSweep);
  co_await sweep(std::move(name), levels);
  for (const Word id : ids) sweeping_.erase({id.low, id.high});
}

// A level is claimed before it has a page, and once only. So one that is neither claimed nor named never will
// be, unless its pages were spared when the head was read. Deleting them may take any time after that.
Task<> Pages::sweep(std::string name, SuspectLevels& levels) {
  const int64_t read_ms = TESSERA_MUTANT(sweep_judges_by_its_end) ? INT64_MAX : host_.now_ms();
  Reading found = co_await host_.read(name, host_.usual_deadline());
  std::optional<PagedHead> head = paged_head_in(found);
  if (head && std::ranges::any_of(head->claims, std::bind_front(&Merges::has_lapsed, &merges_))) {
    co_await merges_.drop_lapsed(name);
    found = co_await host_.read(name, host_.usual_deadline());
    head = paged_head_in(found);
  }
  if (found.cause.status != TESSERA_OK || has_unknown_form(found)) co_return;
  TESSERA_PROBE("sweep has read its head");
  const auto is_needed = [&head](const SuspectLevel& level) {
    return head &&
           (head->names(level.id) || (head->has_claim(level.id) && !TESSERA_MUTANT(sweep_ignores_claims)));
  };
  // A power cut must not bring back a head that names them.
  if (std::ranges::all_of(levels, is_needed) || !co_await host_.sync(name)) co_return;
  for (SuspectLevel& level : levels) {
    bool goes_on = true;  // Otherwise the level stays in the list, as one that is spared does.
    while (goes_on && !is_needed(level) && !level.pages.empty()) {
      const size_t left = level.pages.size() - std::min(kErasedAtOnce, level.pages.size());
      TaskGroup erasures(host_.env);
      for (const uint32_t number : std::span(level.pages).subspan(left)) {
        cache().drop({level.id, number});
        erasures.spawn(erase(key_of_page(name, level.id, number), level.dropped, read_ms), goes_on);
      }
      co_await erasures.join();
      if (goes_on) level.pages.resize(left);
    }
  }
  std::erase_if(levels, [](const SuspectLevel& level) { return level.pages.empty(); });
}

Task<bool> Pages::erase(std::string key, std::optional<int64_t> dropped, int64_t read_ms) {
  std::pair judged(dropped, read_ms);
  const auto unless_spared = [](void* context, tessera_item* page) {
    const auto [its_dropped, its_read_ms] = *static_cast<decltype(judged)*>(context);
    return is_spared(page->expires_at_ms, std::min(page->earliest_ms, its_read_ms), its_dropped) &&
                   !TESSERA_MUTANT(sweep_takes_restored_pages)
               ? TESSERA_KEEP
               : TESSERA_REMOVE;
  };
  co_return (co_await host_.update(key, unless_spared, &judged)).status <= TESSERA_ABSENT;
}

}  // namespace tessera
