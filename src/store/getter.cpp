#include "store/getter.h"

#include "base/check.h"
#include "store/write.h"

namespace tessera {
namespace {

constexpr Shard::Trust kLease = Shard::Trust::kLease;

// A shard that a batch reads, and what its home showed behind all of the batch's READs.
struct Visit {
  Shard* shard;
  std::shared_ptr<Route> route;
  Signs signs;
  bool current = false;
};

}  // namespace

struct Getter::Get {
  Job* job;
  Visit* visit = nullptr;
  Shard* shard;
  Sighting seen;
  Word word;                         // The remembered slot, or else
  std::unique_ptr<Buckets> buckets;  // all that the key may be in,
  uint32_t next_candidate = 0;       // of which so many have been looked at.
  RecordRead read;
  Get* next = nullptr;  // Whose record is on the same server.

  // Moves `seen` to the next slot that has the key's fingerprint.
  bool advance(const Route& route) {
    while (next_candidate < (buckets ? buckets->size() : 1)) {
      seen = buckets ? (*buckets)[next_candidate] : Sighting{seen.index, route.loaded(word)};
      ++next_candidate;
      if (may_hold(seen.slot, job->hash) && seen.slot.intact()) return true;
    }
    return false;
  }
};

// The gets of one turn whose shards have one home. A server that is silent holds up no other's.
struct Getter::Batch : Pooled {
  explicit Batch(Peer* its_home) : home(its_home) {}

  Peer* home;
  PooledVector<Get> gets;
};

Getter::Getter(Cluster& cluster, Done done)
    : cluster_(cluster), done_(std::move(done)), start_timer_(cluster.env(), [this] { start(); }) {}
Getter::~Getter() = default;

void Getter::add(Job& job) {
  if (waiting_.empty()) start_timer_.soon();
  waiting_.push_back(&job);
}

void Getter::start() {
  boost::container::small_vector<std::unique_ptr<Batch>, 4> batches;
  const size_t count = waiting_.size();
  for (size_t i = 0; i < count; ++i) {
    Job& job = *waiting_[i];
    Shard* shard = cluster_.shard(job.hash.shard(cluster_.geometry().shards));
    if (job.abandoned()) {
      done_(job, job.delay);
    } else if (shard == nullptr || !shard->route()) {
      tasks_.spawn(retry_later(job, shard, nullptr));
    } else {
      Peer* home = shard->route()->home().peer;
      auto batch = std::ranges::find(batches, home, &Batch::home);
      if (batch == batches.end()) {
        batch = batches.insert(batch, std::make_unique<Batch>(home));
        (*batch)->gets.reserve(count / batches.size());
      }
      (*batch)->gets.push_back({.job = &job, .shard = shard});
    }
  }
  waiting_.erase(waiting_.begin(), waiting_.begin() + static_cast<ptrdiff_t>(count));
  if (!waiting_.empty()) start_timer_.soon();
  for (auto& batch : batches) tasks_.spawn(look_up(std::move(batch)));
}

Task<> Getter::look_up(std::unique_ptr<Batch> batch) {
  Hints& hints = cluster_.hints();
  Link& home = batch->home->link();
  PooledVector<Visit> visits;
  visits.reserve(std::min<size_t>(batch->gets.size(), cluster_.geometry().shards));

  Round round;
  for (Get& get : batch->gets) {
    const Job& job = *get.job;
    const auto visit = std::ranges::find(visits, get.shard, &Visit::shard);
    get.visit = visit != visits.end() ? &*visit : &visits.emplace_back(get.shard, get.shard->route());
    const Route& route = *get.visit->route;
    get.shard->start_confirming(get.visit->route, job.begin, kLease);
    const Hint* hint = hints.find(job.hash);
    if (hint == nullptr || hint->index >= route.layout.slots()) {
      get.buckets = std::make_unique<Buckets>();
      get.buckets->read(round, home, route, job.hash);
      continue;
    }
    get.seen = hint->sighting();
    round.read(home, route.slot_address(get.seen.index), mutable_bytes_of(get.word));
    // A batch reads its records in its second round, so that each server gets one message and not two.
    if (!cluster_.batching() && hints.value(job.hash, get.seen) == nullptr)
      get.read.start(round, *get.shard, route, get.seen.slot);
  }
  for (Visit& visit : visits) {
    if (cluster_.batching()) visit.shard->read_ahead();
    visit.shard->read_signs(round, home, visit.signs);
  }
  cluster_.stats().round_trips += batch->gets.size();
  const bool answered = co_await round;
  for (Visit& visit : visits) visit.current = visit.shard->home_shows_epoch(*visit.route, visit.signs);

  // One list for each server that has records of the batch. The home's, which is the longest, goes first.
  boost::container::small_vector<std::pair<uint32_t, Get*>, 16> lists{{0, nullptr}};
  for (Get& get : batch->gets) {
    if (!next_step_is_read(get, answered)) continue;
    const uint32_t holder = holder_of(*get.shard, get.seen.slot);
    auto list = std::ranges::find(lists, holder, &std::pair<uint32_t, Get*>::first);
    if (list == lists.end()) list = lists.emplace(list, holder, nullptr);
    get.next = std::exchange(list->second, &get);
    ++cluster_.stats().round_trips;
  }
  TaskGroup servers(cluster_.env());
  for (const auto& [holder, first] : lists) {
    if (first != nullptr) servers.spawn(read_records(first));
  }
  co_await servers.join();
}

// Takes a get as far as the home's reply allows.
bool Getter::next_step_is_read(Get& get, bool answered) {
  Fetched fetched;
  if (!get.visit->current) {
    tasks_.spawn(retry_later(*get.job, get.shard, get.visit->route.get()));
  } else if (!get.advance(*get.visit->route)) {
    conclude(get, nullptr);
  } else if (const Fetched* cached = cluster_.hints().value(get.job->hash, get.seen)) {
    ++cluster_.stats().cache_hits;
    fetched = *cached;
    conclude(get, &fetched);
  } else if (answered && get.read.finish(*get.shard, get.seen, fetched)) {
    conclude(get, &fetched);
  } else {
    return true;
  }
  return false;
}

Task<> Getter::read_records(Get* first) {
  const auto look_closer = [this](Get& get) {
    --get.next_candidate;
    const auto route = get.visit->route;
    tasks_.spawn(go_on_alone(std::move(get), route, std::nullopt));
  };
  Round round;
  for (Get** place = &first; *place != nullptr;) {
    Get& get = **place;
    if (get.read.start(round, *get.shard, *get.visit->route, get.seen.slot)) {
      place = &get.next;
      continue;
    }
    // At once, so that its READs for decoding share this round's messages.
    *place = get.next;
    look_closer(get);
  }
  const bool answered = co_await round;
  while (first != nullptr) {
    Get& get = *std::exchange(first, first->next);
    Fetched fetched;
    const bool read = answered && get.read.finish(*get.shard, get.seen, fetched);
    read ? conclude(get, &fetched) : look_closer(get);
  }
}

// `found` is the record of the slot in `seen`, or null if no slot has the key's fingerprint.
void Getter::conclude(Get& get, const Fetched* found) {
  Job& job = *get.job;
  const bool plain = found != nullptr
                         ? found->record.key == job.key && !is_expired(found->record, cluster_.env())
                         : get.buckets && get.buckets->intact();
  if (plain && get.shard->confirmed(*get.visit->route, job.begin, kLease))
    return answer(job, get.seen, found);
  const auto route = get.visit->route;
  tasks_.spawn(go_on_alone(std::move(get), route, found != nullptr ? std::optional(*found) : std::nullopt));
}

Task<> Getter::go_on_alone(Get get, std::shared_ptr<Route> route, std::optional<Fetched> found) {
  Job& job = *get.job;
  Shard& shard = *get.shard;
  bool unreadable = false;
  while (!found || found->record.key != job.key) {
    found.reset();
    if (!get.advance(*route)) break;
    const Fetch result = co_await fetch(shard, route, job, get.seen, found.emplace());
    if (result == Fetch::kChanged) co_return add(job);
    // That may be another key's record, so the rest are still worth a look.
    if (result == Fetch::kTrouble) found.reset();
    unreadable = unreadable || result == Fetch::kTrouble;
  }
  if (!found && unreadable) co_return co_await retry_later(job, &shard, route.get());
  if (!found && !get.buckets) {
    cluster_.hints().forget(job.hash);
    co_return add(job);
  }
  if (!found && !get.buckets->intact()) {
    shard.call_keeper(*route, Call::kScrub);
    job.delay = kDamagedIndex;
    co_return co_await retry_later(job, &shard, route.get());
  }
  if (!co_await shard.confirm(route, job.begin, kLease))
    co_return co_await retry_later(job, &shard, route.get());
  if (!found || !is_expired(found->record, cluster_.env()))
    co_return answer(job, get.seen, found ? &*found : nullptr);
  co_await reap(shard, job, job.key) ? add(job) : done_(job, job.delay);
}

Task<> Getter::retry_later(Job& job, Shard* shard, const Route* tried) {
  if (shard == nullptr) co_await cluster_.await_missing_shard();
  shard == nullptr || co_await ride_out(*shard, tried, job) ? add(job) : done_(job, job.delay);
}

void Getter::answer(Job& job, Sighting seen, const Fetched* found) {
  if (found != nullptr) {
    cluster_.hints().note(job.hash, seen, found->record.request_ids.empty());
    cluster_.hints().keep_value(job.hash, *found);
  }
  if (found == nullptr || found->record.ghost) return done_(job, {TESSERA_ABSENT, "the key has no value"});
  for (Submission& request : job.requests) {
    request.answer = found->bytes;
    request.result.value = {found->record.value.data(), found->record.value.size()};
    request.result.version = version_of(seen);
    request.result.expires_at_ms = found->record.expires_at_ms;
  }
  done_(job, {});
}

}  // namespace tessera
