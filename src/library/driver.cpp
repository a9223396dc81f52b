#include "library/driver.h"

#include <algorithm>
#include <array>
#include <unordered_set>

#include "collection/page.h"

namespace tessera::library {
namespace {

constexpr Duration kReopenPause = 100ms;
constexpr Duration kLongestClose = 100ms;
constexpr size_t kLargeBatch = 256;
constexpr Duration kFeedInterval = 5ms;

constexpr Cause kNeverStarted{TESSERA_UNAVAILABLE,
                              "the deadline passed before the client could start the request"};

}  // namespace

Driver::Driver(ClientSettings settings) : settings_(std::move(settings)) {
  settings_.page_cache = std::make_shared<collection::PageCache>(settings_.page_cache_bytes);
  reopen_timer_.soon();
}

Driver::~Driver() {
  reopen_timer_.cancel();
  opening_.reset();
  if (!usable() || open_state_.status != TESSERA_OK) return;
  // Any further work might call an update's function, whose context may have gone.
  if (std::ranges::any_of(running_, &Ticket::calls_back) || stubs_.any_calls_back()) return;
  guarded([&] {
    // Others would have to finish the transactions that this client has committed.
    const Time deadline = loop_.now() + kLongestClose;
    for (Time now = loop_.now(); !store_->is_tidy() && now < deadline; now = loop_.now())
      loop_.turn(deadline - now);
    store_->leave();
    loop_.run_timers();
  });
}

template <class Work>
void Driver::guarded(Work work) noexcept {
  try {
    work();
  } catch (const std::exception&) {
    broken_ = true;
    open_state_ = {TESSERA_UNAVAILABLE, kNoMemory.message};
  }
}

void Driver::discard_store() noexcept {
  opening_.reset();
  store_.reset();
  broken_ = false;
  for (Ticket& ticket : running_) ticket.lose(kNoMemory);
  ended_.move_here(running_);
  stubs_.lose_all();
  reopen_timer_.after(kReopenPause);
}

void Driver::start_opening() {
  if (!store_) store_.emplace(loop_, settings_, abandoned_);
  opening_.emplace().spawn(open());
}

Task<> Driver::open() {
  Verdict verdict = co_await store_->open();
  verdict_ = std::move(verdict);
  open_state_ = {verdict_.status, verdict_.message.c_str()};
  if (verdict_.status != TESSERA_OK) reopen_timer_.after(kReopenPause);
  feed_timer_.after(0ns);
}

Cause Driver::submit(const tessera_request& request) noexcept {
  uint64_t tag = 0;
  try {
    tag = stubs_.add(request);
  } catch (const std::bad_alloc&) {
    return kNoMemory;
  }
  Cause cause = kNoMemory;
  guarded([&] {
    if (store_->in_flight() == kLargeBatch) store_->note_starved(starvation_.take_wait(loop_.now()));
    const tessera_status status = store_->submit(request, tag);
    cause = {status, status == TESSERA_OK ? "" : store_->last_error()};
  });
  if (cause.status != TESSERA_OK) stubs_.remove(tag);
  return cause;
}

void Driver::adopt(Tickets& tickets) noexcept {
  if (!tickets.empty()) feed_timer_.soon();
  while (!tickets.empty())
    (tickets.front().writes() ? waiting_writes_ : waiting_reads_).move_here(tickets.front());
}

BusyShards Driver::feed(Tickets& waiting) {
  const Time now = loop_.now();
  const bool is_open = open_state_.status == TESSERA_OK;
  BusyShards busy = is_open ? BusyShards(store_->sharding()) : BusyShards();
  // A transaction may wait for one key's shard, and no later request may overtake it on another key.
  std::unordered_set<Bytes> awaited_keys;
  const auto must_wait = [&](const tessera_request& step) {
    return busy.has(step.key) || awaited_keys.contains({step.key.data, step.key.size});
  };
  for (auto next = waiting.begin(); next != waiting.end();) {
    Ticket& ticket = *next++;
    Cause refusal = open_state_;
    if (ticket.deadline() <= now) {
      if (refusal.status != TESSERA_UNAVAILABLE) refusal = kNeverStarted;
    } else if (is_open && std::ranges::none_of(ticket.steps(), must_wait)) {
      const tessera_status status =
          store_->submit(ticket.request(now), ticket.store_tag(), now - ticket.kept_at());
      refusal = {status, store_->last_error()};
      if (status == TESSERA_BUSY) busy.add(ticket.key());
    } else if (refusal.status != TESSERA_DENIED && refusal.status != TESSERA_INVALID) {
      refusal.status = TESSERA_BUSY;
    }
    if (refusal.status == TESSERA_OK) {
      ticket.drop_request();
      running_.move_here(ticket);
    } else if (refusal.status != TESSERA_BUSY) {
      ++(ticket.writes() ? unstarted_writes_ : unstarted_reads_);
      ticket.keep_result({.status = refusal.status, .message = refusal.message});
      ended_.move_here(ticket);
    } else if (is_open && ticket.steps().size() > 1) {
      for (const tessera_request& step : ticket.steps()) awaited_keys.emplace(step.key.data, step.key.size);
    }
  }
  return busy;
}

void Driver::run_timers() noexcept {
  if (broken_) discard_store();
  guarded([&] {
    if (holds_requests()) {
      feed(waiting_reads_);
      busy_with_writes_ = feed(waiting_writes_);
      holds_requests() ? feed_timer_.after(kFeedInterval) : feed_timer_.cancel();
    }
    loop_.run_timers();
  });
  if (broken_) discard_store();
}

void Driver::hear(Time until) noexcept {
  if (broken_) discard_store();
  guarded([&] {
    while (loop_.hear() && loop_.now() < until) {
    }
  });
}

bool Driver::turn(Limit limit) noexcept {
  if (broken_) {
    discard_store();
    limit = 0ns;
  }
  bool heard = false;
  guarded([&] { heard = loop_.turn(limit); });
  if (loop_.overslept() > 0ns && usable()) store_->note_overslept(loop_.overslept());
  if (broken_ || holds_requests()) run_timers();
  return heard;
}

bool Driver::set_dozing(bool dozing) noexcept {
  bool dozes = false;
  if (usable()) guarded([&] { dozes = store_->set_dozing(dozing); });
  return dozes;
}

Driver::Limit Driver::until_due() {
  if (broken_) return 0ns;
  const std::optional<Time> next = loop_.next_timer();
  return next ? Limit(std::max(*next - loop_.now(), 0ns)) : std::nullopt;
}

size_t Driver::unfinished() const {
  return waiting_reads_.size() + waiting_writes_.size() + (store_ ? store_->unfinished() : 0);
}

size_t Driver::take(std::span<tessera_result> results, Tickets& lent, Intake& intake) noexcept {
  if (!ended_.empty()) {
    const size_t count = ended_.lend(results, lent);
    for (const Ticket& ticket : lent) intake.remove(ticket);
    return count;
  }
  size_t count = 0;
  while (count < results.size() && stubs_.has_lost()) results[count++] = stubs_.take_lost();
  if (count == 0 && usable()) count = store_->take(results);
  for (tessera_result& result : results.first(count)) {
    if (Stubs::names_one(result.tag)) {
      const Stubs::Stub& stub = stubs_.remove(result.tag);
      result.tag = stub.tag;
      intake.remove(stub.calls_back);
    } else {
      const std::unique_ptr<Ticket> ticket(&Ticket::of(result));
      result.tag = ticket->tag();
      intake.remove(*ticket);
    }
  }
  return count;
}

void Driver::release_results() noexcept {
  if (usable()) store_->release_results();
}

Tickets& Driver::keep_results(uint64_t room) noexcept {
  std::array<tessera_result, 64> results;
  for (uint64_t kept = 0; kept < room && usable() && store_->has_results();) {
    const size_t most = std::clamp<uint64_t>((room - kept) / TESSERA_MAX_VALUE_BYTES, 1, results.size());
    for (const tessera_result& result :
         std::span(results).first(store_->take(std::span(results).first(most)))) {
      Ticket& ticket = Ticket::of(result);
      ticket.keep_result(result);
      kept += ticket.result_bytes();
      ended_.move_here(ticket);
    }
  }
  release_results();
  return ended_;
}

tessera_stats Driver::stats() const {
  tessera_stats stats = usable() && open_state_.status == TESSERA_OK ? store_->stats() : tessera_stats{};
  stats.reads += unstarted_reads_;
  stats.writes += unstarted_writes_;
  stats.failed += unstarted_reads_ + unstarted_writes_;
  stats.timeout_ms = settings_.timeout / 1ms;
  return stats;
}

Duration Driver::time_ahead() {
  std::optional<Duration> ahead;
  if (usable() && open_state_.status == TESSERA_OK) guarded([&] { ahead = store_->time_ahead(); });
  return ahead ? *ahead : loop_.wall_offset();
}

}  // namespace tessera::library
