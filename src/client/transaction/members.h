// A group of keys is a list of its members' names, which is stored under a key of its own.
#pragma once

#include "client/job.h"

namespace tessera {

// The operation of a step that adds the names in its value to such a list. Users cannot submit it.
constexpr auto kJoin = static_cast<tessera_op>(15);

inline std::string list_key_of(Bytes group) { return std::string(TESSERA_GROUP_PREFIX).append(group); }

// On success `next` is the new list. The cause is TESSERA_ABSENT if nothing is added. The request's counter
// becomes 1 if the list has just doubled in length, which makes it worth pruning.
Cause plan_join(Submission& request, Bytes members, uint64_t max_value_bytes, std::string& next);

}  // namespace tessera
