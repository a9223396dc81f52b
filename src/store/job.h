// Requests as the client keeps them, and jobs: the requests on one key that are carried out as one.
#pragma once

#include <vector>

#include "format/record.h"
#include "store/route.h"
#include "tessera/tessera.h"

namespace tessera {

// A status with its reason, which is a literal.
struct Cause {
  tessera_status status = TESSERA_OK;
  const char* message = "";
};

constexpr Cause kNoAnswer{TESSERA_UNAVAILABLE, "the key's servers did not answer before the deadline"};

constexpr Cause kAbsent{TESSERA_ABSENT, "the key has no value"};

constexpr bool is_write(uint32_t op) { return op != TESSERA_GET && op != TESSERA_SCAN; }

struct ScanPage {
  uint64_t cursor = 0;
  uint32_t count = 0;
  bool with_values = false;
  std::vector<tessera_entry> entries;
  std::vector<Buffer> records;
};

struct Submission : ListHook, Pooled {
  Submission(tessera_op its_op, uint64_t tag, Bytes key, Bytes value, KeyHash its_hash)
      : op(its_op),
        key_size(static_cast<uint32_t>(key.size())),
        data(key.size() + value.size()),
        hash(its_hash),
        result{.tag = tag, .message = ""} {
    append(append(data.data(), key), value);
  }

  tessera_op op;
  uint32_t key_size;
  Buffer data;  // The key, then the value.
  KeyHash hash;
  Time submitted;
  Time deadline;

  tessera_condition condition = TESSERA_ALWAYS;
  bool keeps_expiry = false;
  bool has_id = false;
  bool admitted = false;
  bool wrote_last = false;  // The job's record holds this request's value or mark, and gives it its version.
  tessera_version version{};
  int64_t expires_at_ms = 0;
  int64_t delta = 0;
  RequestId id;
  tessera_update_fn update = nullptr;
  void* update_context = nullptr;

  tessera_result result;
  Buffer answer;  // What result.value points into.
  std::unique_ptr<ScanPage> page;

  Bytes key() const { return {data.data(), key_size}; }
  Bytes value() const { return data.bytes().substr(key_size); }
  void end(Cause cause) {
    result.status = cause.status;
    result.message = cause.message;
  }
};

struct Job : ListHook, Pooled {
  explicit Job(const Submission& first)
      : data(first.data), key(first.key()), hash(first.hash), writes(is_write(first.op)) {}

  Buffer data;
  Bytes key;
  KeyHash hash;
  bool writes = false;
  Job* next_on_key_table = nullptr;

  // A request leaves at its deadline, whatever the job is doing.
  List<Submission> requests;
  List<Submission> queued;  // Writes that wait for those.
  bool lost_a_request = false;
  bool abandoned() const { return requests.empty(); }

  Moment begin;             // After all of them were submitted.
  bool in_doubt = false;    // A record of theirs may have been applied, or may still be.
  Cause delay = kNoAnswer;  // What holds the job up.
  uint32_t setbacks = 0;
};

inline tessera_version version_of(Sighting seen) { return {uint64_t{seen.index} + 1, seen.slot.version()}; }

}  // namespace tessera
