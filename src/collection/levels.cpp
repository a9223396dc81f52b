#include "collection/levels.h"

namespace tessera::collection {
namespace {

// A merge takes at least three levels, the last of which is at most twice as large as the others together.
// Each further level costs a search more than merging it costs the writer.
constexpr size_t kLeastMerged = 3;
constexpr uint64_t kMostGrowth = 2;
// All levels are merged once they hold so many entries for each that is left.
constexpr uint64_t kMostStoredForEach = 3;
// With more, changes stay in the head, whose limit then holds the writers back until merges have caught up.
constexpr size_t kMostLevels = 40;

// Writes what takes an index from the state after the changes `then` to that after the changes `now`.
void subtract(Order order, Run now, Run then, RunWriter& writer) {
  size_t at = 0;
  for (size_t old = 0; old < then.size(); ++old) {
    const Key key = key_of(order, entry_of(then[old]));
    const auto compare = [&] { return key_of(order, entry_of(now[at])) <=> key; };
    while (at < now.size() && now[at] != then[old] && std::is_lt(compare())) ++at;
    if (at == now.size() || (now[at] != then[old] && std::is_gt(compare()))) {
      // Only a removal of what the changes have added leaves no trace in them.
      writer.insert(at, {bytes_of(Mark::kRemoves), stub_of(order, entry_of(then[old]))});
      continue;
    }
    writer.drop({at, at + 1});
    const std::optional<Mark> mark = mark_for(now[at], weight_of(now[at]) - weight_of(then[old]));
    if (mark && now[at] != then[old]) writer.insert(at, {bytes_of(*mark), entry_of(now[at])});
    ++at;
  }
}

Span levels_of(const PagedHead& head, const Claim& claim) {
  const size_t first = std::ranges::find(head.levels, claim.newest, &Level::id) - head.levels.begin();
  return claim.levels == 0 ? Span{} : Span{first, std::min(first + claim.levels, head.levels.size())};
}

}  // namespace

bool Thresholds::is_long(Bytes head) const {
  const std::optional<PagedHead> paged = PagedHead::in(head);
  return paged ? paged->change_bytes() > change_bytes()
               : head.starts_with(kWhole) && head.size() > whole_bytes();
}

std::string to_paged(tessera_type type, Run whole) {
  PagedHead head;
  std::vector<std::string> labelled;
  for (size_t at = 0; type == TESSERA_LIST && at < whole.size(); ++at)
    labelled.push_back(label_of({kMiddleLabel + at}).append(whole[at]));
  std::vector<std::pair<Key, Bytes>> sorted(whole.size());
  const auto order_entries = [&](size_t index) {
    for (size_t at = 0; at < whole.size(); ++at) {
      const Bytes entry = labelled.empty() ? whole[at] : labelled[at];
      sorted[at] = {key_of(order_of(type, index), entry), entry};
    }
    std::ranges::sort(sorted);
  };
  order_entries(0);
  head.summary = {whole.size(), sorted.front().first.number, sorted.back().first.number};
  return head.encode(0, [&](size_t index, RunWriter& writer) {
    if (index >= indexes_of(type)) return;
    if (index > 0) order_entries(index);
    for (const auto& [key, entry] : sorted) writer.add({bytes_of(Mark::kAdds), entry});
  });
}

bool should_flush(const PagedHead& head, Thresholds thresholds) {
  return head.change_bytes() > thresholds.change_bytes() && head.levels.size() < kMostLevels &&
         std::ranges::count(head.claims, 0, &Claim::levels) == 0;
}

Span choose_merge(const PagedHead& head) {
  const size_t count = head.levels.size();
  boost::container::small_vector<bool, 16> is_claimed(count, false);
  for (const Claim& claim : head.claims) {
    const Span taken = levels_of(head, claim);
    for (size_t level = taken.first; level < taken.end; ++level) is_claimed[level] = true;
  }
  uint64_t stored = 0;
  for (const Level& level : head.levels) stored += level.trees[0].entries;
  if (count > 1 && std::ranges::count(is_claimed, true) == 0 &&
      stored > kMostStoredForEach * head.summary.count)
    return {0, count};
  for (size_t first = 0; first < count; ++first) {
    Span chosen;
    uint64_t newer_bytes = 0;
    for (size_t last = first; last < count && !is_claimed[last]; newer_bytes += head.levels[last++].bytes) {
      if (last + 1 - first >= kLeastMerged && head.levels[last].bytes <= kMostGrowth * newer_bytes)
        chosen = {first, last + 1};
    }
    if (chosen.size() > 0) return chosen;
  }
  return {};
}

std::string name_level(tessera_type type, PagedHead head, const Level& level, const PagedHead& flushed) {
  const auto claim = std::ranges::find(head.claims, level.id, &Claim::id);
  const Span merged = levels_of(head, *claim);
  const bool is_flush = claim->levels == 0;
  head.claims.erase(claim);
  const auto place = head.levels.erase(head.levels.begin() + static_cast<ptrdiff_t>(merged.first),
                                       head.levels.begin() + static_cast<ptrdiff_t>(merged.end));
  if (level.pages > 0) head.levels.insert(place, level);
  return head.encode(0, [&](size_t index, RunWriter& writer) {
    if (is_flush) subtract(order_of(type, index), head.changes[index], flushed.changes[index], writer);
  });
}

// ---- Writing ----

void LevelWriter::begin_tree(size_t index, Order order) {
  index_ = index;
  order_ = order;
  position_ = weight_ = 0;
  level_.trees[index].first_leaf = static_cast<uint32_t>(level_.pages);
}

void LevelWriter::add(Mark mark, Bytes entry) {
  // Each row of branches must have fewer pages than the one below, however long the keys are.
  const size_t least = order_ == Order::kBranch ? 2 : 1;
  if (run_ && run_->size() >= least && run_->bytes() + entry.size() > page_bytes_) end_page();
  if (!run_) {
    page_ = Page::heading(order_, position_, weight_);
    page_.reserve(page_bytes_ + sizeof(Branch));
    run_.emplace(page_);
    const Key key = key_of(order_, entry);
    const uint64_t position = order_ == Order::kBranch ? load<Branch>(entry.data()).position : position_;
    branches_.emplace_back(bytes_of(Branch{key.number, position, level_.pages})).append(key.rest);
  }
  run_->add({bytes_of(mark), entry});
  ++position_;
  weight_ += static_cast<int>(mark);
}

void LevelWriter::end_page() {
  if (!run_) return;
  run_->finish();
  run_.reset();
  level_.bytes += page_.size();
  if (page_.size() < page_.capacity() / 2) page_.shrink_to_fit();
  pages.push_back(
      std::make_shared<Page>(PageId{level_.id, static_cast<uint32_t>(level_.pages++)}, std::move(page_)));
}

void LevelWriter::end_tree() {
  end_page();
  Tree& tree = level_.trees[index_];
  tree.entries = position_;
  tree.leaves = static_cast<uint32_t>(branches_.size());
  for (order_ = Order::kBranch; branches_.size() > 1; ++tree.height) {
    for (const std::string& branch : std::exchange(branches_, {})) add(Mark::kReplaces, branch);
    end_page();
  }
  tree.root = static_cast<uint32_t>(level_.pages - branches_.size());
  branches_.clear();
}

// ---- Merging ----

void TreeMerger::feed(size_t tree, std::shared_ptr<const Page> leaf) {
  const Key key = leaf ? leaf->key(0) : Key{};
  const bool has_ended = leaf == nullptr;
  sources_[tree] = {std::move(leaf), 0, key, has_ended};
}

std::optional<size_t> TreeMerger::merge(LevelWriter& writer, size_t most_pages) {
  while (writer.pages.size() < most_pages) {
    const Source* least = nullptr;
    for (const Source& source : sources_) {
      if (source.has_ended) continue;
      if (!source.leaf || source.at == source.leaf->run.size()) return &source - sources_.data();
      if (least == nullptr || source.key < least->key) least = &source;
    }
    if (least == nullptr) break;
    const Key key = least->key;
    const Bytes newest = least->leaf->run[least->at];
    int weight = 0;
    for (Source& source : std::span(sources_).subspan(least - sources_.data())) {
      if (source.has_ended || source.key != key) continue;
      weight += weight_of(source.leaf->run[source.at]);
      if (++source.at < source.leaf->run.size()) source.key = source.leaf->key(source.at);
    }
    if (const std::optional<Mark> mark = mark_for(newest, weight)) writer.add(*mark, entry_of(newest));
  }
  return std::nullopt;
}

}  // namespace tessera::collection
