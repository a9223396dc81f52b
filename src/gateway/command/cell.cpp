#include "gateway/command/cell.h"

namespace tessera::gateway {
namespace {

Collection::Kind kind_of(tessera_type type) {
  return type == TESSERA_HASH ? Collection::Kind::kHash : Collection::Kind::kSet;
}

}  // namespace

Bytes type_name(uint32_t type) {
  if (type == TESSERA_HASH) return "hash";
  return type == TESSERA_SET ? "set" : "string";
}

void Cell::load(const tessera_item& item, int64_t now_ms) {
  present_ = was_present_ = item.present != 0;
  changed_ = was_set_ = borrowed_ = false;
  type_ = present_ ? item.type : TESSERA_STRING;
  value_ = present_ ? view_of(item.value) : Bytes();
  expires_at_ms_ = present_ ? item.expires_at_ms : 0;
  now_ms_ = now_ms;
  charged_bytes = 0;
  collection_.reset();
}

tessera_action Cell::store(tessera_item& item) {
  if (!changed_) return TESSERA_KEEP;
  if (!present_ && was_present_) return TESSERA_REMOVE;
  if (!present_ && !was_set_) return TESSERA_KEEP;
  item.value = c_bytes(stored_bytes());
  item.type = type_;
  // A key that was created and removed again is written as expired, which ends others' watches of it.
  item.expires_at_ms = present_ ? expires_at_ms_ : 1;
  return TESSERA_WRITE;
}

void Cell::expect(tessera_type type) const {
  if (present_ && type_ != type)
    throw Refusal("WRONGTYPE Operation against a key holding the wrong kind of value");
}

size_t Cell::held_bytes() const { return owned_.capacity() + (collection_ ? collection_->held_bytes() : 0); }

void Cell::note_set(uint32_t type) {
  type_ = type;
  present_ = changed_ = was_set_ = true;
  borrowed_ = false;
}

void Cell::point_at(Bytes value) {
  note_set(TESSERA_STRING);
  collection_.reset();
  value_ = value;
  borrowed_ = true;
}

void Cell::assign(std::string value) {
  owned_ = std::move(value);
  point_at(owned_);
  borrowed_ = false;
}

void Cell::own_value() {
  if (borrowed_) assign(std::string(value_));
}

Collection& Cell::decoded(tessera_type type) {
  expect(type);
  if (!present_) return collection_.emplace(kind_of(type));
  if (!collection_) collection_ = Collection::decode(kind_of(type), value_);
  if (!collection_)
    throw Refusal("ERR another client has stored a value that is not a well-formed hash or set");
  return *collection_;
}

const Collection& Cell::collection(tessera_type type) {
  static const Collection kEmpty(Collection::Kind::kSet);
  return present_ ? decoded(type) : kEmpty;
}

size_t Cell::put_all(tessera_type type, const Collection& entries) {
  Collection& own = decoded(type);
  if (own.encoded_bytes_with(entries) > TESSERA_MAX_VALUE_BYTES) {
    throw Refusal("ERR a hash or a set may take at most 4 MiB");
  }
  const size_t added = own.put_all(entries);
  // Adding members that a set has is no write, and so does not end a WATCH.
  if (added > 0 || type == TESSERA_HASH) note_set(type);
  return added;
}

size_t Cell::erase_all(tessera_type type, const Collection& names) {
  Collection& own = decoded(type);
  const size_t erased = own.erase_all(names);
  if (erased == 0) return 0;
  note_set(type);
  if (own.size() == 0) remove();
  return erased;
}

void Cell::copy_from(const Cell& other) {
  assign(std::string(other.stored_bytes()));
  type_ = other.type_;
  expires_at_ms_ = other.expires_at_ms_;
}

void Cell::expire_at(int64_t when_ms) {
  expires_at_ms_ = when_ms;
  changed_ = true;
  if (when_ms <= now_ms_) remove();
}

void Cell::persist() {
  changed_ |= expires_at_ms_ != 0;
  expires_at_ms_ = 0;
}

void Cell::remove() {
  present_ = borrowed_ = false;
  changed_ = true;
  type_ = TESSERA_STRING;
  value_ = {};
  expires_at_ms_ = 0;
  collection_.reset();
}

}  // namespace tessera::gateway
