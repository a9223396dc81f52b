// Reads arbitrary bytes as a view and as a spec, from a server's directory and from etcd.
#include "format/view.h"

#include <algorithm>

#include "base/check.h"
#include "format/archive.h"

namespace tessera {
namespace {

void fuzz(Bytes bytes) {
  parse_published(bytes);
  if (const auto view = archive::decode<View>(bytes)) {
    const std::string published = publishable(*view);
    TESSERA_CHECK(published.size() <= kWordBytes + bytes.size() &&
                      publishable(parse_published(published).value_or(View{})) == published,
                  "a view changes when it is published");
  }
  if (auto spec = archive::decode<Spec>(bytes); spec && !find_fault(*spec)) {
    assign_shards(*spec);
    TESSERA_CHECK(spec->shard_groups.size() == spec->geometry.shards, "a shard has no group");
    for (const uint32_t group : spec->shard_groups) {
      const auto serves = [&](const ServerSpec& server) { return server.group == group && !server.draining; };
      TESSERA_CHECK(std::ranges::any_of(spec->servers, serves), "a shard is in a group with no servers");
    }
  }
}

}  // namespace
}  // namespace tessera

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
