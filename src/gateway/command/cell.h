// One key, as commands see and change it in the gateway's memory.
#pragma once

#include "collection/collection.h"
#include "gateway/command/refusal.h"
#include "tessera/tessera.hpp"

namespace tessera::gateway {

// The name that TYPE gives.
Bytes type_name(uint32_t type);

class Cell {
 public:
  // The cell points at the item's bytes.
  void load(const tessera_item& item, int64_t now_ms);
  // The item then points into this cell, or at what the cell was given, until the next load().
  tessera_action store(tessera_item& item);

  bool present() const { return present_; }
  uint32_t type() const { return type_; }
  bool holds(tessera_type type) const { return present_ && type_ == type; }
  // Throws a Refusal if the key holds another type.
  void expect(tessera_type type) const;
  int64_t expires_at_ms() const { return expires_at_ms_; }  // 0 is never.
  int64_t now_ms() const { return now_ms_; }
  // The memory that the cell has allocated.
  size_t held_bytes() const;
  size_t charged_bytes = 0;  // For Cells.

  // Of a string.
  Bytes value() const { return value_; }
  // These make the key a string, and keep its expiry.
  void point_at(Bytes value);
  void assign(std::string value);
  // Copies what point_at() was given, for a caller whose bytes will not last.
  void own_value();

  // The key must hold this type, or be absent, which counts as empty.
  const Collection& collection(tessera_type type);
  // These keep the expiry. put_all() returns how many entries are new, and throws a Refusal if they do not
  // fit. A collection that becomes empty is removed.
  size_t put_all(tessera_type type, const Collection& entries);
  size_t erase_all(tessera_type type, const Collection& names);

  // Takes the other's type, value and expiry.
  void copy_from(const Cell& other);
  // A time that has passed removes the key.
  void expire_at(int64_t when_ms);
  void persist();
  void remove();

 private:
  Bytes stored_bytes() const { return collection_ ? collection_->encoded() : value_; }
  Collection& decoded(tessera_type type);
  void note_set(uint32_t type);

  bool present_ = false;
  bool was_present_ = false;
  bool was_set_ = false;
  bool changed_ = false;
  bool borrowed_ = false;  // `value_` came from point_at().
  uint32_t type_ = TESSERA_STRING;
  Bytes value_;  // Out of date while there is a `collection_`.
  int64_t expires_at_ms_ = 0;
  int64_t now_ms_ = 0;
  std::string owned_;
  std::optional<Collection> collection_;
};

}  // namespace tessera::gateway
