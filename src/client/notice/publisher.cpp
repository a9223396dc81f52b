#include "client/notice/publisher.h"

#include <algorithm>

#include "base/check.h"
#include "client/request.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

// A subscriber may be this far behind, which outlasts a failover and most pauses of a process.
constexpr Duration kMessagesLast = 30s;
// But a flood of messages must not take the room of data, so a client deletes its oldest beyond this.
constexpr uint64_t kMostLeftoverBytes = 64 * kMiB;
constexpr uint64_t kBatchBytes = 256 * kKiB;
// Whoever fills a page writes it, and drops its entries with its next write. If it has none, the publisher
// that meets so many entries must do both before it may add one.
constexpr size_t kMostEntries = 3 * kEntriesInAPage;

constexpr Cause kMayBePublished{TESSERA_UNKNOWN, "the message may have been published, and if so only once"};

// Of a write whose outcome does not matter to the messages.
Cause harmless(Cause cause) {
  return cause.status == TESSERA_UNKNOWN ? Cause{TESSERA_UNAVAILABLE, cause.message} : cause;
}

}  // namespace

Publisher::Ring::Ring(Publisher& its_owner, uint32_t number)
    : owner(its_owner),
      key(ring_key(number)),
      deadline_timer(owner.host_.env, [this] { owner.end_overdue(*this); }) {}

Publisher::Ring& Publisher::ring_at(uint32_t number) {
  std::optional<Ring>& ring = rings_.at(number);
  return ring ? *ring : ring.emplace(*this, number);
}

Task<Cause> Publisher::find_end(uint32_t ring, Time deadline, RingPosition& end) {
  const Bytes key = ring_at(ring).key;
  for (;;) {
    const Glance glance = co_await host_.read(key, {}, deadline);
    if (glance.cause.status != TESSERA_OK || glance.contents.present) {
      OwnedRun head;
      const Cause cause = take_run(glance, head);
      end = {head.life, head.next()};
      co_return cause;
    }
    const std::string empty = RingRun{.life = host_.new_id()}.encode();
    const auto create = [](void* value, tessera_item* item) {
      if (item->present != 0) return TESSERA_KEEP;
      const Bytes first = *static_cast<Bytes*>(value);
      item->value = {first.data(), first.size()};
      return TESSERA_WRITE;
    };
    Bytes value = empty;
    const Cause cause = co_await host_.update(key, create, &value, deadline);
    if (cause.status > TESSERA_CONFLICT && (cause.status != TESSERA_UNKNOWN || host_.env.now() >= deadline))
      co_return harmless(cause);
  }
}

void Publisher::publish(std::unique_ptr<Submission> request, ChannelKind kind) {
  Ring& ring = ring_at(ring_of(request->key()));
  if (request->deadline < ring.next_deadline) ring.deadline_timer.at(ring.next_deadline = request->deadline);
  ring.queued.push_back({std::move(request), kind});
  if (!std::exchange(ring.is_writing, true)) tasks_.spawn(keep_writing(ring));
}

Task<> Publisher::keep_writing(Ring& ring) {
  co_await sleep_for(host_.env, 0ns);  // Others join in this turn.
  while (!ring.queued.empty()) {
    form_batch(ring);
    co_await write_batch(ring);
    // Only now may it be deleted, however long its entry had to wait.
    if (ring.batch.body_stored_at) note_leftover(body_key(ring.batch.id), ring.batch.body.size());
    // Those of a void batch that have time left go first in the next.
    std::vector<Post>& posts = ring.batch.posts;
    std::erase_if(posts, [](const Post& post) { return !post.request; });
    ring.queued.insert(ring.queued.begin(), std::move_iterator(posts.begin()),
                       std::move_iterator(posts.end()));
    ring.batch = {};
  }
  ring.deadline_timer.cancel();
  ring.next_deadline = Time::max();
  ring.is_writing = false;
}

void Publisher::form_batch(Ring& ring) {
  Batch& batch = ring.batch;
  batch.id = host_.new_id();
  const uint64_t most_bytes = std::min<uint64_t>(kBatchBytes, host_.cluster.geometry().max_value_bytes / 2);
  for (; !ring.queued.empty(); ring.queued.pop_front()) {
    Post& post = ring.queued.front();
    if (!batch.posts.empty() && batch.body.size() + post.request->key_and_value_size() > most_bytes) break;
    ChannelMessage{{post.kind, post.request->key()}, post.request->value()}.append_to(batch.body);
    batch.posts.push_back(std::move(post));
  }
}

// One that was stored before a long wait would not last for long enough.
bool Publisher::needs_body(const Batch& batch) const {
  return batch.body.size() > RingEntry::kMostInlineBytes &&
         (!batch.body_stored_at || host_.env.now() > *batch.body_stored_at + (kMessagesLast / 3));
}

Task<> Publisher::write_batch(Ring& ring) {
  Batch& batch = ring.batch;
  while (!batch.is_void) {
    std::optional<Time> deadline;
    for (const Post& post : batch.posts) {
      if (post.request) deadline = std::max<std::optional<Time>>(deadline, post.request->deadline);
    }
    if (!deadline) break;
    const Cause cause = co_await take_step(ring, *deadline);
    if (!batch.is_in_doubt) batch.offers.clear();
    const bool may_go_on = cause.status == TESSERA_UNAVAILABLE && host_.env.now() < *deadline;
    if (cause.status != TESSERA_OK && !may_go_on)
      end_batch(batch, batch.is_in_doubt ? kMayBePublished : cause);
  }
}

// It ends the batch if that has been published.
Task<Cause> Publisher::take_step(Ring& ring, Time deadline) {
  Batch& batch = ring.batch;
  if (!batch.is_in_doubt && needs_body(batch)) {
    const Time began = host_.env.now();
    const std::string key = body_key(batch.id);
    const Cause stored = harmless(co_await host_.put(key, batch.body, kMessagesLast, deadline));
    if (stored.status == TESSERA_OK) batch.body_stored_at = began;
    co_return stored;
  }
  const Cause written = co_await host_.update(ring.key, plan, &ring, deadline);
  if (written.status == TESSERA_OK) {
    end_batch(batch, {});
    if ((batch.offers.back().number + 1) % kEntriesInAPage == 0)
      tasks_.spawn(write_pages_aside(ring, std::move(batch.head)));
    co_return Cause{};
  }
  if (written.status == TESSERA_UNKNOWN) {
    batch.is_in_doubt = !TESSERA_MUTANT(publish_is_repeated_blindly);
    co_return Cause{};
  }
  if (written.status != TESSERA_CONFLICT) co_return written;
  if (!batch.is_in_doubt) {
    batch.offers.clear();
    co_return batch.is_crowded ? co_await write_pages(ring, batch.head, deadline) : Cause{};
  }
  // That write has changed nothing, and has settled the one in doubt.
  const Cause found = co_await look_for_entry(batch);
  if (found.status == TESSERA_OK) end_batch(batch, {});
  if (found.status != TESSERA_ABSENT) co_return found;
  batch.is_in_doubt = false;
  co_return Cause{};
}

tessera_action Publisher::plan(void* context, tessera_item* item) {
  Ring& ring = *static_cast<Ring*>(context);
  Batch& batch = ring.batch;
  std::optional<RingRun> run = RingRun::decode(bytes(item->value));
  if (item->present == 0 || !run) run = RingRun{.life = ring.owner.host_.new_id()};
  if (run->life == ring.paged.life && ring.paged.number > run->first && ring.paged.number <= run->next())
    run = run->part(ring.paged.number, run->next());
  batch.is_crowded = run->entries.size() >= kMostEntries;
  if (batch.is_in_doubt || batch.is_void || batch.is_crowded || ring.owner.needs_body(batch)) {
    batch.head = bytes(item->value);
    return TESSERA_KEEP;
  }
  batch.offers.push_back({run->life, run->next()});
  run->entries.push_back({batch.id, static_cast<uint32_t>(batch.body.size()), batch.body});
  batch.head = run->encode();
  item->value = {batch.head.data(), batch.head.size()};
  return TESSERA_WRITE;
}

// TESSERA_ABSENT if the ring that the last plan was shown lacks the batch's entry.
Task<Cause> Publisher::look_for_entry(const Batch& batch) {
  const OwnedRun head{RingRun::decode(batch.head).value_or(RingRun{}), {}};
  for (const RingPosition offer : batch.offers) {
    // Subscribers may have got it from a ring that has since been lost.
    if (offer.life != head.life) co_return kRingLost;
    if (offer.number >= head.next()) continue;
    OwnedRun run;
    if (const Cause cause = co_await read_entries(host_, head, offer.number, run); cause.status != TESSERA_OK)
      co_return cause;
    if (run.entries.front().id == batch.id) {
      TESSERA_PROBE("publish in doubt was applied");
      co_return Cause{};
    }
  }
  co_return kAbsent;
}

// The head has been the ring's value. So whoever writes one of its pages writes the same bytes.
Task<Cause> Publisher::write_pages(Ring& ring, std::string head, Time deadline) {
  const RingRun run = RingRun::decode(head).value_or(RingRun{});
  for (uint64_t first = run.first; first + kEntriesInAPage <= run.next(); first += kEntriesInAPage) {
    const RingPosition end{run.life, first + kEntriesInAPage};
    const auto is_known = [&] { return ring.paged.life == end.life && ring.paged.number >= end.number; };
    if (is_known()) continue;
    const std::string page = run.part(first, end.number).encode();
    std::string key = page_key(run.life, first / kEntriesInAPage);
    const Cause cause = co_await host_.put(key, page, kMessagesLast, deadline);
    if (cause.status != TESSERA_OK) co_return harmless(cause);
    note_leftover(std::move(key), page.size());
    if (!is_known()) ring.paged = end;
  }
  co_return Cause{};
}

Task<> Publisher::write_pages_aside(Ring& ring, std::string head) {
  co_await write_pages(ring, std::move(head), host_.usual_deadline());
}

void Publisher::note_leftover(std::string key, uint64_t value_bytes) {
  const Time now = host_.env.now();
  const uint64_t bytes = key.size() + value_bytes;
  while (!leftovers_.empty()) {
    Leftover& oldest = leftovers_.front();
    const bool has_expired = now > oldest.stored_at + kMessagesLast;
    if (!has_expired && leftover_bytes_ + bytes <= kMostLeftoverBytes) break;
    if (!has_expired) tasks_.spawn(erase(std::move(oldest.key)));
    leftover_bytes_ -= oldest.bytes;
    leftovers_.pop_front();
  }
  leftovers_.push_back({std::move(key), bytes, now});
  leftover_bytes_ += bytes;
}

// If it fails, the key expires.
Task<> Publisher::erase(std::string key) { co_await host_.erase(key, host_.usual_deadline()); }

void Publisher::end_batch(Batch& batch, Cause cause) {
  for (Post& post : batch.posts) {
    if (post.request) host_.answer(std::move(post.request), cause);
  }
}

void Publisher::end_overdue(Ring& ring) {
  const Time now = host_.env.now();
  ring.next_deadline = Time::max();
  const auto is_overdue = [&](const Post& post) {
    if (!post.request) return false;
    if (post.request->deadline > now)
      ring.next_deadline = std::min(ring.next_deadline, post.request->deadline);
    return post.request->deadline <= now;
  };
  Batch& batch = ring.batch;
  for (Post& post : batch.posts) {
    if (!is_overdue(post)) continue;
    if (batch.offers.empty() && !TESSERA_MUTANT(refused_publish_lands)) batch.is_void = true;
    host_.answer(std::move(post.request), batch.offers.empty() ? kNoAnswer : kMayBePublished);
  }
  for (Post& post : ring.queued) {
    if (is_overdue(post)) host_.answer(std::move(post.request), kNoAnswer);
  }
  std::erase_if(ring.queued, [](const Post& post) { return !post.request; });
  // Each look goes through all that has queued.
  if (ring.next_deadline != Time::max()) ring.deadline_timer.at(std::max(ring.next_deadline, now + 1ms));
}

}  // namespace tessera
