#include "gateway/command/cell.h"

#include <utility>

#include "gateway/command/refusal.h"

namespace tessera::gateway {

Bytes type_name(ValueType type) {
  if (type == ValueType::kHash) return "hash";
  return type == ValueType::kSet ? "set" : "string";
}

void Cell::load(Bytes key, const tessera_item& item) {
  key_ = key;
  present_ = was_present_ = item.present != 0;
  changed_ = was_set_ = borrowed_ = false;
  const TypedValue value = present_ ? typed_value(key, view_of(item.value)) : TypedValue();
  type_ = value.type;
  body_ = value.body;
  expires_at_ms_ = present_ ? item.expires_at_ms : 0;
  earliest_ms_ = item.earliest_ms;
  now_ms_ = item.latest_ms;
  lapsed_at_ms_.reset();
  collection_.reset();
}

tessera_action Cell::store(tessera_item& item) {
  if (!changed_) return TESSERA_KEEP;
  if (lapsed_at_ms_ && !present_) {
    item.value = c_bytes(stored_);
    item.expires_at_ms = *lapsed_at_ms_;
    return TESSERA_WRITE;
  }
  if (!present_ && was_present_) return TESSERA_REMOVE;
  if (!present_ && !was_set_) return TESSERA_KEEP;
  item.value = c_bytes(body());
  if (!is_stored_bare(key_, type_, body())) item.value = c_bytes(stored_ = stored_form(key_, type_, body()));
  // A key that was created and removed again is written as expired, which ends others' watches of it.
  item.expires_at_ms = present_ ? expires_at_ms_ : 1;
  return TESSERA_WRITE;
}

void Cell::expect(ValueType type) const {
  if (present_ && type_ != type)
    throw Refusal("WRONGTYPE Operation against a key holding the wrong kind of value");
}

size_t Cell::held_bytes() const {
  return owned_.capacity() + stored_.capacity() + (collection_ ? collection_->held_bytes() : 0);
}

Bytes Cell::value() const {
  expect(ValueType::kString);
  return body_;
}

const Collection& Cell::collection(ValueType type) { return decoded(type); }

Collection& Cell::decoded(ValueType type) {
  expect(type);
  if (!present_) return collection_.emplace(type);
  if (!collection_) collection_ = Collection::decode(type, body_);
  if (!collection_)
    throw Refusal("ERR another client has stored a value that is not a well-formed hash or set");
  return *collection_;
}

void Cell::note_set(ValueType type) {
  type_ = type;
  present_ = changed_ = was_set_ = true;
  borrowed_ = false;
}

void Cell::point_at(Bytes value) {
  note_set(ValueType::kString);
  collection_.reset();
  body_ = value;
  borrowed_ = true;
}

void Cell::assign(std::string value) {
  owned_ = std::move(value);
  point_at(owned_);
  borrowed_ = false;
}

void Cell::own_value() {
  if (borrowed_) assign(std::string(body_));
}

size_t Cell::put_all(const Collection& entries) {
  Collection& own = decoded(entries.type());
  if (kTypeHeaderBytes + own.encoded_bytes_with(entries) > TESSERA_MAX_VALUE_BYTES)
    throw Refusal("ERR a hash or a set may take at most 4 MiB");
  const size_t added = own.put_all(entries);
  // Adding members that a set has is no write, and so does not end a WATCH.
  if (added > 0 || entries.type() == ValueType::kHash) note_set(entries.type());
  return added;
}

size_t Cell::erase_all(ValueType type, const Collection& names) {
  Collection& own = decoded(type);
  const size_t erased = own.erase_all(names);
  if (erased == 0) return 0;
  note_set(type);
  if (own.size() == 0) remove();
  return erased;
}

void Cell::copy_from(const Cell& other) {
  assign(std::string(other.body()));
  type_ = other.type_;
  expires_at_ms_ = other.expires_at_ms_;
}

void Cell::expire_at(int64_t when_ms) {
  expires_at_ms_ = when_ms;
  changed_ = true;
  if (when_ms > earliest_ms_) return;
  stored_ = stored_form(key_, type_, body());
  remove();
  lapsed_at_ms_ = when_ms;
}

void Cell::persist() {
  changed_ |= expires_at_ms_ != 0;
  expires_at_ms_ = 0;
}

void Cell::remove() {
  present_ = borrowed_ = false;
  changed_ = true;
  type_ = ValueType::kString;
  body_ = {};
  collection_.reset();
  lapsed_at_ms_.reset();
  expires_at_ms_ = 0;
}

}  // namespace tessera::gateway
