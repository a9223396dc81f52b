#include "gateway/execute/unsettled.h"

#include <algorithm>
#include <ranges>

namespace tessera::gateway {
namespace {

constexpr size_t kMostListedKeys = 256;
constexpr size_t kCrowd = 32;

}  // namespace

UnsettledKeys::Hold::Hold(UnsettledKeys& all, uint64_t connection, const Keys& keys, Terms terms)
    : all_(all), connection_(connection), terms_(terms) {
  keys_.reserve(keys.size());
  for (const Key key : keys) keys_.emplace_back(key, keys_.size());
  std::ranges::sort(keys_);
  const std::scoped_lock lock(all_.mutex_);
  enter();
  ++all_.count_;
}

UnsettledKeys::Hold::~Hold() {
  const std::scoped_lock lock(all_.mutex_);
  withdraw();
  --all_.count_;
}

bool UnsettledKeys::Hold::has(Key key) const {
  const auto found = std::ranges::lower_bound(keys_, std::pair(key, released_.load()));
  return found != keys_.end() && found->first == key;
}

void UnsettledKeys::Hold::enter() {
  if (keys_.size() > kMostListedKeys) {
    all_.large_.insert(this);
  } else {
    for (const Key key : std::views::keys(keys_)) all_.by_key_.emplace(key, terms_.since, this);
  }
}

void UnsettledKeys::Hold::withdraw() {
  if (all_.large_.erase(this) > 0) return;
  for (const Key key : std::views::keys(keys_)) all_.by_key_.erase({key, terms_.since, this});
}

void UnsettledKeys::Hold::tighten(Terms terms) {
  terms = {std::min(terms.since, terms_.since), std::min(terms.since_in_a_crowd, terms_.since_in_a_crowd),
           terms.bars_reads || terms_.bars_reads};
  if (terms == terms_) return;
  const std::scoped_lock lock(all_.mutex_);
  withdraw();
  terms_ = terms;
  enter();
}

void UnsettledKeys::Hold::yield_all_but(const Keys& kept) {
  const std::scoped_lock lock(all_.mutex_);
  if (!kept_) kept_.emplace();
  kept_->insert(kept.begin(), kept.end());
}

bool UnsettledKeys::Hold::stand_firm() {
  const std::scoped_lock lock(all_.mutex_);
  kept_.reset();
  return !is_overtaken_;
}

bool UnsettledKeys::admit(std::span<const Key> keys, const Asker& asker) {
  const std::scoped_lock lock(mutex_);
  std::vector<Hold*> yielding;
  const auto passes = [&](Hold& hold, Key key) {
    if (hold.connection_ == asker.connection || hold.terms_.since >= asker.turn || hold.is_overtaken_ ||
        !hold.has(key))
      return true;
    if (!asker.writes && !hold.terms_.bars_reads) return true;
    yielding.push_back(&hold);
    return hold.kept_ && !hold.kept_->contains(key);
  };
  const auto is_free = [&](Key key) {
    const auto first = by_key_.lower_bound({key, Time::min(), nullptr});
    const auto last = by_key_.lower_bound({key, Time::max(), nullptr});
    const bool is_crowded = std::ranges::next(first, kCrowd, last) != last;
    return std::all_of(first, by_key_.lower_bound({key, asker.turn, nullptr}),
                       [&](const auto& each) {
                         Hold& hold = *std::get<Hold*>(each);
                         return (is_crowded && hold.terms_.since_in_a_crowd >= asker.turn) ||
                                passes(hold, key);
                       }) &&
           std::ranges::all_of(large_, [&](Hold* hold) { return passes(*hold, key); });
  };
  if (!asked_.empty() || !std::ranges::all_of(keys, is_free) || (asker.writes && !is_free(kEveryKey)))
    return false;
  for (Hold* hold : yielding) hold->is_overtaken_ = true;
  return true;
}

bool UnsettledKeys::is_settling(Key key) {
  const std::scoped_lock lock(mutex_);
  const auto first = by_key_.lower_bound({key, Time::min(), nullptr});
  return first != by_key_.end() && std::get<Key>(*first) == key && std::get<Time>(*first) == Time::min();
}

bool UnsettledKeys::holds_any_before(Time turn) {
  const std::scoped_lock lock(mutex_);
  const auto is_earlier = [&](const Hold* hold) { return hold->terms_.since < turn; };
  return std::ranges::any_of(large_, is_earlier) ||
         std::any_of(by_key_.lower_bound({kFlushes + 1, Time::min(), nullptr}), by_key_.end(),
                     [&](const auto& each) { return is_earlier(std::get<Hold*>(each)); });
}

void UnsettledKeys::ask_all_threads() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [thread, ask] : threads_) {
    if (!asked_.insert(thread).second) continue;
    ++count_;
    ask();
  }
}

void UnsettledKeys::join(std::function<void()> ask) {
  const std::scoped_lock lock(mutex_);
  threads_[std::this_thread::get_id()] = std::move(ask);
}

void UnsettledKeys::answer() {
  const std::scoped_lock lock(mutex_);
  count_ -= asked_.erase(std::this_thread::get_id());
}

void UnsettledKeys::leave() {
  const std::scoped_lock lock(mutex_);
  threads_.erase(std::this_thread::get_id());
  count_ -= asked_.erase(std::this_thread::get_id());
}

}  // namespace tessera::gateway
