#include "client/repeats.h"

#include "client/request.h"

namespace tessera {
namespace {

uint64_t digest_of_change(const tessera_request& write) {
  uint32_t expiry = write.expiry;
  if (expiry == TESSERA_EXPIRY_DEFAULT)
    expiry = write.op == TESSERA_PUT ? TESSERA_EXPIRY_NEVER : TESSERA_EXPIRY_KEEP;
  if (expiry == TESSERA_EXPIRY_AT && write.expiry_ms == 0) expiry = TESSERA_EXPIRY_NEVER;
  const bool has_delta = write.op == TESSERA_INCREMENT || write.op == TESSERA_LEASE;
  const std::array<uint64_t, 6> fields{
      write.op,
      checksum(bytes(write.key)),
      carries_value(write.op) ? checksum(bytes(write.value)) : 0,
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

IdUse find_use(Bytes ids, const Submission& request) {
  const size_t at = request.has_id ? find_id(ids, request.id) : Bytes::npos;
  if (at == Bytes::npos) return {};
  const auto stored = load<RequestId>(&ids[at]);
  const auto before = at > 0 ? load<RequestId>(&ids[at - sizeof(RequestId)]) : stored;
  // Release 0.5.0 wrote no notes, and promised that the first key would take any write for a repeat.
  const bool is_equal =
      is_note_of(before, stored) ? digest_in(before) == request.digest : request.is_first_key;
  return {is_equal ? IdUse::By::kEqualWrite : IdUse::By::kOtherWrite, stored};
}

}  // namespace tessera
