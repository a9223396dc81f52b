#include "keeper/membership/packet_loss.h"

#include <algorithm>

namespace tessera {
namespace {

// Each other probe takes 1 off. So the score rises where over a tenth of the packets are lost each way.
constexpr int kScoreOfAResend = 4;
constexpr int kLossyScore = 32;
// Ten seconds of sound probes work it off.
constexpr int kHighestScore = 50;
// By then a loss that all servers share has shown on most of them.
constexpr Duration kShortestTrial = 2s;
constexpr Duration kRecent = 3s;

}  // namespace

void PacketLoss::watch(const std::vector<std::string>& addresses) {
  std::erase_if(records_, [&](const auto& entry) { return std::ranges::count(addresses, entry.first) == 0; });
  std::erase_if(lossy_, [&](const std::string& address) { return !records_.contains(address); });
  for (const std::string& address : addresses) records_.try_emplace(address);
}

bool PacketLoss::note(const std::string& address, bool was_resent, Duration now) {
  Record& record = records_.at(address);
  if (record.score == 0) record.doubted_at = now;
  if (was_resent) record.recent_until = now + kRecent;
  const bool is_to_blame = was_resent && are_most_others_sound(address, now);
  record.score = std::clamp(record.score + (is_to_blame ? kScoreOfAResend : -1), 0, kHighestScore);
  if (record.score == 0) return lossy_.erase(address) != 0;
  if (record.score < kLossyScore || now - record.doubted_at < kShortestTrial ||
      !lossy_.insert(address).second)
    return false;
  record.score = kHighestScore;
  return true;
}

bool PacketLoss::is_on_trial(const std::string& address, Duration now) const {
  return records_.at(address).score > 0 && !lossy_.contains(address) && are_most_others_sound(address, now);
}

bool PacketLoss::are_most_others_sound(const std::string& address, Duration now) const {
  const auto is_sound = [&](const auto& entry) {
    return entry.first != address && now >= entry.second.recent_until;
  };
  return 2 * std::ranges::count_if(records_, is_sound) >= std::ssize(records_);
}

}  // namespace tessera
