#include "keeper/index/skew.h"

#include "base/check.h"
#include "keeper/copy_io.h"

namespace tessera {
namespace {

constexpr uint64_t kSampleSlots = 2048;
// In a smaller table, chance would pass for skew.
constexpr uint64_t kLeastSampleSlots = 512;
// An index bears less than this as it is.
constexpr double kLeastFactor = 1.15;
constexpr double kLeastExcessLoad = 0.1;

}  // namespace

Task<std::optional<double>> share_full(ShardOwner& owner, SlotIndex first, uint64_t count) {
  std::vector<Word> words(count);
  const Copy home = owner.home();
  if (!co_await read_words(owner, home, owner.layout().slot(first), words)) co_return std::nullopt;
  const auto full = std::ranges::count_if(words, [](Word word) { return Slot(word).full(); });
  co_return static_cast<double>(full) / static_cast<double>(count);
}

bool Skew::due(uint64_t keys) const {
  const uint64_t change = std::max(keys, measured_at_keys_) - std::min(keys, measured_at_keys_);
  // So many keys could have changed the load of one place by an eighth.
  return places() > 1 && change * places() * 8 > owner_.layout().slots() &&
         owner_.layout().index().parts().front().table_slots >= kLeastSampleSlots;
}

Task<bool> Skew::measure(uint64_t keys) {
  double densest = 0;
  double mean = 0;
  for (uint32_t position = kPositions / places() / 2; position < kPositions;
       position += kPositions / places()) {
    const IndexTable table = owner_.layout().index().table_at(position);
    const auto scale = static_cast<double>(owner_.layout().index().part_at(position).scale());
    const std::optional<double> load =
        co_await share_full(owner_, table.first, std::min(table.shape.slots(), kSampleSlots));
    if (!load) co_return false;
    densest = std::max(densest, *load * scale);
    mean += *load * scale / places();
  }
  const bool is_skewed = densest > mean * kLeastFactor &&
                         densest - mean > kLeastExcessLoad * static_cast<double>(owner_.layout().slots());
  if (is_skewed) TESSERA_PROBE("index is skewed");
  factor_ = is_skewed ? densest / mean : 1;
  measured_at_keys_ = keys;
  co_return true;
}

}  // namespace tessera
