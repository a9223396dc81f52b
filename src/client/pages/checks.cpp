#include "client/pages/checks.h"

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

using collection::Level;
using collection::PagedHead;

constexpr uint64_t kReadAtOnce = 128;
constexpr size_t kMostFoundLevels = 262'144;
constexpr Duration kBetweenLooksForAView = 1ms;

// The update that notes a check in the head, unless that names a level which it has not read.
struct Note {
  uint64_t loss;
  std::vector<Word> sound;
  std::string written;

  bool covers(const Level& level) const { return std::ranges::count(sound, level.id) != 0; }

  static tessera_action run(void* self, tessera_item* item) {
    Note& note = *static_cast<Note*>(self);
    if (item->present == 0 || item->reserved_type == TESSERA_STRING) return TESSERA_KEEP;
    std::optional<PagedHead> head = PagedHead::in({item->value.data, item->value.size});
    if (!head || head->checked_loss == note.loss ||
        !std::ranges::all_of(head->levels, std::bind_front(&Note::covers, &note)))
      return TESSERA_KEEP;
    head->checked_loss = note.loss;
    note.written = head->encode();
    item->value = {note.written.data(), note.written.size()};
    return TESSERA_WRITE;
  }
};

}  // namespace

bool Checks::is_due(Bytes name, Bytes head, uint64_t loss) const {
  if (TESSERA_MUTANT(pushes_pass_a_lost_page)) return false;
  if (host_.shard_with_old_view(name) != nullptr) return collection::is_paged(head);
  const uint64_t trouble = host_.trouble(name);
  if (loss == 0 && !host_.has_missed_pages() && trouble == 0) return false;
  const std::optional<PagedHead> paged = PagedHead::in(head);
  return paged && (paged->checked_loss != loss || host_.missed_page_of(*paged) ||
                   !std::ranges::all_of(paged->levels, std::bind_front(&Checks::is_clear, this, trouble)));
}

bool Checks::is_clear(uint64_t trouble, const Level& level) const {
  if (trouble == 0 || TESSERA_MUTANT(pushes_await_the_acceptance)) return true;
  const auto found = found_in_.find({level.id.low, level.id.high});
  return found != found_in_.end() && found->second == trouble;
}

// A view that this client has heard of may tell of a loss.
Task<bool> Checks::await_view(Bytes name) {
  for (const Time deadline = host_.usual_deadline(); const Shard* shard = host_.shard_with_old_view(name);) {
    if (host_.env.now() >= deadline) co_return false;
    host_.cluster.look_for_views(*shard);
    co_await sleep_for(host_.env, kBetweenLooksForAView);
  }
  co_return true;
}

Task<Cause> Checks::pass(std::string name, uint64_t loss, Time deadline) {
  const auto [place, is_new] = running_.try_emplace(name);
  if (is_new) place->second = std::make_shared<Check>(Signal(host_.env));
  const std::shared_ptr<Check> check = place->second;
  if (is_new) tasks_.spawn(run(std::move(name), loss, check));
  while (!check->result && host_.env.now() < deadline)
    co_await check->ended.wait_at_most(deadline - host_.env.now());
  co_return check->result.value_or(kNoPagesInTime);
}

Task<> Checks::run(std::string name, uint64_t loss, std::shared_ptr<Check> check) {
  check->result = co_await check_head(name, loss);
  running_.erase(name);
  check->ended.notify();
}

// It reads the head again after each step, since a merge may still replace levels.
Task<Cause> Checks::check_head(Bytes name, uint64_t loss) {
  Note note{loss};
  co_await host_.redial(name);
  for (Cause last;;) {
    if (!co_await await_view(name)) co_return kNoPagesInTime;
    const Reading found = co_await host_.read(name, host_.usual_deadline());
    const std::optional<PagedHead> head = paged_head_in(found);
    if (found.cause.status != TESSERA_OK || !head) co_return Cause{found.cause.status, found.cause.message};
    const uint64_t trouble = host_.trouble(name);
    const auto unread = std::ranges::find_if(head->levels, [&](const Level& level) {
      return !is_clear(trouble, level) || (head->checked_loss != loss && !note.covers(level));
    });
    if (const std::optional<collection::PageId> missed = host_.missed_page_of(*head)) {
      if (last.status == TESSERA_LOST) co_return last;
      last = co_await read_pages(name, missed->level, missed->number, missed->number + 1);
    } else if (unread != head->levels.end()) {
      last = co_await read_pages(name, unread->id, 0, unread->pages);
      if (last.status == TESSERA_OK) {
        note.sound.push_back(unread->id);
        if (found_in_.size() >= kMostFoundLevels) found_in_.clear();
        if (trouble != 0) found_in_[{unread->id.low, unread->id.high}] = trouble;
      }
    } else if (head->checked_loss == loss) {
      co_return Cause{};
    } else {
      const Cause noted = co_await host_.update(name, &Note::run, &note, PageHost::Room::kAlways);
      if (noted.status > TESSERA_CONFLICT && noted.status != TESSERA_UNKNOWN) co_return noted;
    }
    if (last.status != TESSERA_OK && last.status != TESSERA_LOST) co_return last;
  }
}

Task<Cause> Checks::read_pages(Bytes name, Word level, uint64_t first, uint64_t end) {
  Cause failure;
  for (uint64_t next = first; next < end && failure.status == TESSERA_OK;) {
    TaskGroup reads(host_.env);
    for (const uint64_t stop = std::min(end, next + kReadAtOnce); next < stop; ++next)
      reads.spawn(host_.look_for(name, {level, static_cast<uint32_t>(next)}, failure));
    co_await reads.join();
  }
  co_return failure;
}

}  // namespace tessera
