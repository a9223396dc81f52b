// What a keeper announces in etcd.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tessera {

struct Presence {
  std::vector<std::string> suspects;
  // The suspects of all keepers. Absent if this one is of a release without the roll call.
  std::optional<std::set<std::string>> noted;
};

// Keepers that cannot read each other would each take every shard. So the form is one list of strings, of
// which a reader ignores all that are neither addresses nor known to it.
std::string encode_presence(const Presence& presence);
std::optional<Presence> decode_presence(Bytes bytes);

}  // namespace tessera
