// How changes leave the head for a level, and how levels are merged. These are the steps that need no
// waiting. src/client/pages takes them in turn.
#pragma once

#include "collection/page.h"

namespace tessera::collection {

// When a head has work to do.
struct Thresholds {
  uint64_t page_bytes;

  // Up to here one fetch of everything costs less than the round trips for pages.
  uint64_t whole_bytes() const { return 4 * page_bytes; }
  uint64_t change_bytes() const { return page_bytes; }
  // The commands of one plan copy no more of the changes than this.
  uint64_t unparked_bytes() const { return page_bytes / 4; }
  // Whether moving its bytes to a level is due.
  bool is_long(Bytes head) const;
};

// The paged head with the same entries, all among its changes.
std::string to_paged(tessera_type type, Run whole);

// The levels that should be merged next, among those that no claim has. It is empty if there are none.
Span choose_merge(const PagedHead& head);
// Whether its changes should go to a level, and nobody has claimed that.
bool should_flush(const PagedHead& head, Thresholds thresholds);

// The head once the level of a claim that it has is named. If that holds changes, `flushed` is the head that
// they were taken from.
std::string name_level(tessera_type type, PagedHead head, const Level& level, const PagedHead& flushed);

// Cuts marked entries into the pages of a new level, one index after the other.
class LevelWriter {
 public:
  LevelWriter(Word id, uint64_t page_bytes) : page_bytes_(page_bytes) { level_.id = id; }

  void begin_tree(size_t index, Order order);
  void add(Mark mark, Bytes entry);
  void end_tree();

  const Level& level() const { return level_; }
  // Its caller takes these away.
  std::vector<std::shared_ptr<const Page>> pages;

 private:
  void end_page();

  uint64_t page_bytes_;
  Level level_;
  size_t index_ = 0;
  Order order_{};
  uint64_t position_ = 0;
  int64_t weight_ = 0;
  std::string page_;
  std::optional<RunWriter> run_;
  std::vector<std::string> branches_;  // For the pages of the row that is being written.
};

// Merges the leaves of some trees, which its caller hands it as it needs them.
class TreeMerger {
 public:
  // The newest tree comes first.
  explicit TreeMerger(size_t trees) : sources_(trees) {}

  // Goes on until the writer has so many pages, or a tree needs its next leaf. It returns that tree.
  std::optional<size_t> merge(LevelWriter& writer, size_t most_pages);
  // Null ends the tree.
  void feed(size_t tree, std::shared_ptr<const Page> leaf);
  bool has_ended() const { return std::ranges::all_of(sources_, &Source::has_ended); }

 private:
  struct Source {
    std::shared_ptr<const Page> leaf;
    size_t at = 0;
    Key key;
    bool has_ended = false;
  };

  std::vector<Source> sources_;
};

}  // namespace tessera::collection
