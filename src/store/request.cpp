#include "store/request.h"

namespace tessera {
namespace {

constexpr uint32_t kUsualScanCount = 256;

Bytes bytes(tessera_bytes given) { return {given.data, given.size}; }

[[gnu::cold]] std::string misfit(tessera_bytes given, const char* name, uint64_t limit) {
  if (given.size <= limit) return std::string(name) + " has a size but no data";
  return std::string(name) + " of " + std::to_string(given.size) + " bytes is over the limit of " +
         std::to_string(limit);
}

bool fits(tessera_bytes given, const char* name, uint64_t limit, std::string& error) {
  if (given.size <= limit && (given.data != nullptr || given.size == 0)) return true;
  error = misfit(given, name, limit);
  return false;
}

const char* find_misuse(const tessera_request& given) {
  if (given.op > TESSERA_SCAN) return "unknown operation";
  if (given.condition > TESSERA_IF_VERSION) return "unknown condition";
  if (given.expiry > TESSERA_EXPIRY_AT) return "unknown kind of expiry";
  if (given.op == TESSERA_UPDATE && given.update == nullptr) return "an update needs a function";
  if (given.op == TESSERA_EXPIRE && given.expiry < TESSERA_EXPIRY_NEVER) return "an expire needs an expiry";
  const bool reads = given.op == TESSERA_GET || given.op == TESSERA_SCAN;
  if (reads && (given.condition != TESSERA_ALWAYS || given.expiry != TESSERA_EXPIRY_DEFAULT)) {
    return "a get or a scan takes no condition and no expiry";
  }
  return nullptr;
}

}  // namespace

std::unique_ptr<Submission> make_request(const tessera_request& given, const Geometry& geometry, Env& env,
                                         std::string& error) {
  if (given.size < sizeof given) {
    error = "the request's size field is not set";
    return nullptr;
  }
  if (const char* misuse = find_misuse(given)) {
    error = misuse;
    return nullptr;
  }
  const tessera_bytes value = given.op == TESSERA_PUT ? given.value : tessera_bytes{};
  if (!fits(given.key, "a key", kMaxKeyBytes, error) ||
      !fits(value, "a value", geometry.max_value_bytes, error) ||
      !fits(given.request_id, "a request id", TESSERA_MAX_REQUEST_ID_BYTES, error)) {
    return nullptr;
  }

  auto request = std::make_unique<Submission>();
  request->op = static_cast<tessera_op>(given.op);
  request->result.tag = given.tag;
  request->result.message = "";
  request->key_size = static_cast<uint32_t>(given.key.size);
  request->data = Buffer(given.key.size + value.size);
  append(append(request->data.data(), bytes(given.key)), bytes(value));
  request->hash = KeyHash(bytes(given.key), geometry.hash_seed);
  if (given.op == TESSERA_GET) return request;
  if (given.op == TESSERA_SCAN) {
    request->page = std::make_unique<ScanPage>(given.cursor, given.count != 0 ? given.count : kUsualScanCount,
                                               given.with_values != 0);
    return request;
  }

  request->condition = static_cast<tessera_condition>(given.condition);
  request->version = given.version;
  request->delta = given.delta;
  request->update = given.update;
  request->update_context = given.update_context;
  request->keeps_expiry = given.expiry == TESSERA_EXPIRY_KEEP ||
                          (given.expiry == TESSERA_EXPIRY_DEFAULT && given.op != TESSERA_PUT);
  if (given.expiry >= TESSERA_EXPIRY_AFTER) {
    int64_t time = 0;
    if (__builtin_add_overflow(given.expiry == TESSERA_EXPIRY_AFTER ? env.wall_ms() : 0, given.expiry_ms,
                               &time)) {
      error = "the expiry is too far in the future";
      return nullptr;
    }
    request->expires_at_ms = std::max<int64_t>(time, 1);
  }
  if (given.request_id.size > 0) {
    const KeyHash id(bytes(given.request_id), geometry.hash_seed);
    request->has_id = true;
    request->id = {id.low, static_cast<uint32_t>(id.high)};
  }
  return request;
}

}  // namespace tessera
