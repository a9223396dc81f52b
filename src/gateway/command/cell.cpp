#include "gateway/command/cell.h"

#include <utility>

#include "collection/command.h"
#include "gateway/command/collections.h"

namespace tessera::gateway {

void Cell::load(const tessera_item& item) {
  present_ = was_present_ = item.present != 0;
  changed_ = was_set_ = borrowed_ = false;
  value_ = present_ ? view_of(item.value) : Bytes();
  type_ = present_ ? item.reserved_type : TESSERA_STRING;
  expires_at_ms_ = present_ ? item.expires_at_ms : 0;
  earliest_ms_ = item.earliest_ms;
  now_ms_ = item.latest_ms;
  lapsed_.reset();
}

tessera_action Cell::store(tessera_item& item) const {
  if (!changed_) return TESSERA_KEEP;
  if (lapsed_ && !present_) {
    item.value = lapsed_->value;
    item.reserved_type = lapsed_->reserved_type;
    item.expires_at_ms = lapsed_->expires_at_ms;
    return TESSERA_WRITE;
  }
  if (!present_ && was_present_) return TESSERA_REMOVE;
  if (!present_ && !was_set_) return TESSERA_KEEP;
  item.value = c_bytes(value_);
  item.reserved_type = type_;
  // A key that was created and removed again is written as expired, which ends others' watches of it.
  item.expires_at_ms = present_ ? expires_at_ms_ : 1;
  return TESSERA_WRITE;
}

Bytes Cell::value() const {
  if (type_ != TESSERA_STRING) throw Refusal(kWrongType);
  return value_;
}

void Cell::point_at(Bytes value) {
  type_ = TESSERA_STRING;
  value_ = value;
  present_ = changed_ = was_set_ = borrowed_ = true;
}

Bytes Cell::keep(std::string value) { return *(owned_ = std::make_shared<std::string>(std::move(value))); }

void Cell::assign(std::string value, uint32_t type) {
  point_at(keep(std::move(value)));
  type_ = type;
  borrowed_ = false;
}

void Cell::own_value() {
  if (!std::exchange(borrowed_, false)) return;
  if (present_) {
    value_ = keep(std::string(value_));
  } else if (lapsed_) {
    lapsed_->value = c_bytes(keep(std::string(view_of(lapsed_->value))));
  }
}

void Cell::copy_from(const Cell& source, Bytes its_key, Bytes own_key) {
  if (source.type_ != TESSERA_STRING && !source.value_.starts_with(collection::kWhole)) {
    // Pages bear their collection's name, so two keys cannot share them.
    const auto type = static_cast<tessera_type>(source.type_);
    assign(collection::Entries(type, source.value_, {collection_context.pages, its_key}).copy_to(own_key),
           type);
  } else {
    point_at(source.value_);
    type_ = source.type_;
    borrowed_ = source.borrowed_;
    owned_ = source.owned_;
  }
  expires_at_ms_ = source.expires_at_ms_;
}

void Cell::expire_at(int64_t when_ms) {
  expires_at_ms_ = when_ms;
  changed_ = true;
  if (when_ms > earliest_ms_) return;
  const tessera_item lapsed{.value = c_bytes(value_), .expires_at_ms = when_ms, .reserved_type = type_};
  remove();
  lapsed_ = lapsed;
}

void Cell::persist() {
  changed_ |= expires_at_ms_ != 0;
  expires_at_ms_ = 0;
}

void Cell::remove() {
  present_ = false;
  changed_ = true;
  type_ = TESSERA_STRING;
  value_ = {};
  lapsed_.reset();
  expires_at_ms_ = 0;
}

}  // namespace tessera::gateway
