// Follows a Tessera cluster's changes as a continuous backup does, and keeps only the keys' names.
#pragma once

#include <set>

#include "backup/recorder.h"
#include "migrate/side.h"

namespace tessera::migrate {

class TesseraFeed final : public Feed {
 public:
  explicit TesseraFeed(const ClientSettings& settings);
  News poll() override;

 private:
  // A delete names only its slot.
  struct ShardKeys {
    uint64_t generation = 0;
    std::unordered_map<uint32_t, std::string> by_slot;
    std::set<uint32_t> with_intents;  // Their values change when a transaction commits on another key.
  };

  struct Generations {
    ShardKeys now;
    ShardKeys earlier;  // While the moves of a resize arrive.
  };

  void drop_unmoved(Generations& shard);
  void take(backup::BlockBuilder& block);

  backup::Connection connection_;
  std::vector<Generations> shards_;
  Keys changed_;
  backup::Recorder recorder_;
};

}  // namespace tessera::migrate
