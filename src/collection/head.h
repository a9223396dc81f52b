// A collection's head, which is the value of its key. Its first byte is its form.
//
//   whole  0 | a run of the entries
//   paged  1 | Summary | Counts | each Level | each Claim | for each index a run of its latest changes
//            | checked_loss, unless it is 0
//
// See "Collections" in docs/formats.md.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>

#include "collection/order.h"
#include "collection/run.h"

namespace tessera::collection {

// Each change rewrites the head, so this bounds a command's time. Two fit a transaction's record with ease.
constexpr size_t kMaxHeadBytes = kMiB;
// Throws the Overrun of a command that would pass it.
[[noreturn]] void refuse_size();

constexpr char kWhole = 0;
constexpr char kPaged = 1;
inline bool is_paged(Bytes head) { return head.starts_with(kPaged); }

// Throws an Overrun unless the head is whole.
Run run_in(Bytes head);

// Makes a whole head of entries that come in their order.
class WholeHead {
 public:
  void add(std::initializer_list<Bytes> parts);
  // The head, or nothing if it has no entry.
  std::string finish() &&;

 private:
  std::string head_{kWhole};
  RunWriter run_{head_};
};

// One index of a level. Its leaves have consecutive numbers.
struct Tree {
  uint64_t entries = 0;
  uint32_t first_leaf = 0;
  uint32_t leaves = 0;
  uint32_t root = 0;
  uint32_t height = 0;  // Of the root above the leaves.
};

// Its pages are numbered from 0, and never change.
struct Level {
  Word id;
  uint64_t bytes = 0;
  uint64_t pages = 0;
  std::array<Tree, kMostIndexes> trees;
  int64_t restored_ms = 0;  // When the restore began that wrote the head, if one did. See format/page_key.h.
};

// Some client is writing a level. Only while the head has this may that level come to be named.
struct Claim {
  Word id;               // Of the new level.
  int64_t until_ms = 0;  // Others may remove it after this time, which serves only for progress.
  Word newest;           // Of the levels that it merges.
  uint64_t levels = 0;   // With none, it takes the changes out of the head.
};

struct Summary {
  uint64_t count = 0;
  // The numbers of all keys in the first index lie between these. So a pop need not pass the earlier pops.
  uint64_t floor = 0;
  uint64_t ceiling = 0;
};

// Its runs point at the bytes that it was read from.
struct PagedHead {  // NOLINT(bugprone-exception-escape): moving a small vector never makes it longer.
  Summary summary;
  boost::container::small_vector<Level, 16> levels;  // The newest first.
  boost::container::small_vector<Claim, 4> claims;
  std::array<Run, kMostIndexes> changes;
  uint64_t checked_loss = 0;  // The accepted loss after which all its pages were found.

  PagedHead() = default;
  // Throws an Overrun unless the head has that form.
  explicit PagedHead(Bytes head);
  // Nothing for any other bytes.
  static std::optional<PagedHead> in(Bytes head);

  size_t change_bytes() const { return changes[0].stored_bytes() + changes[1].stored_bytes(); }
  bool names(Word level) const { return std::ranges::count(levels, level, &Level::id) != 0; }
  bool has_claim(Word level) const { return std::ranges::count(claims, level, &Claim::id) != 0; }

  // `edit` is given each index's number, and a writer that starts from its changes.
  std::string encode(size_t more_bytes, auto edit) const {
    std::string head = begin_encoding(more_bytes);
    for (size_t index = 0; index < kMostIndexes; ++index) {
      const size_t origin = head.size();
      RunWriter writer(head, changes[index]);
      edit(index, writer);
      writer.finish();
      note_run(head, index, head.size() - origin);
    }
    if (checked_loss != 0) head.append(bytes_of(checked_loss));
    return head;
  }
  std::string encode() const {
    return encode(0, [](size_t, RunWriter&) {});
  }

 private:
  std::string begin_encoding(size_t more_bytes) const;
  static void note_run(std::string& head, size_t index, size_t bytes);
};

// Whether a change of a head is one that a full cluster takes. A removal from pages makes the head longer.
bool shrinks(Bytes before, Bytes after);

}  // namespace tessera::collection
