#include "collection/page.h"

#include "words/refusal.h"

namespace tessera::collection {
namespace {

constexpr size_t kHeadingBytes = sizeof(Order) + (2 * sizeof(uint64_t));
// Other clients' merges leave pages here that nothing names any more.
constexpr int64_t kLongestIdleMs = 60'000;

}  // namespace

Page::Page(PageId its_id, std::string stored)
    : id(its_id), stored_(std::move(stored)), order_(static_cast<Order>(stored_[0])) {
  if (stored_.size() < kHeadingBytes || order_ > Order::kBranch) refuse_form();
  position = load<uint64_t>(&stored_[sizeof(Order)]);
  weight_ = load<int64_t>(&stored_[sizeof(Order) + sizeof position]);
  run = Run(Bytes(stored_).substr(kHeadingBytes));
  if (run.empty()) refuse_form();
  numbers_.resize(run.size());
  weights_.resize(run.size() + 1);
  for (size_t at = 0; at < run.size(); ++at) {
    numbers_[at] = key_of(order_, entry_of(run[at])).number;
    weights_[at + 1] = weights_[at] + weight_of(run[at]);
  }
  if (order_ == Order::kBranch) first_child_ = branch(0).page;
  least_ = numbers_.front();
  spread_ = static_cast<double>(run.size() - 1) / (static_cast<double>(numbers_.back() - least_) + 1);
  // A level of one page has a row of the cache to itself.
  constexpr size_t kOverheadBytes = 1024;
  held_bytes_ = kOverheadBytes + stored_.size() + bytes_in(numbers_).size() + bytes_in(weights_).size();
}

std::string Page::heading(Order order, uint64_t position, int64_t weight) {
  return std::string(bytes_of(order)).append(bytes_of(position)).append(bytes_of(weight));
}

// The time goes on fetching cache lines, and hashes are spread evenly. So a search starts from here.
size_t Page::guess(uint64_t number) const {
  const double place = number > least_ ? static_cast<double>(number - least_) * spread_ : 0;
  return static_cast<size_t>(std::min(place, static_cast<double>(numbers_.size() - 1)));
}

void Page::prefetch_for(uint64_t number) const {
  constexpr size_t kInALine = 8;
  const size_t at = guess(number);
  for (const size_t near : {at - std::min(at, kInALine), at, std::min(at + kInALine, numbers_.size() - 1)})
    __builtin_prefetch(&numbers_[near]);
  __builtin_prefetch(&weights_[at]);
}

size_t Page::count_before(const Key& key, bool through) const {
  size_t low = guess(key.number);
  size_t high = low + 1;
  for (size_t step = 4; low > 0 && numbers_[low] >= key.number; step *= 2)
    high = std::exchange(low, low - std::min(step, low));
  for (size_t step = 4; high < run.size() && numbers_[high] < key.number; step *= 2)
    low = std::exchange(high, std::min(high + step, run.size()));
  const size_t first =
      low + count_leading(high - low, [&](size_t i) { return numbers_[low + i] < key.number; });
  const auto is_before = [&](size_t i) {
    if (first + i >= run.size() || numbers_[first + i] != key.number) return false;
    const int order = rest_of(order_, entry_of(run[first + i])).compare(key.rest);
    return through ? order <= 0 : order < 0;
  };
  if (!is_before(0)) return first;
  return first + (is_before(1) ? count_leading(run.size() - first, is_before) : 1);
}

Branch Page::branch(size_t at) const {
  const Bytes entry = entry_of(run[at]);
  if (order_ != Order::kBranch || entry.size() < sizeof(Branch)) refuse_form();
  return load<Branch>(entry.data());
}

const std::shared_ptr<const Page>* PageCache::place_of(PageId id) const {
  const auto row = rows_.find(row_of(id));
  const auto* place = row != rows_.end() ? &row->second.pages[id.number % Row::kPages] : nullptr;
  return place != nullptr && *place ? place : nullptr;
}

const Page* PageCache::prefetch(PageId id) {
  recent_.resize(kRecentRows);
  auto& [row_id, row] = recent_[recent_place(row_of(id))];
  if (row == nullptr || row_id != row_of(id)) {
    const auto found = rows_.find(row_of(id));
    if (found == rows_.end()) return nullptr;
    row_id = found->first;
    row = &found->second;
  }
  const Page* page = row->pages[id.number % Row::kPages].get();
  if (page == nullptr) return nullptr;
  __builtin_prefetch(page);
  __builtin_prefetch(&page->run);
  return page;
}

void PageCache::use(const Page& page) {
  if (page.last_run_ == run_) return;
  expect_bytes(page.held_bytes());
  page.last_run_ = run_;
  run_bytes_ += page.held_bytes();
}

const Page* PageCache::find(PageId id) {
  const Page* page = prefetch(id);
  if (page != nullptr) use(*page);
  return page;
}

void PageCache::expect_bytes(uint64_t bytes) const {
  if (run_bytes_ + bytes > most_bytes_ / 2)
    throw Overrun(
        "ERR the command would read more pages than half of `page_cache_bytes` holds; take it in parts");
}

Want& PageCache::want(Bytes name) {
  const auto found = std::ranges::find(wants_, name, &Want::name);
  return found != wants_.end() ? *found : wants_.emplace_back(std::string(name));
}

std::shared_ptr<const Page> PageCache::share(PageId id) const {
  const auto* found = place_of(id);
  return found != nullptr ? *found : nullptr;
}

void PageCache::add(std::shared_ptr<const Page> page, int64_t now_ms) {
  const PageId id = page->id;
  if (place_of(id) != nullptr) return;
  bytes_ += page->held_bytes();
  for (; !line_.empty(); line_.pop_front()) {
    const Place first = line_.front();
    const auto* found = place_of(first.id);
    if (found == nullptr) continue;
    if (bytes_ <= most_bytes_ && now_ms < first.since_ms + kLongestIdleMs) break;
    if ((*found)->last_run_ == first.last_run) {
      drop(first.id);
    } else {
      line_.push_back({first.id, (*found)->last_run_, now_ms});
    }
  }
  line_.push_back({id, page->last_run_, now_ms});
  Row& row = rows_[row_of(id)];
  row.pages[id.number % Row::kPages] = std::move(page);
  ++row.count;
}

void PageCache::drop(PageId id) {
  if (place_of(id) == nullptr) return;
  const auto row = rows_.find(row_of(id));
  bytes_ -= std::exchange(row->second.pages[id.number % Row::kPages], nullptr)->held_bytes();
  if (--row->second.count > 0) return;
  if (!recent_.empty()) recent_[recent_place(row->first)] = {};
  rows_.erase(row);
}

}  // namespace tessera::collection
