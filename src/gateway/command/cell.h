// One key, as commands see and change it in the gateway's memory. The same code therefore serves a read, an
// atomic update and a transaction.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "tessera/tessera.hpp"

namespace tessera::gateway {

class Cell {
 public:
  // The cell points at the item's bytes, and goes by its times.
  void load(const tessera_item& item);
  // The item then points into this cell, or at what the cell was given, until the next load().
  tessera_action store(tessera_item& item) const;
  // Frees its memory. It is of no use until the next load().
  void release() { owned_.reset(); }

  bool present() const { return present_; }
  uint32_t type() const { return type_; }
  // Throws a Refusal if the key holds a collection.
  Bytes value() const;
  Bytes stored() const { return value_; }                   // The string, or the collection's head.
  int64_t expires_at_ms() const { return expires_at_ms_; }  // 0 is never.
  int64_t now_ms() const { return now_ms_; }
  // The memory that the cell has allocated.
  size_t held_bytes() const { return owned_ ? owned_->capacity() : 0; }

  // These keep the expiry.
  void point_at(Bytes value);
  void assign(std::string value, uint32_t type = TESSERA_STRING);
  // Copies what the cell was given to point at, which need then last no longer.
  void own_value();

  // Takes the type, the value and the expiry of a key that is present.
  void copy_from(const Cell& source, Bytes its_key, Bytes own_key);

  // A time that had surely passed when the store was asked hides the key from later commands. But only the
  // store decides that a value has expired: it knows when the change takes effect, and which clocks to trust.
  void expire_at(int64_t when_ms);
  void persist();
  void remove();

 private:
  Bytes keep(std::string value);

  bool present_ = false;
  bool was_present_ = false;
  bool was_set_ = false;
  bool changed_ = false;
  bool borrowed_ = false;
  uint32_t type_ = TESSERA_STRING;
  Bytes value_;
  int64_t expires_at_ms_ = 0;
  int64_t earliest_ms_ = 0;
  std::optional<tessera_item> lapsed_;  // The type, the value and the expiry of a key that is hidden.
  int64_t now_ms_ = 0;
  std::shared_ptr<const std::string> owned_;  // A copy of the cell points at the same bytes.
};

}  // namespace tessera::gateway
