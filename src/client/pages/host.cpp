#include "client/pages/host.h"

#include <deque>

#include "client/syncs.h"
#include "client/transaction/transactions.h"
#include "format/page_key.h"
#include "words/refusal.h"

namespace tessera {
namespace {

using collection::Page;
using collection::PageId;

constexpr size_t kMostMissedLevels = 4096;

constexpr Cause kPageLost{TESSERA_LOST,
                          "a page of the collection is lost; restore the key, put it or delete it"};

bool has_failed(const std::pair<uint32_t, std::shared_ptr<Peer>>& member) {
  const Link* link = member.second->current();
  return link != nullptr && link->failed();
}

}  // namespace

std::optional<collection::PagedHead> paged_head_in(const Reading& reading) {
  const KeyContents& contents = reading.contents;
  return contents.present && contents.type != TESSERA_STRING ? collection::PagedHead::in(contents.value)
                                                             : std::nullopt;
}

PageHost::PageHost(Engine& engine, Cluster& its_cluster, Syncs& syncs)
    : cluster(its_cluster),
      env(cluster.env()),
      thresholds{cluster.settings().page_bytes},
      cache(cluster.settings().page_cache != nullptr
                ? cluster.settings().page_cache
                : std::make_shared<collection::PageCache>(cluster.settings().page_cache_bytes)),
      engine_(engine),
      syncs_(syncs) {}

Task<Reading> PageHost::read(Bytes key, Time deadline) {
  Readings readings;
  co_await engine_.transactions().resolver().read_all({&key, 1}, {deadline}, readings);
  co_return std::move(readings.front());
}

Task<> PageHost::fetch(Bytes name, PageId id, Time deadline, Fetch& result) {
  result = {{}, cache->share(id)};
  if (result.page) co_return;
  const auto [place, is_new] = flights_.try_emplace(id);
  if (is_new) place->second = std::make_shared<Flight>(Signal(env));
  const std::shared_ptr<Flight> flight = place->second;
  if (is_new) tasks_.spawn(fly(key_of_page(name, id.level, id.number), id, flight));
  while (!flight->result && env.now() < deadline) co_await flight->landed.wait_at_most(deadline - env.now());
  result = flight->result.value_or(Fetch{kNoAnswer});
}

Task<PageHost::Fetch> PageHost::read_page(std::string key, PageId id) {
  const RequestBudget::Breadth breadth(engine_.budget(), 2);
  const Reading found = co_await read(key, usual_deadline());
  Fetch result{found.cause};
  try {
    if (found.cause.status == TESSERA_OK)
      result.page =
          std::make_shared<Page>(id, std::string(found.contents.present ? found.contents.value : ""));
  } catch (const Overrun&) {
    result.cause = kPageLost;
  }
  const std::pair level(id.level.low, id.level.high);
  if (result.cause.status == TESSERA_LOST) {
    if (missed_.size() >= kMostMissedLevels) missed_.clear();
    missed_[level] = id.number;
  } else if (const auto missed = missed_.find(level);
             result.page && missed != missed_.end() && missed->second == id.number) {
    missed_.erase(missed);
  }
  co_return result;
}

Task<> PageHost::fly(std::string key, PageId id, std::shared_ptr<Flight> flight) {
  flight->result = co_await read_page(std::move(key), id);
  if (flight->result->page) cache->add(flight->result->page, now_ms());
  flights_.erase(id);
  flight->landed.notify();
}

Task<> PageHost::look_for(Bytes name, PageId id, Cause& failure) {
  const Fetch result = co_await read_page(key_of_page(name, id.level, id.number), id);
  if (!result.page) failure = {result.cause.status, result.cause.message};
}

std::optional<PageId> PageHost::missed_page_of(const collection::PagedHead& head) const {
  for (const collection::Level& level : head.levels) {
    if (const auto missed = missed_.find({level.id.low, level.id.high}); missed != missed_.end())
      return PageId{level.id, missed->second};
  }
  return std::nullopt;
}

Task<Cause> PageHost::write(std::unique_ptr<Submission> request, Time deadline) {
  Countdown countdown{1, Signal(env)};
  Errand errand{&countdown};
  request->errand = &errand;
  request->internal = request->is_own = true;
  request->submitted = env.now();
  request->deadline = deadline;
  engine_.budget().charge(*request);
  engine_.start(std::move(request));
  co_await countdown.zero.wait();
  co_return errand.cause;
}

Task<> PageHost::put(Bytes name, std::shared_ptr<const Page> page, int64_t expiry_ms, Cause& failure) {
  const std::string key = key_of_page(name, page->id.level, page->id.number);
  cache->add(page, now_ms());
  for (const Time deadline = usual_deadline(); env.now() < deadline;) {
    auto request = std::make_unique<Submission>(
        TESSERA_PUT, 0, Record{.expires_at_ms = expiry_ms, .key = key, .value = page->stored()},
        KeyHash(key, cluster.geometry().hash_seed));
    request->expires_at_ms = expiry_ms;
    const Cause cause = co_await write(std::move(request), deadline);
    if (cause.status == TESSERA_UNKNOWN) continue;
    if (cause.status != TESSERA_OK) failure = cause;
    co_return;
  }
  failure = kNoPagesInTime;
}

Task<Cause> PageHost::update(Bytes key, tessera_update_fn function, void* context, Room room) {
  for (const Time deadline = usual_deadline();;) {
    auto request = std::make_unique<Submission>(TESSERA_UPDATE, 0, Record{.key = key},
                                                KeyHash(key, cluster.geometry().hash_seed));
    request->update = function;
    request->update_context = context;
    request->keeps_expiry = true;
    request->only_empties = room == Room::kAlways;
    Cause cause = co_await write(std::move(request), deadline);
    if (cause.status < kLacksPages) co_return cause;
    if (env.now() >= deadline) co_return kOutrun;
    Resolver& resolver = engine_.transactions().resolver();
    std::optional<TransactionId> lost;
    cause = co_await (cause.status == kCrowded ? resolver.sweep(key, deadline, 0ms)
                                               : resolver.clear(key, {deadline}, lost));
    if (cause.status != TESSERA_OK) co_return cause;
  }
}

Task<bool> PageHost::sync(Bytes name) {
  if (!may_archive(name) || TESSERA_MUTANT(pages_skip_the_archive)) co_return true;
  Countdown countdown{1, Signal(env)};
  Errand errand{&countdown};
  syncs_.start({.key = std::string(name),
                .submitted = env.now(),
                .deadline = usual_deadline(),
                .since = engine_.abandoned().loss_marks().mark(),
                .all_shards = true,
                .only_answered = true,  // The others may be waiting for the merge that syncs here.
                .errand = &errand},
               {name, cluster.geometry().hash_seed});
  if (countdown.left > 0) co_await countdown.zero.wait();
  // It is invalid if the key turns out not to be archived.
  co_return errand.cause.status == TESSERA_OK || errand.cause.status == TESSERA_INVALID;
}

bool PageHost::may_archive(Bytes name) {
  return cluster.may_archive({name, cluster.geometry().hash_seed}, name);
}

bool PageHost::is_archived(Bytes name) {
  if (TESSERA_MUTANT(late_view_passes_for_archived)) return may_archive(name);
  const Shard* owner = cluster.shard(cluster.shard_of({name, cluster.geometry().hash_seed}));
  return owner != nullptr && !owner->view_is_behind() && owner->view().spec.archiving.keeps(name);
}

const Shard* PageHost::shard_with_old_view(Bytes name) const {
  const Shard* shard = cluster.shard(cluster.shard_of({name, cluster.geometry().hash_seed}));
  return shard != nullptr && shard->view_is_behind() ? shard : nullptr;
}

// This client's own connections often show a crash before any view does.
uint64_t PageHost::trouble(Bytes name) const {
  const Shard* shard = cluster.shard(cluster.shard_of({name, cluster.geometry().hash_seed}));
  if (shard == nullptr) return cluster.trouble();
  const size_t failed = std::ranges::count_if(shard->members_up(), has_failed);
  const size_t down = shard->view().members.size() - shard->members_up().size();
  const bool may_be_too_many = failed > 0 && failed + down > cluster.geometry().m;
  return cluster.trouble() + (may_be_too_many ? mix(~shard->view().revision) | 1 : 0);
}

Task<> PageHost::redial(Bytes name) const {
  if (trouble(name) == cluster.trouble()) co_return;
  const Shard& shard = *cluster.shard(cluster.shard_of({name, cluster.geometry().hash_seed}));
  std::deque<Signs> signs;
  Round round;
  for (const auto& member : shard.members_up()) {
    if (has_failed(member)) shard.read_signs(round, member.second->link(), signs.emplace_back());
  }
  co_await round;
}

int64_t PageHost::now_ms() const { return cluster.peers().sender().clock().unix_ms(env.now()); }

Time PageHost::usual_deadline() const {
  return env.now() + std::max<Duration>(cluster.settings().timeout, kTidyUpLimit);
}

Word PageHost::new_id() { return engine_.transactions().resolver().new_id().word; }

}  // namespace tessera
