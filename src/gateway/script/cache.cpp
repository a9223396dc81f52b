#include "gateway/script/cache.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>

namespace tessera::gateway {
namespace {

constexpr size_t kMaxBytes = 16 * kMiB;
constexpr size_t kMostKeptBytes = 11 * kMiB;  // The rest holds even the largest script.
constexpr size_t kOverheadBytes = 256;

}  // namespace

std::string sha1_of(Bytes text) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

void ScriptCache::add(const std::string& sha1, Bytes source, bool is_loaded) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = by_sha1_.try_emplace(sha1);
  if (is_new) {
    entry->second = one_offs_.by_last_use.insert(one_offs_.by_last_use.end(),
                                                 {sha1, std::make_shared<std::string>(source)});
    one_offs_.bytes += source.size() + kOverheadBytes;
  }
  note_use(entry->second, is_loaded);
  while (kept_.bytes + one_offs_.bytes > kMaxBytes) {
    Shelf& shelf = kept_.bytes > kMostKeptBytes ? kept_ : one_offs_;
    shelf.bytes -= shelf.by_last_use.front().source->size() + kOverheadBytes;
    by_sha1_.erase(shelf.by_last_use.front().sha1);
    shelf.by_last_use.pop_front();
  }
}

void ScriptCache::note_use(Place script, bool keeps) {
  Shelf& from = shelf_of(*script);
  script->is_kept |= keeps;
  Shelf& to = shelf_of(*script);
  to.by_last_use.splice(to.by_last_use.end(), from.by_last_use, script);
  from.bytes -= script->source->size() + kOverheadBytes;
  to.bytes += script->source->size() + kOverheadBytes;
}

std::shared_ptr<const std::string> ScriptCache::find(const std::string& sha1) {
  const std::scoped_lock lock(mutex_);
  const auto found = by_sha1_.find(sha1);
  if (found == by_sha1_.end()) return nullptr;
  note_use(found->second, true);
  return found->second->source;
}

void ScriptCache::clear() {
  const std::scoped_lock lock(mutex_);
  by_sha1_.clear();
  kept_ = {};
  one_offs_ = {};
}

void SessionScripts::add(const std::string& sha1, Bytes source, bool is_loaded) {
  if (!in_exec_) return cache_.add(sha1, source, is_loaded);
  if (is_loaded) loaded_.insert(sha1);
  added_[sha1] = std::make_shared<std::string>(source);
}

std::shared_ptr<const std::string> SessionScripts::find(const std::string& sha1) const {
  if (const auto found = added_.find(sha1); found != added_.end()) return found->second;
  return cleared_ ? nullptr : cache_.find(sha1);
}

void SessionScripts::clear() {
  if (!in_exec_) return cache_.clear();
  added_.clear();
  loaded_.clear();
  cleared_ = true;
}

void SessionScripts::begin_run() {
  added_.clear();
  loaded_.clear();
  cleared_ = false;
}

void SessionScripts::end_exec(bool has_failed) {
  if (cleared_ && !has_failed) cache_.clear();
  for (const auto& [sha1, source] : added_) cache_.add(sha1, *source, loaded_.contains(sha1));
  in_exec_ = false;
  begin_run();
}

}  // namespace tessera::gateway
