#include "import/valkey_feed.h"

#include <algorithm>

namespace tessera::importer {

// Tracking lasts as long as the connection that asked for it, so the listener asks for itself.
ValkeyFeed::ValkeyFeed(Valkey& valkey) : valkey_(valkey) {
  for (const ValkeyLink& primary : valkey.primaries()) {
    ValkeyLink& listener = listeners_.emplace_back(primary.address(), valkey.login());
    const std::string id = std::to_string(listener.call(REDIS_REPLY_INTEGER, {"CLIENT", "ID"})->integer);
    listener.call(REDIS_REPLY_STATUS, {"CLIENT", "TRACKING", "ON", "BCAST", "REDIRECT", id});
    listener.call(REDIS_REPLY_ARRAY, {"SUBSCRIBE", "__redis__:invalidate"});
  }
  scan_ = valkey.scan();
}

ValkeyFeed::News ValkeyFeed::poll() {
  News news;
  // A server names changed keys at the end of a turn of its loop, which may be behind the first pong.
  for (int round = 0; round < 2; ++round) {
    for (ValkeyLink& listener : listeners_) {
      listener.queue({"PING"});
      listener.flush();
    }
    for (ValkeyLink& listener : listeners_) take_until_pong(listener, news.keys);
  }
  std::ranges::sort(news.keys);
  news.keys.erase(std::ranges::unique(news.keys).begin(), news.keys.end());
  if (const std::optional<Keys> page = scan_ ? scan_() : std::nullopt) {
    news.keys.insert(news.keys.end(), page->begin(), page->end());
    return news;
  }
  scan_ = nullptr;
  valkey_.check_shape();
  news.complete = true;
  return news;
}

void ValkeyFeed::take_until_pong(ValkeyLink& listener, Keys& keys) {
  for (;;) {
    const Reply message = listener.take(REDIS_REPLY_ARRAY);
    listener.expect(message->elements >= 2);
    if (text_of(*message->element[0]) == "pong") return;
    const redisReply& changed = *message->element[message->elements - 1];
    if (changed.type != REDIS_REPLY_ARRAY)
      throw Failure(TESSERA_UNAVAILABLE, listener.address() + " was flushed");
    for (const redisReply* key : elements_of(changed)) keys.emplace_back(text_of(*key));
  }
}

}  // namespace tessera::importer
