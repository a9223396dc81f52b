#include "gateway/script/cache.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>

namespace tessera::gateway {
namespace {

constexpr size_t kMaxBytes = 16 * kMiB;
constexpr size_t kOverheadBytes = 256;

}  // namespace

std::string sha1_of(Bytes text) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

void ScriptCache::add(const std::string& sha1, Bytes source) {
  const std::scoped_lock lock(mutex_);
  if (scripts_.contains(sha1)) return;
  by_age_.push_back(scripts_.emplace(sha1, std::make_shared<std::string>(source)).first);
  bytes_ += source.size() + kOverheadBytes;
  for (; bytes_ > kMaxBytes; by_age_.pop_front()) {
    bytes_ -= by_age_.front()->second->size() + kOverheadBytes;
    scripts_.erase(by_age_.front());
  }
}

std::shared_ptr<const std::string> ScriptCache::find(const std::string& sha1) const {
  const std::scoped_lock lock(mutex_);
  const auto found = scripts_.find(sha1);
  return found == scripts_.end() ? nullptr : found->second;
}

void ScriptCache::clear() {
  const std::scoped_lock lock(mutex_);
  scripts_.clear();
  by_age_.clear();
  bytes_ = 0;
}

}  // namespace tessera::gateway
