#include "client/engine/operation.h"

#include "base/check.h"
#include "client/engine/engine.h"

namespace tessera {

void Operation::resume() {
  if (job_.abandoned) return end(job_.delay);
  if (shard_ == nullptr) shard_ = cluster_.shard(shard_number_);
  if (shard_ == nullptr) return engine_.park(*this, nullptr);
  const std::shared_ptr<Route>& route = shard_->route(job_.begin, use_);
  if (!route) return retry();
  if (job_.delay.kind == kNoKeeper.kind) job_.delay = kNoAnswer;
  if (route != route_) route_ = route;
  if (job_.needs_time && !cluster_.time().is_known(job_.begin.time))
    return detour_then(await_time(), &Operation::resume);
  job_.needs_time = false;
  look_up();
}

void Operation::note_wait() {
  if (job_.delay.kind == kNoAnswer.kind && shard_ != nullptr && shard_->lacks_a_keeper())
    job_.delay = kNoKeeper;
}

void Operation::retry() { engine_.park(*this, route_); }

void Operation::on_round_end() {
  ++cluster_.stats().round_trips;
  go_on_if(!needs_epoch_ || shard_->home_shows_epoch(*route_, signs_));
}

Task<bool> Operation::sleep(Duration pause) {
  co_await sleep_for(cluster_.env(), pause);
  co_return true;
}

Task<bool> Operation::await_time() {
  TESSERA_PROBE("time awaited");
  job_.delay = kNoTime;
  while (job_.needs_time && !job_.abandoned && !cluster_.time().is_known(job_.begin.time))
    co_await cluster_.time().ask();
  job_.delay = kNoAnswer;
  co_return true;
}

void Operation::spawn(Task<> task) { engine_.spawn(std::move(task)); }

}  // namespace tessera
