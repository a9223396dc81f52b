#include "client/repeats.h"

#include "client/request.h"
#include "words/text.h"

namespace tessera {
namespace {

// A command's name may be in either case.
uint64_t digest_of_value(const tessera_request& write) {
  const Bytes value = carries_value(write.op) ? bytes(write.value) : Bytes();
  if (!is_on_collection(write.op)) return carries_value(write.op) ? checksum(value) : 0;
  std::string name(value.substr(sizeof(uint32_t), load<uint32_t>(value.data())));
  std::ranges::transform(name, name.begin(), to_lower);
  return mix(checksum(name)) + checksum(value.substr(sizeof(uint32_t) + name.size()));
}

uint64_t digest_of_change(const tessera_request& write) {
  uint32_t expiry = write.expiry;
  if (expiry == TESSERA_EXPIRY_DEFAULT)
    expiry = write.op == TESSERA_PUT ? TESSERA_EXPIRY_NEVER : TESSERA_EXPIRY_KEEP;
  if (expiry == TESSERA_EXPIRY_AT && write.expiry_ms == 0) expiry = TESSERA_EXPIRY_NEVER;
  const bool has_delta = write.op == TESSERA_INCREMENT || write.op == TESSERA_LEASE;
  const std::array<uint64_t, 6> fields{
      write.op,
      checksum(bytes(write.key)),
      digest_of_value(write),
      has_delta ? static_cast<uint64_t>(write.delta) : 0,
      expiry,
      expiry >= TESSERA_EXPIRY_AFTER ? static_cast<uint64_t>(write.expiry_ms) : 0};
  return checksum(bytes_of(fields));
}

}  // namespace

uint32_t digest_of(const tessera_request& write) {
  if (write.cursor > kStandsForAFunction) return static_cast<uint32_t>(mix(write.cursor));
  const bool is_transaction = write.op == TESSERA_TRANSACTION;
  const bool has_function = write.cursor == kStandsForAFunction || write.op == TESSERA_UPDATE ||
                            (is_transaction && write.transaction != nullptr);
  uint64_t sum = 0;
  for (const tessera_request& step :
       is_transaction ? std::span(write.steps, write.step_count) : std::span(&write, 1)) {
    if (has_function) {
      sum += checksum(bytes(step.key));
    } else if (is_write(step.op)) {
      sum += digest_of_change(step);
    }
  }
  return static_cast<uint32_t>(mix(sum));
}

IdUse find_use(Bytes ids, RequestId id, const Submission& request) {
  const size_t at = request.has_id ? find_id(ids, id) : Bytes::npos;
  if (at == Bytes::npos) return {};
  const auto stored = load<RequestId>(&ids[at]);
  const auto before = at > 0 ? load<RequestId>(&ids[at - sizeof(RequestId)]) : stored;
  // Release 0.5.0 wrote no notes, and promised that the first key would take any write for a repeat.
  if (is_note_of(before, stored) ? digest_in(before) == request.digest : request.key_use == KeyUse::kFirst)
    return {IdUse::By::kEqualWrite, stored};
  return {request.key_use == KeyUse::kRead ? IdUse::By::kNobody : IdUse::By::kOtherWrite, stored};
}

}  // namespace tessera
