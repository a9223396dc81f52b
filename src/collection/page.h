// The pages of levels, and those that a client has in memory. Widths are in bytes.
//
//   order 1 | the position of its first entry in its tree 8 | the sum of the marks before that 8 | a run
//
// Commands never wait. One that misses a page notes that here, and throws. Its caller then discards the run,
// fetches what was missed, and runs the command again.
#pragma once

#include <deque>
#include <memory>
#include <unordered_map>

#include "base/random.h"
#include "collection/parking.h"
#include "words/refusal.h"

namespace tessera::collection {

struct PageId {
  Word level;
  uint32_t number = 0;

  friend bool operator==(const PageId&, const PageId&) = default;
  struct Hash {
    size_t operator()(const PageId& id) const noexcept {
      return mix(id.level.low + id.number) ^ id.level.high;
    }
  };
};

class alignas(64) Page {
 public:
  // Throws an Overrun unless the bytes have that form.
  Page(PageId its_id, std::string stored);
  Page(const Page&) = delete;
  // What comes before the run.
  static std::string heading(Order order, uint64_t position, int64_t weight);

  Bytes stored() const { return stored_; }
  size_t held_bytes() const { return held_bytes_; }
  Key key(size_t at) const { return {numbers_[at], rest_of(order_, entry_of(run[at]))}; }
  bool has_number(size_t at, uint64_t number) const { return numbers_[at] == number; }
  // Starts to load what count_before() will need.
  void prefetch_for(uint64_t number) const;
  // With that key too, if `through`.
  size_t count_before(const Key& key, bool through) const;
  // Of all the tree's entries before this one.
  int64_t weight_before(size_t at) const { return weight_ + weights_[at]; }
  // Of a page above the leaves. Its children have consecutive numbers.
  Branch branch(size_t at) const;
  uint64_t child(size_t at) const { return first_child_ + at; }

 private:
  friend class PageCache;

  size_t guess(uint64_t number) const;

  // What a search needs comes first.
  std::vector<uint64_t> numbers_;
  uint64_t least_ = 0;
  double spread_ = 0;  // Entries for each number between the least and the greatest.
  uint64_t first_child_ = 0;
  mutable uint64_t last_run_ = 0;
  size_t held_bytes_ = 0;
  std::vector<int32_t> weights_;
  int64_t weight_ = 0;

 public:
  Run run;
  uint64_t position = 0;
  const PageId id;

 private:
  const std::string stored_;
  Order order_;
};

// A level that a RENAME or a COPY needs under another name, since pages bear that of their collection.
struct LevelCopy {
  std::string source;
  std::string target;
  Level level;
  std::optional<Word> id;  // Of the copy, once it has been made.
};
using LevelCopies = std::vector<LevelCopy>;

// What a run of commands has lacked of one collection.
struct Want {
  std::string name;
  std::vector<PageId> pages;
  bool room = false;  // The head is too long until its changes have gone to a level.
};

// Nobody sees its text, because the run is discarded.
class Miss : public NotYet {
 public:
  Miss() : NotYet("UNAVAILABLE not applied: a page of the collection has yet to be fetched") {}
};

// No page changes, so none needs checking. It is for one thread.
class PageCache {
 public:
  explicit PageCache(uint64_t most_bytes) : most_bytes_(most_bytes) {}

  // ---- For commands ----

  // Null if it is not here. It lasts until the next add() or drop(). Both throw an Overrun if the run would
  // need more pages than can be held.
  const Page* find(PageId id);
  // The same in two steps, so that several pages can be on their way from memory at once.
  const Page* prefetch(PageId id);
  void use(const Page& page);
  void expect_bytes(uint64_t bytes) const;
  Want& want(Bytes name);
  const Parking* parking() const { return parking_; }
  // Null outside a transaction. A run adds those that it lacks.
  LevelCopies* copies() const { return copies_; }

  // ---- For their callers ----

  // A run with parked changes has only that one collection.
  void begin_run(const Parking* parking = nullptr, LevelCopies* copies = nullptr) {
    copies_ = copies;
    parking_ = parking != nullptr && !parking->empty() ? parking : nullptr;
    ++run_;
    run_bytes_ = 0;
    wants_.clear();
  }
  std::vector<Want>& wants() { return wants_; }
  bool has_missed() const {
    return std::ranges::any_of(wants_, [](const Want& each) { return !each.pages.empty(); });
  }

  std::shared_ptr<const Page> share(PageId id) const;
  void add(std::shared_ptr<const Page> page, int64_t now_ms);
  void drop(PageId id);

 private:
  // A page that has been used since it joined the line goes to its end again.
  struct Place {
    PageId id;
    uint64_t last_run;
    int64_t since_ms;
  };

  static constexpr size_t kRecentRows = 1024;

  // Pages of one level with neighbouring numbers. So the table stays small enough for the processor's cache.
  struct Row {
    static constexpr uint32_t kPages = 64;
    std::array<std::shared_ptr<const Page>, kPages> pages;
    uint32_t count = 0;
  };

  static PageId row_of(PageId id) { return {id.level, id.number / Row::kPages}; }
  static size_t recent_place(PageId row) { return (row.level.low + row.number) % kRecentRows; }
  const std::shared_ptr<const Page>* place_of(PageId id) const;

  uint64_t most_bytes_;
  uint64_t bytes_ = 0;
  std::unordered_map<PageId, Row, PageId::Hash> rows_;
  std::vector<std::pair<PageId, const Row*>> recent_;  // Of those, which is quicker to search.
  std::deque<Place> line_;
  uint64_t run_ = 1;
  uint64_t run_bytes_ = 0;
  std::vector<Want> wants_;
  const Parking* parking_ = nullptr;
  LevelCopies* copies_ = nullptr;
};

// Where a command finds one collection's pages.
struct Shelf {
  PageCache* cache = nullptr;
  Bytes name;
};

}  // namespace tessera::collection
