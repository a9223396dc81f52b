#include "gateway/census.h"

namespace tessera::gateway {
namespace {

constexpr Duration kBetweenCensuses = 5s;
constexpr Duration kBetweenLooks = 250ms;

}  // namespace

LatestCensus::LatestCensus(net::Loop& loop, TakeCensus take) : loop_(loop), take_(std::move(take)) {
  if (take_) task_.spawn(keep_fresh());
}

std::optional<Census> LatestCensus::ask() {
  is_wanted_ = true;
  const std::scoped_lock lock(mutex_);
  return latest_;
}

Task<> LatestCensus::keep_fresh() {
  for (;; co_await sleep_for(loop_, kBetweenCensuses)) {
    while (!is_wanted_.exchange(false)) co_await sleep_for(loop_, kBetweenLooks);
    const std::optional<Census> census = co_await take_(loop_);
    const std::scoped_lock lock(mutex_);
    latest_ = census;
  }
}

}  // namespace tessera::gateway
