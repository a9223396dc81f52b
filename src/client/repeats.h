// How a write with a request id is told from a repeat, and from another write that has the same id.
#pragma once

#include "client/job.h"
#include "format/id_list.h"

namespace tessera {

constexpr Cause kSpent{TESSERA_SPENT,
                       "a write with this request id has been applied, but it differs from this one"};
constexpr Cause kDeclined{TESSERA_CONFLICT, "an earlier attempt with this request id was declined"};

// Of what a checked request would change, in whatever order it names its keys. Every release must get the
// same. Conditions and reads do not count, and a function counts only by its keys.
uint32_t digest_of(const tessera_request& write);

struct IdUse {
  enum class By : uint8_t { kNobody, kEqualWrite, kOtherWrite };

  By by = By::kNobody;
  RequestId stored;
};

// Who has left `id` in one key's list, which is the request's id or its declined form. Another write's does
// not count in a key that the request only reads, since each key has its own ids.
IdUse find_use(Bytes ids, RequestId id, const Submission& request);

}  // namespace tessera
