#include "chaos/workload.h"

#include <fmt/format.h>

#include <array>

#include "base/bytes.h"
#include "tessera/tessera.hpp"

namespace tessera::chaos {

std::string KeySpace::key(uint32_t index) const {
  if (index < cold_keys) return fmt::format("{}cold:{}", prefix, index);
  if (index < cold_keys + hot_keys) return fmt::format("{}hot:{}", prefix, index - cold_keys);
  return fmt::format("{}{}", mixed_prefix(), index - cold_keys - hot_keys);
}

std::vector<std::string> KeySpace::mixed() const {
  std::vector<std::string> keys;
  for (uint32_t index = size() - mixed_keys; index < size(); ++index) keys.push_back(key(index));
  return keys;
}

tessera_request Errand::request() const {
  tessera_request request = fields;
  request.size = sizeof request;
  request.key = c_bytes(key);
  request.request_id = c_bytes(request_id);
  if (request.op == TESSERA_PUT) request.value = c_bytes(value);
  return request;
}

Workload::Workload(KeySpace keys, uint64_t client, uint64_t seed)
    : keys_(std::move(keys)), client_(client), random_(mix(seed) + mix(~client)), memory_(keys_.size()) {}

// No other value shares any word of it, so a mixture of two is always a third.
std::string Workload::unique_value(size_t bytes) {
  std::string value = fmt::format("{}/{}/", client_, ++made_);
  const size_t size = std::max(bytes, value.size());
  value.reserve(size + sizeof(uint64_t));
  while (value.size() < size) value += bytes_of(random_.next());
  value.resize(size);
  return value;
}

Errand Workload::plain(tessera_op op, uint32_t key_index) {
  Errand errand{.key_index = key_index, .key = keys_.key(key_index)};
  errand.fields.op = op;
  if (op == TESSERA_PUT || op == TESSERA_UPDATE) errand.value = unique_value(keys_.value_bytes);
  return errand;
}

Errand Workload::random() {
  const uint64_t kind = random_.below(10);
  Errand errand;
  if (kind == 0 && keys_.mixed_keys != 0) {
    errand = mixed();
  } else if (kind <= 2 && keys_.hot_keys != 0) {
    errand = plain(one_in(2) ? TESSERA_GET : TESSERA_PUT, keys_.cold_keys + random_.below(keys_.hot_keys));
  } else {
    errand = cold();
  }
  // Only a deadline that passes in mid-write gives the outcomes "unknown" and "not applied".
  if (one_in(50)) errand.fields.timeout_ms = 1 + random_.below(300);
  return errand;
}

Errand Workload::cold() {
  constexpr std::array kOps{TESSERA_GET, TESSERA_GET, TESSERA_GET, TESSERA_GET,    TESSERA_GET,
                            TESSERA_PUT, TESSERA_PUT, TESSERA_PUT, TESSERA_UPDATE, TESSERA_UPDATE};
  Errand errand =
      plain(one_in(40) ? TESSERA_DELETE : kOps[random_.below(kOps.size())], random_.below(keys_.cold_keys));
  // From a few bytes to several stripes.
  if (errand.fields.op == TESSERA_PUT && one_in(4)) {
    errand.value = unique_value(random_.below(one_in(200) ? 512 * kKiB : 2 * keys_.value_bytes + 1));
  }
  return errand;
}

Errand Workload::mixed() {
  constexpr std::array kOps{TESSERA_GET,    TESSERA_GET,       TESSERA_GET,      TESSERA_PUT,
                            TESSERA_PUT,    TESSERA_PUT,       TESSERA_DELETE,   TESSERA_EXPIRE,
                            TESSERA_UPDATE, TESSERA_INCREMENT, TESSERA_INCREMENT};
  const uint32_t key_index = keys_.cold_keys + keys_.hot_keys + random_.below(keys_.mixed_keys);
  const tessera_op op = kOps[random_.below(kOps.size())];
  Errand errand = plain(op, key_index);
  if (op == TESSERA_GET) return errand;

  tessera_request& fields = errand.fields;
  fields.delta = 1;
  // Far enough apart that increments never lead from one to another.
  if (!one_in(4)) errand.value = std::to_string((client_ << 46 | ++made_ << 12) & INT64_MAX);
  if (op == TESSERA_UPDATE && one_in(3)) errand.action = one_in(2) ? TESSERA_KEEP : TESSERA_REMOVE;
  if (one_in(2)) {
    fields.condition = std::min<uint64_t>(1 + random_.below(4), TESSERA_IF_VERSION);
    fields.version = memory_[key_index].version;
  }
  if (op == TESSERA_EXPIRE || (op == TESSERA_PUT && one_in(4))) {
    fields.expiry =
        one_in(4) ? (op == TESSERA_PUT ? TESSERA_EXPIRY_KEEP : TESSERA_EXPIRY_NEVER) : TESSERA_EXPIRY_AFTER;
    fields.expiry_ms = 1 + static_cast<int64_t>(random_.below(50));
  }
  // Seldom, because a key remembers only so many ids.
  if (one_in(16)) errand.request_id = unique_value(0);
  return errand;
}

bool Workload::is_crowded(const Errand& errand) const {
  const bool is_mixed = errand.key_index >= keys_.cold_keys + keys_.hot_keys;
  return memory_[errand.key_index].in_flight >= (is_mixed ? 2 : 8);
}

void Workload::started(const Errand& errand) { ++memory_[errand.key_index].in_flight; }

bool Workload::ended(const Errand& errand, const tessera_result& result) {
  Memory& memory = memory_[errand.key_index];
  --memory.in_flight;
  if (result.status == TESSERA_OK) memory.version = result.version;
  // A caller whose own reply was lost repeats a write that succeeded, too.
  return !errand.request_id.empty() && (result.status == TESSERA_UNKNOWN || one_in(3));
}

}  // namespace tessera::chaos
