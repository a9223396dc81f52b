#include "store/request.h"

namespace tessera {
namespace {

constexpr uint32_t kUsualScanCount = 256;

tessera_bytes value_of(const tessera_request& given) {
  return given.op == TESSERA_PUT ? given.value : tessera_bytes{};
}

[[gnu::cold, gnu::noinline]] bool misfit(tessera_bytes given, const char* name, uint64_t limit,
                                         std::string& error) {
  error =
      std::string(name) + (given.size <= limit ? " has a size but no data"
                                               : " of " + std::to_string(given.size) +
                                                     " bytes is over the limit of " + std::to_string(limit));
  return false;
}

bool fits(tessera_bytes given, const char* name, uint64_t limit, std::string& error) {
  return (given.size <= limit && (given.data != nullptr || given.size == 0)) ||
         misfit(given, name, limit, error);
}

const char* find_misuse(const tessera_request& given) {
  if (given.op > TESSERA_MARK) return "unknown operation";
  if (given.condition > TESSERA_IF_VERSION) return "unknown condition";
  if (given.expiry > TESSERA_EXPIRY_AT) return "unknown kind of expiry";
  if (given.op == TESSERA_UPDATE && given.update == nullptr) return "an update needs a function";
  if (given.op == TESSERA_EXPIRE && given.expiry < TESSERA_EXPIRY_NEVER) return "an expire needs an expiry";
  if (given.op == TESSERA_MARK && (given.expiry < TESSERA_EXPIRY_AFTER || given.condition != TESSERA_ALWAYS ||
                                   given.request_id.size != 0)) {
    return "a mark needs a time to expire, and takes no condition and no request id";
  }
  if (given.if_changed != 0 && given.op != TESSERA_GET) return "only a get takes if_changed";
  if (!is_write(given.op) && (given.condition != TESSERA_ALWAYS || given.expiry != TESSERA_EXPIRY_DEFAULT)) {
    return "a get or a scan takes no condition and no expiry";
  }
  return nullptr;
}

}  // namespace

bool check_request(const tessera_request& given, const Geometry& geometry, std::string& error) {
  const char* misuse = given.size < sizeof given ? "the request's size field is not set" : find_misuse(given);
  if (misuse != nullptr) {
    error = misuse;
    return false;
  }
  return fits(given.key, "a key", kMaxKeyBytes, error) &&
         fits(value_of(given), "a value", geometry.max_value_bytes, error) &&
         fits(given.request_id, "a request id", TESSERA_MAX_REQUEST_ID_BYTES, error);
}

std::unique_ptr<Submission> make_request(const tessera_request& given, KeyHash hash, const Geometry& geometry,
                                         Env& env, std::string& error) {
  auto request = std::make_unique<Submission>(static_cast<tessera_op>(given.op), given.tag, bytes(given.key),
                                              bytes(value_of(given)), hash);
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
