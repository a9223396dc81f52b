// One key, as commands see and change it in the gateway's memory. The same code therefore serves a read, an
// atomic update and a transaction.
#pragma once

#include <optional>
#include <string>

#include "collection/collection.h"
#include "tessera/tessera.hpp"

namespace tessera::gateway {

// The name that TYPE gives.
Bytes type_name(ValueType type);

class Cell {
 public:
  // The cell points at the key and at the item's bytes, and goes by the item's times.
  void load(Bytes key, const tessera_item& item);
  // The item then points into this cell, or at what the cell was given, until the next load().
  tessera_action store(tessera_item& item);

  bool present() const { return present_; }
  ValueType type() const { return type_; }
  bool holds(ValueType type) const { return present_ && type_ == type; }
  // Throws a Refusal if the key holds another type.
  void expect(ValueType type) const;
  int64_t expires_at_ms() const { return expires_at_ms_; }  // 0 is never.
  int64_t now_ms() const { return now_ms_; }
  // The memory that the cell has allocated.
  size_t held_bytes() const;

  // These two expect their type. An absent key counts as empty.
  Bytes value() const;
  const Collection& collection(ValueType type);

  // These make the key a string, and keep its expiry.
  void point_at(Bytes value);
  void assign(std::string value);
  // Copies what the cell was given to point at, which need then last no longer.
  void own_value();

  // These keep the expiry, and return by how many entries the collection has changed. put_all() throws a
  // Refusal if they do not fit. A collection that becomes empty is removed.
  size_t put_all(const Collection& entries);
  size_t erase_all(ValueType type, const Collection& names);

  // Takes the other's type, value and expiry.
  void copy_from(const Cell& other);
  // A time that had surely passed when the store was asked hides the key from later commands. But only the
  // store decides that a value has expired: it knows when the change takes effect, and which clocks to trust.
  void expire_at(int64_t when_ms);
  void persist();
  void remove();

 private:
  Bytes body() const { return collection_ ? collection_->encoded() : body_; }
  Collection& decoded(ValueType type);
  void note_set(ValueType type);

  Bytes key_;
  bool present_ = false;
  bool was_present_ = false;
  bool was_set_ = false;
  bool changed_ = false;
  bool borrowed_ = false;
  ValueType type_ = ValueType::kString;
  Bytes body_;  // Out of date while there is a `collection_`.
  int64_t expires_at_ms_ = 0;
  std::optional<int64_t> lapsed_at_ms_;  // The expiry of a key that is hidden. `stored_` has its value.
  int64_t earliest_ms_ = 0;
  int64_t now_ms_ = 0;
  std::string owned_;
  std::string stored_;
  std::optional<Collection> collection_;
};

}  // namespace tessera::gateway
