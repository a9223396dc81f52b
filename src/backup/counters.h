// A counter is spread over keys, of which a source has only those that existed at its time. So a restore that
// overwrites a counter must delete its other parts, or their sum would be one that it never had.
#pragma once

#include <mutex>
#include <set>

#include "backup/reader.h"
#include "client/settings.h"

namespace tessera::backup {

// The name of the counter that could have this key as a part.
std::optional<Bytes> counter_of(Bytes key);

class OverwrittenCounters {
 public:
  // Passes on the entries of a source that overwrites, and notes the counters among them. If `only_as_a_part`
  // holds of a key, it leaves out any other kind of value.
  class Watch final : public Source {
   public:
    Watch(Source& all, OverwrittenCounters& counters, std::function<bool(Bytes)> only_as_a_part = {})
        : all_(all), counters_(counters), only_as_a_part_(std::move(only_as_a_part)) {}

    uint64_t file_bytes() const override { return all_.file_bytes(); }
    bool next(Block& block) override;
    bool deletes() const override { return all_.deletes(); }
    Source* pages_of_all_parts() override { return all_.pages_of_all_parts(); }

   private:
    Source& all_;
    OverwrittenCounters& counters_;
    std::function<bool(Bytes)> only_as_a_part_;
  };

  bool empty() const { return names_.empty(); }
  // For a restore in parts: the source has these parts too, although they are for another to write.
  void spare(Source& all);

  // These return how many parts they have deleted. The first scans the cluster.
  uint64_t delete_other_parts(ClientSettings settings) const;
  uint64_t delete_other_parts(ClientSettings settings, Bytes counter) const;

 private:
  uint64_t delete_parts_among(ClientSettings settings, std::vector<std::string> keys) const;

  std::mutex mutex_;
  std::set<std::string, std::less<>> names_;
  std::set<std::string, std::less<>> parts_;  // That the source has.
};

}  // namespace tessera::backup
