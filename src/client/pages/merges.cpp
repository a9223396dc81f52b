#include "client/pages/merges.h"

#include <deque>

#include "base/check.h"
#include "client/routing/cluster.h"
#include "format/page_key.h"
#include "words/refusal.h"

namespace tessera {
namespace {

using collection::Claim;
using collection::Level;
using collection::LevelWriter;
using collection::PagedHead;

// A dead client's claim holds the others up for so long. Meanwhile the head takes the changes.
constexpr int64_t kClaimMs = 3000;
constexpr Duration kRenewAfter = 1s;
constexpr size_t kMostJobs = 64;
// A job reads or writes so many pages at a time, and the client's other work goes on in between.
constexpr size_t kPagesAtOnce = 32;
// A job with no more to read takes some milliseconds.
constexpr uint64_t kBriefBytes = 2 * kMiB;
constexpr Duration kLongestGrace = 1s;
constexpr int kTriesInDoubt = 3;

}  // namespace

// One update of a head.
struct Merges::Step {
  Merges& merges;
  Bytes name;
  const Job* job = nullptr;      // Whose claim it renews,
  const Level* level = nullptr;  // or replaces with this.
  bool begins = false;           // It makes the claims that are due, with these ids.
  std::array<Word, 2> ids{};

  // Of its last run.
  bool has_claim = false;
  std::vector<Job> begun;
  std::string written;

  static tessera_action run(void* self, tessera_item* item) {
    Step& step = *static_cast<Step*>(self);
    const Bytes stored(item->value.data, item->value.size);
    step.has_claim = false;
    step.begun.clear();
    if (item->present == 0 || item->reserved_type == TESSERA_STRING) return TESSERA_KEEP;
    try {
      step.written = step.rewrite(static_cast<tessera_type>(item->reserved_type), stored);
    } catch (const Overrun&) {
      return TESSERA_KEEP;  // A later release has made it.
    }
    if (step.written == stored) return TESSERA_KEEP;
    item->value = {step.written.data(), step.written.size()};
    return TESSERA_WRITE;
  }

  std::string rewrite(tessera_type type, Bytes stored) {
    std::string made;
    if (!collection::is_paged(stored)) {
      if (!begins || !merges.is_due(name, stored)) return std::string(stored);
      stored = made = collection::to_paged(type, collection::run_in(stored));
    }
    PagedHead head(stored);
    // An earlier try of this step may have made them.
    const auto is_void = [this](const Claim& claim) {
      return std::ranges::count(ids, claim.id) != 0 || merges.has_lapsed(claim);
    };
    head.claims.erase(std::ranges::remove_if(head.claims, is_void).begin(), head.claims.end());
    const int64_t until_ms = merges.host_.now_ms() + kClaimMs;
    if (job != nullptr && level != nullptr && !head.has_claim(job->id) &&
        TESSERA_MUTANT(level_needs_no_claim))
      head.claims.push_back(
          {job->id, 0, job->inputs.empty() ? Word{} : job->inputs.front().id, job->inputs.size()});
    has_claim = job != nullptr && head.has_claim(job->id);
    std::string named;
    if (has_claim && level != nullptr) {
      named = collection::name_level(type, head, *level,
                                     job->inputs.empty() ? PagedHead(job->flushed) : PagedHead());
      head = PagedHead(named);
    } else if (has_claim) {
      std::ranges::find(head.claims, job->id, &Claim::id)->until_ms = until_ms;
    }
    if (!begins) return head.encode();
    if (const collection::Span chosen = collection::choose_merge(head); chosen.size() > 0) {
      const std::span inputs(&head.levels[chosen.first], chosen.size());
      head.claims.push_back({ids[0], until_ms, inputs.front().id, inputs.size()});
      begun.push_back({std::string(name), type, ids[0], {inputs.begin(), inputs.end()}});
    }
    if (collection::should_flush(head, merges.host_.thresholds)) {
      head.claims.push_back({ids[1], until_ms});
      begun.push_back({std::string(name), type, ids[1], {}, head.encode()});
    }
    return head.encode();
  }
};

// A clock that was far ahead must not block the head for that long.
bool Merges::has_lapsed(const Claim& claim) const {
  const int64_t left_ms = claim.until_ms - host_.now_ms();
  return (left_ms < 0 || left_ms > 2 * kClaimMs) && std::ranges::count(own_, claim.id) == 0;
}

bool Merges::may_begin() const { return host_.cluster.settings().merges && running_ < kMostJobs; }

bool Merges::is_due(Bytes name, Bytes head) const {
  std::optional<PagedHead> paged = PagedHead::in(head);
  // A restore to an earlier time does not take all shards at one instant, so it could lack a head's pages.
  if (!paged) return host_.thresholds.is_long(head) && !host_.may_archive(name);
  const auto lapsed =
      std::ranges::remove_if(paged->claims, [this](const Claim& claim) { return has_lapsed(claim); });
  paged->claims.erase(lapsed.begin(), lapsed.end());
  return collection::should_flush(*paged, host_.thresholds) || collection::choose_merge(*paged).size() > 0;
}

void Merges::tend(Bytes name, Bytes head) {
  if (may_begin() && !beginning_.contains(name) && is_due(name, head))
    tasks_.spawn(begin(beginning_.emplace(name).first));
}

Task<> Merges::begin(std::set<std::string, std::less<>>::iterator name) {
  ++running_;
  ++brief_;
  grace_.after(kLongestGrace);
  // The engine is in the middle of a plan.
  co_await sleep_for(host_.env, 0ns);
  Step step{.merges = *this, .name = *name, .begins = true};
  co_await take(step);
  beginning_.erase(name);
  --running_;
  --brief_;
}

Task<> Merges::drop_lapsed(Bytes name) {
  Step step{.merges = *this, .name = name};
  co_await take(step);
}

// Yields whether the step's job still had its claim. It starts the jobs that the step has begun.
Task<bool> Merges::take(Step& step) {
  if (step.begins) step.ids = {host_.new_id(), host_.new_id()};
  if (step.begins) own_.insert(own_.end(), step.ids.begin(), step.ids.end());
  Cause cause{TESSERA_UNKNOWN};
  for (int tries = 0; tries < kTriesInDoubt && cause.status == TESSERA_UNKNOWN; ++tries)
    cause = co_await host_.update(step.name, &Step::run, &step);
  for (const Word id : step.ids) std::erase(own_, id);
  if (cause.status != TESSERA_OK && cause.status != TESSERA_CONFLICT) co_return false;
  for (Job& job : step.begun) tasks_.spawn(run(std::move(job)));
  co_return step.has_claim;
}

// One that fails leaves its claim to lapse, which spaces the tries. Keepers delete its pages.
Task<> Merges::run(Job job) {
  uint64_t bytes = 0;
  for (const Level& input : job.inputs) bytes += input.bytes;
  const size_t brief = bytes <= kBriefBytes ? 1 : 0;
  own_.push_back(job.id);
  ++running_;
  brief_ += brief;
  job.renewed_at = host_.env.now();

  LevelWriter writer(job.id, host_.thresholds.page_bytes);
  bool goes_on = true;
  for (size_t index = 0; index < collection::indexes_of(job.type) && goes_on; ++index) {
    writer.begin_tree(index, collection::order_of(job.type, index));
    if (job.inputs.empty()) {
      const collection::Run changes = PagedHead(job.flushed).changes[index];
      for (size_t at = 0; at < changes.size(); ++at)
        writer.add(collection::mark_of(changes[at]), collection::entry_of(changes[at]));
    } else {
      goes_on = co_await merge_tree(job, index, writer);
    }
    writer.end_tree();
  }
  if (goes_on && co_await write_pages(job, writer) && co_await host_.sync(job.name)) {
    TESSERA_PROBE("level written");
    Step step{
        .merges = *this, .name = job.name, .job = &job, .level = &writer.level(), .begins = may_begin()};
    if (co_await take(step)) progress_.notify();
  }
  std::erase(own_, job.id);
  --running_;
  brief_ -= brief;
}

Task<bool> Merges::merge_tree(Job& job, size_t index, LevelWriter& writer) {
  struct Input {
    uint32_t asked = 0;  // Of its leaves.
    std::deque<PageHost::Fetch> fetched;
  };
  std::vector<Input> inputs(job.inputs.size());
  collection::TreeMerger merger(inputs.size());
  // Removals may cancel for a long time without filling a page.
  for (size_t fed = 0; !merger.has_ended();) {
    const std::optional<size_t> hungry = merger.merge(writer, kPagesAtOnce);
    if (writer.pages.size() >= kPagesAtOnce || fed >= 2 * kPagesAtOnce) {
      fed = 0;
      if (!co_await write_pages(job, writer)) co_return false;
    }
    if (!hungry) continue;
    auto& [asked, fetched] = inputs[*hungry];
    if (const collection::Tree& tree = job.inputs[*hungry].trees[index];
        fetched.empty() && asked < tree.leaves) {
      TaskGroup fetches(host_.env);
      for (; asked < tree.leaves && fetched.size() < kPagesAtOnce; ++asked) {
        fetches.spawn(host_.fetch(job.name, {job.inputs[*hungry].id, tree.first_leaf + asked},
                                  host_.usual_deadline(), fetched.emplace_back()));
      }
      co_await fetches.join();
    }
    if (!fetched.empty() && !fetched.front().page) co_return false;
    merger.feed(*hungry, fetched.empty() ? nullptr : std::move(fetched.front().page));
    if (!fetched.empty()) fetched.pop_front();
    ++fed;
  }
  co_return true;
}

// It also renews the claim when that is due.
Task<bool> Merges::write_pages(Job& job, LevelWriter& writer) {
  const auto pages = std::exchange(writer.pages, {});
  if (pages.empty()) co_await sleep_for(host_.env, 1us);
  Cause failure;
  for (size_t next = 0; failure.status == TESSERA_OK;) {
    if (host_.env.now() >= job.renewed_at + kRenewAfter) {
      job.renewed_at = host_.env.now();
      Step step{.merges = *this, .name = job.name, .job = &job};
      if (!co_await take(step)) co_return false;
    }
    TaskGroup puts(host_.env);
    for (const size_t end = std::min(next + kPagesAtOnce, pages.size()); next < end; ++next)
      puts.spawn(host_.put(job.name, pages[next], kPageExpiry, failure));
    co_await puts.join();
    if (next == pages.size()) break;
  }
  co_return failure.status == TESSERA_OK;
}

}  // namespace tessera
