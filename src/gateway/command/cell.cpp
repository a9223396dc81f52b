#include "gateway/command/cell.h"

#include <utility>

namespace tessera::gateway {

void Cell::load(const tessera_item& item) {
  present_ = was_present_ = item.present != 0;
  changed_ = was_set_ = borrowed_ = false;
  value_ = present_ ? view_of(item.value) : Bytes();
  expires_at_ms_ = present_ ? item.expires_at_ms : 0;
  earliest_ms_ = item.earliest_ms;
  now_ms_ = item.latest_ms;
  lapsed_.reset();
}

tessera_action Cell::store(tessera_item& item) const {
  if (!changed_) return TESSERA_KEEP;
  if (lapsed_ && !present_) {
    item.value = lapsed_->value;
    item.expires_at_ms = lapsed_->expires_at_ms;
    return TESSERA_WRITE;
  }
  if (!present_ && was_present_) return TESSERA_REMOVE;
  if (!present_ && !was_set_) return TESSERA_KEEP;
  item.value = c_bytes(value_);
  // A key that was created and removed again is written as expired, which ends others' watches of it.
  item.expires_at_ms = present_ ? expires_at_ms_ : 1;
  return TESSERA_WRITE;
}

void Cell::point_at(Bytes value) {
  value_ = value;
  present_ = changed_ = was_set_ = borrowed_ = true;
}

Bytes Cell::keep(std::string value) { return *(owned_ = std::make_shared<std::string>(std::move(value))); }

void Cell::assign(std::string value) {
  point_at(keep(std::move(value)));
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

void Cell::copy_from(const Cell& source) {
  point_at(source.value_);
  borrowed_ = source.borrowed_;
  owned_ = source.owned_;
  expires_at_ms_ = source.expires_at_ms_;
}

void Cell::expire_at(int64_t when_ms) {
  expires_at_ms_ = when_ms;
  changed_ = true;
  if (when_ms > earliest_ms_) return;
  const tessera_item lapsed{.value = c_bytes(value_), .expires_at_ms = when_ms};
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
  value_ = {};
  lapsed_.reset();
  expires_at_ms_ = 0;
}

}  // namespace tessera::gateway
