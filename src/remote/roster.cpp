#include "remote/roster.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr Duration kBetweenRereads = 1s;
constexpr Duration kFailureCounts = 5s;

}  // namespace

Roster::Roster(Env& env, std::vector<std::string> configured, Reread reread)
    : env_(env),
      reread_(std::move(reread)),
      reread_at_(env.now() + kBetweenRereads),
      configured_(std::move(configured)) {
  merge();
}

void Roster::follow(std::set<std::string> named) {
  named_ = std::move(named);
  merge();
}

void Roster::merge() {
  std::set<std::string> all = named_;
  all.insert(configured_.begin(), configured_.end());
  addresses_.assign(all.begin(), all.end());
  std::erase_if(failed_at_, [&](const auto& entry) { return !all.contains(entry.first); });
}

void Roster::reread() {
  if (!reread_ || env_.now() < reread_at_) return;
  reread_at_ = env_.now() + kBetweenRereads;
  if (std::vector<std::string> current = reread_(); !current.empty()) configured_ = std::move(current);
  merge();
}

std::string Roster::pick(Random& random) {
  reread();
  const Time now = env_.now();
  std::erase_if(failed_at_, [&](const auto& entry) { return now - entry.second > kFailureCounts; });
  std::vector<std::string> hopeful;
  std::ranges::copy_if(addresses_, std::back_inserter(hopeful),
                       [&](const std::string& address) { return !failed_at_.contains(address); });
  const std::vector<std::string>& choices = hopeful.empty() ? addresses_ : hopeful;
  return choices[random.below(choices.size())];
}

}  // namespace tessera
