#include "collection/index.h"

#include "words/refusal.h"

namespace tessera::collection {
namespace {

// A rank so near an end is reached by a walk from there.
constexpr size_t kNear = 128;
// After so many removals in a row, a walk looks for its next entry by rank.
constexpr size_t kMostRemovalsInARow = 128;
// A tree with so few leaves is fetched whole, which spares a round trip.
constexpr uint32_t kFewLeaves = 4;
// So many steps of a search for a rank assume that the entries are spread evenly.
constexpr int kGuesses = 8;

constexpr Run kNoEntries;

}  // namespace

// Goes through the keys of all layers, in either direction.
class Index::Walk {
 public:
  // It starts at that key, or the next in its direction.
  Walk(const Index& index, const Key& from, bool forwards) : index_(index), forwards_(forwards) {
    const Spots spots = index.seek_all(from, !forwards);
    for (size_t layer = 0; layer < spots.size(); ++layer) {
      if (Cursor cursor{layer, spots[layer]}; index.size_of(layer) > 0 && advance(cursor))
        cursors_.push_back(cursor);
    }
  }

  // The newest marked entry of the next key, or nothing at the end.
  std::optional<Bytes> next() {
    if (has_stepped_) pass_key();
    has_stepped_ = true;
    if (cursors_.empty()) return std::nullopt;
    const Cursor* best = cursors_.data();
    for (const Cursor& cursor : std::span(cursors_.data() + 1, cursors_.size() - 1)) {
      if (forwards_ ? cursor.key < best->key : best->key < cursor.key) best = &cursor;
    }
    key = best->key;
    return best->marked;
  }

  Key key;  // Of that entry.

 private:
  struct Cursor {
    size_t layer;
    Spot spot;  // Just past the entry that it shows.
    Key key;
    Bytes marked;
  };

  void pass_key() {
    for (auto cursor = cursors_.begin(); cursor != cursors_.end();)
      cursor = cursor->key != key || advance(*cursor) ? cursor + 1 : cursors_.erase(cursor);
  }

  bool advance(Cursor& cursor) const {
    Spot& spot = cursor.spot;
    if (spot.at == (forwards_ ? spot.run->size() : 0)) {
      if (spot.position() == (forwards_ ? index_.size_of(cursor.layer) : 0)) return false;
      const uint32_t number = spot.leaf->id.number;
      spot.leaf = index_.page(cursor.layer, forwards_ ? number + 1 : number - 1);
      if (spot.leaf == nullptr) throw Miss();
      spot.run = &spot.leaf->run;
      spot.at = forwards_ ? 0 : spot.leaf->run.size();
    }
    const size_t at = forwards_ ? spot.at++ : --spot.at;
    cursor.key = index_.key_at({spot.run, spot.leaf, at});
    cursor.marked = (*spot.run)[at];
    return true;
  }

  const Index& index_;
  bool forwards_;
  bool has_stepped_ = false;
  boost::container::small_vector<Cursor, 16> cursors_;  // The newest first.
};

// ---- One layer ----

Key Index::key_at(const Spot& spot) const {
  return spot.leaf != nullptr ? spot.leaf->key(spot.at) : key_of(order_, entry_of((*spot.run)[spot.at]));
}

std::optional<Bytes> Index::match(const Spot& spot, const Key& key) const {
  const Run& run = *spot.run;
  const bool matches = spot.at < run.size() &&
                       (spot.leaf == nullptr || spot.leaf->has_number(spot.at, key.number)) &&
                       key_at(spot) == key;
  return matches ? std::optional(run[spot.at]) : std::nullopt;
}

int64_t Index::weight_before(const Spot& spot) {
  if (spot.leaf != nullptr) return spot.leaf->weight_before(spot.at);
  int64_t weight = 0;
  for (size_t at = 0; at < spot.at; ++at) weight += weight_of((*spot.run)[at]);
  return weight;
}

const Page* Index::page(size_t layer, uint64_t number) const {
  const PageId id{level(layer).id, static_cast<uint32_t>(number)};
  if (const Page* found = shelf_.cache->find(id)) return found;
  std::vector<PageId>& wanted = shelf_.cache->want(shelf_.name).pages;
  wanted.push_back(id);
  const Tree& its = tree(layer);
  for (uint32_t leaf = 0; its.leaves <= kFewLeaves && leaf < its.leaves; ++leaf)
    wanted.push_back({id.level, its.first_leaf + leaf});
  return nullptr;
}

// `count_before` says how many of a page's entries lie before the place. Of branches, it counts the one that
// begins there too.
std::optional<Index::Spot> Index::descend(size_t layer, auto count_before) const {
  const Page* next = page(layer, tree(layer).root);
  for (uint32_t height = tree(layer).height; next != nullptr && height > 0; --height)
    next = page(layer, next->child(std::max<size_t>(count_before(*next, true), 1) - 1));
  return next != nullptr ? std::optional(Spot{&next->run, next, count_before(*next, false)}) : std::nullopt;
}

std::optional<Index::Spot> Index::seek(size_t layer, const Key& key, bool through) const {
  if (layer >= runs_.size() && size_of(layer) > 0)
    return descend(
        layer, [&](const Page& each, bool branches) { return each.count_before(key, through || branches); });
  const Run* run = layer < runs_.size() ? runs_[layer] : &kNoEntries;
  return Spot{run, nullptr, count_leading(size_of(layer), [&](size_t at) {
                const Key other = key_at({run, nullptr, at});
                return through ? other <= key : other < key;
              })};
}

// ---- All layers ----

// It goes down all the trees side by side, so that their waits for memory overlap.
Index::Spots Index::seek_levels(const Key& key, bool through) const {
  struct Descent {
    size_t layer;
    uint32_t height;
    const Page* page;
  };
  PageCache& cache = *shelf_.cache;
  Spots spots(layers());
  boost::container::small_vector<Descent, 16> descents;
  for (size_t layer = runs_.size(); layer < layers(); ++layer) {
    const Page* root = size_of(layer) > 0 ? cache.prefetch({level(layer).id, tree(layer).root}) : nullptr;
    if (root != nullptr) descents.push_back({layer, tree(layer).height, root});
  }
  while (!descents.empty()) {
    for (const Descent& descent : descents) {
      cache.use(*descent.page);
      descent.page->prefetch_for(key.number);
    }
    size_t left = 0;
    for (const auto [layer, height, page] : descents) {
      const size_t at = page->count_before(key, through || height > 0);
      if (height == 0) {
        spots[layer] = {&page->run, page, at};
      } else if (const Page* child = cache.prefetch(
                     {level(layer).id, static_cast<uint32_t>(page->child(std::max<size_t>(at, 1) - 1))})) {
        descents[left++] = {layer, height - 1, child};
      }
    }
    descents.resize(left);
  }
  return spots;
}

Index::Spots Index::seek_all(const Key& key, bool through) const {
  Spots spots = seek_levels(key, through);
  for (size_t layer = 0; layer < layers(); ++layer) {
    if (spots[layer].run == nullptr) spots[layer] = seek(layer, key, through).value_or(Spot{});
  }
  if (std::ranges::count(spots, nullptr, &Spot::run) != 0) throw Miss();
  return spots;
}

Findings Index::find(const EntryList& names) const {
  Findings findings;
  bool has_missed = false;
  for (const Bytes name : names) {
    const Key key{number_of_name(name), name};
    std::optional<Bytes> marked;
    Spots spots;
    for (size_t layer = 0; layer < layers() && !marked; ++layer) {
      if (layer == runs_.size()) spots = seek_levels(key, false);
      const bool has_spot = layer >= runs_.size() && spots[layer].run != nullptr;
      const std::optional<Spot> spot = has_spot ? spots[layer] : seek(layer, key, false);
      has_missed = has_missed || !spot;
      if (spot) marked = match(*spot, key);
    }
    findings.push_back(marked && !is_removal(*marked) ? std::optional(entry_of(*marked)) : std::nullopt);
  }
  if (has_missed) throw Miss();
  return findings;
}

size_t Index::count_before(const Key& key, bool through) const {
  int64_t count = 0;
  for (const Spot& spot : seek_all(key, through)) count += weight_before(spot);
  return count;
}

// Makes sure of all the leaves between two keys at once.
void Index::expect(const Key& first, const Key& last) const {
  const Spots from = seek_all(first, false);
  const Spots to = seek_all(last, true);
  const auto leaves_of = [&](size_t layer) {
    return from[layer].leaf == nullptr ? Span{}
                                       : Span{from[layer].leaf->id.number, to[layer].leaf->id.number};
  };
  uint64_t bytes = 0;
  for (size_t layer = runs_.size(); layer < layers(); ++layer)
    bytes += leaves_of(layer).size() * (level(layer).bytes / std::max<uint64_t>(level(layer).pages, 1));
  shelf_.cache->expect_bytes(bytes);
  bool has_missed = false;
  for (size_t layer = runs_.size(); layer < layers(); ++layer) {
    const Span leaves = leaves_of(layer);
    for (size_t number = leaves.first; number < leaves.end; ++number)
      has_missed |= page(layer, number) == nullptr;
  }
  if (has_missed) throw Miss();
}

EntryList Index::between(uint64_t first, uint64_t end) const {
  expect({first}, {end});
  EntryList entries;
  Walk walk(*this, {first}, true);
  for (std::optional<Bytes> marked; (marked = walk.next()) && walk.key.number < end;) {
    if (!is_removal(*marked)) entries.push_back(entry_of(*marked));
  }
  return entries;
}

// Each layer has a window that holds the key if the layer has it. Each step takes a key from the widest, and
// narrows all of them by that one's rank.
Key Index::locate(size_t rank) const {
  boost::container::small_vector<Span, 16> windows;
  for (size_t layer = 0; layer < layers(); ++layer) windows.push_back({0, size_of(layer)});
  Span ranks{0, head_.summary.count};
  for (int step = 0;; ++step) {
    const auto widest = std::ranges::max_element(windows, {}, &Span::size);
    if (widest->size() == 0 || rank < ranks.first || rank >= ranks.end) refuse_form();
    const double share =
        step < kGuesses ? (static_cast<double>(rank - ranks.first) + 0.5) / static_cast<double>(ranks.size())
                        : 0.5;
    const size_t position = widest->first + static_cast<size_t>(share * static_cast<double>(widest->size()));
    const auto count_to_it = [position](const Page& each, bool branches) {
      if (!branches) return position - each.position;
      return count_leading(each.run.size(), [&](size_t at) { return each.branch(at).position <= position; });
    };
    const size_t its_layer = widest - windows.begin();
    const std::optional<Spot> pivot = its_layer < runs_.size() ? Spot{runs_[its_layer], nullptr, position}
                                                               : descend(its_layer, count_to_it);
    if (!pivot) throw Miss();
    if (pivot->at >= pivot->run->size()) refuse_form();
    const Key key = key_at(*pivot);
    const Spots spots = seek_all(key, false);
    int64_t before = 0;
    int64_t own = 0;
    const auto match_in = [&](size_t layer) { return match(spots[layer], key); };
    for (size_t layer = 0; layer < layers(); ++layer) {
      before += weight_before(spots[layer]);
      own += weight_of(match_in(layer).value_or(Bytes()));
    }
    if (own == 1 && std::cmp_equal(before, rank)) return key;
    const bool lies_behind = std::cmp_less_equal(before + own, rank);
    (lies_behind ? ranks.first : ranks.end) = lies_behind ? before + own : before;
    for (size_t layer = 0; layer < layers(); ++layer) {
      const size_t place = spots[layer].position();
      (lies_behind ? windows[layer].first : windows[layer].end) =
          place + (lies_behind && match_in(layer) ? 1 : 0);
    }
  }
}

EntryList Index::slice(Span span) const {
  EntryList entries;
  if (span.size() == 0) return entries;
  const auto& [count, floor, ceiling] = head_.summary;
  const Key least{floor};
  const Key beyond{ceiling + 1};
  if (span.size() > kNear)
    expect(span.first == 0 ? least : locate(span.first), span.end == count ? beyond : locate(span.end));
  const bool forwards = span.first <= count - span.end;
  size_t skipped = forwards ? span.first : count - span.end;
  std::optional<Walk> walk;
  if (skipped <= kNear) walk.emplace(*this, forwards ? least : beyond, forwards);
  entries.reserve(span.size());
  for (size_t removals = 0; entries.size() < span.size();) {
    if (!walk || removals > kMostRemovalsInARow) {
      walk.emplace(*this, locate(forwards ? span.first + entries.size() : span.end - 1 - entries.size()),
                   forwards);
      skipped = 0;
    }
    const std::optional<Bytes> marked = walk->next();
    if (!marked) refuse_form();
    removals = is_removal(*marked) ? removals + 1 : 0;
    if (removals == 0 && skipped == 0) entries.push_back(entry_of(*marked));
    if (removals == 0 && skipped > 0) --skipped;
  }
  if (!forwards) std::ranges::reverse(entries);
  return entries;
}

EntryList Index::pick(std::span<const size_t> ranks) const {
  EntryList entries;
  const size_t count = head_.summary.count;
  // A search costs as much as a walk past so many entries.
  if (ranks.size() * kNear >= count) {
    const EntryList all = slice({0, count});
    for (const size_t rank : ranks) entries.push_back(all[rank]);
    return entries;
  }
  bool has_missed = false;
  for (const size_t rank : ranks) {
    try {
      entries.push_back(slice({rank, rank + 1}).front());
    } catch (const Miss&) {
      has_missed = true;
    }
  }
  if (has_missed) throw Miss();
  return entries;
}

}  // namespace tessera::collection
