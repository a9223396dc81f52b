// A collection as commands read and change it, whether its head is whole or paged.
//
// Any call may throw a CommandError, so a command replies only when it has all that it needs.
#pragma once

#include "collection/index.h"

namespace tessera::collection {

// It points at the head, and its entries point at that or at pages. They last until the command ends.
class Entries {  // NOLINT(bugprone-exception-escape): see PagedHead.
 public:
  // An absent key has no head.
  Entries(tessera_type type, Bytes head, Shelf shelf);

  tessera_type type() const { return type_; }
  size_t size() const { return paged_ ? paged_->summary.count : whole_.size(); }
  bool empty() const { return size() == 0; }

  // A hash's or a set's positions are in no order that a command may rely on.
  EntryList slice(Span span) const;
  EntryList all() const { return slice({0, size()}); }
  EntryList pick(std::span<const size_t> positions) const;
  Bytes operator[](size_t position) const { return slice({position, position + 1}).front(); }

  // The entry of each of these fields or members.
  Findings find(const EntryList& names) const;
  std::optional<Bytes> find(Bytes name) const { return find(EntryList{name}).front(); }
  // About so many entries of a scan, if it is paged. It moves the cursor on, which is 0 at the end.
  EntryList scan(uint64_t& cursor, size_t count) const;

  // Of a sorted set. It counts an entry with that key too, if `through`.
  size_t count_before(const Key& key, bool through = false) const;

  // The head of a copy with that name. See LevelCopy.
  std::string copy_to(Bytes target) const;

 private:
  friend class Editor;

  Index index(size_t number) const {
    return {*paged_, type_, number, shelf_};
  }  // NOLINT(bugprone-unchecked-optional-access)
  Index by_name() const { return index(indexes_of(type_) - 1); }
  // With their labels. A pop asks for the same ones twice.
  const EntryList& paged_slice(Span span) const;
  EntryList without_labels(EntryList entries) const;
  // Where a whole head has such an entry, or would have it.
  size_t place_of(Bytes entry) const;
  size_t place_of_name(Bytes name) const;
  Findings find_members(const EntryList& members) const;

  tessera_type type_;
  Shelf shelf_;
  Run whole_;
  std::optional<PagedHead> paged_;
  mutable size_t sliced_from_ = 0;
  mutable EntryList sliced_;
};

// Makes a new head. Its calls may come in any order, but each is about another entry, and positions are those
// of the old collection.
class Editor {
 public:
  explicit Editor(const Entries& old);

  tessera_type type() const { return old_.type(); }
  bool has_changes() const { return !edits_.empty() || !spans_.empty(); }

  // `old` is the entry that has this one's name.
  void put(std::initializer_list<Bytes> parts, std::optional<Bytes> old);
  void remove(Bytes entry);
  void drop(Span span);

  // For lists.
  void push(bool left, Bytes element);
  void insert(size_t position, Bytes element);
  void replace(size_t position, Bytes element);

  // The head, or nothing if no entry is left.
  std::string finish() &&;

 private:
  // A marked entry in `added_`.
  struct Edit {
    size_t place;  // A position in a whole head, or an index of a paged one.
    uint32_t offset;
    uint32_t size;
    int64_t turn;  // Orders a list's elements at one place.
  };

  Bytes marked(const Edit& edit) const { return Bytes(added_).substr(edit.offset, edit.size); }
  Edit& add(size_t place, Mark mark, std::initializer_list<Bytes> parts);
  void note_added(Bytes entry);
  void drop_from_pages(Span span);
  std::string finish_whole();
  std::string finish_paged();
  std::string keep_the_rest();
  std::string within_limit(std::string head) const;

  const Entries& old_;
  Summary summary_;
  std::string added_;
  boost::container::small_vector<Edit, 4> edits_;
  boost::container::small_vector<Span, 2> spans_;  // That it drops.
};

}  // namespace tessera::collection
