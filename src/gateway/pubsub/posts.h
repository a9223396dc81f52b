// Messages that a batch of commands has asked to publish. They wait until its writes have been applied.
#pragma once

#include <string>
#include <vector>

#include "gateway/command/refusal.h"

namespace tessera::gateway {

struct Post {
  uint32_t kind = 0;
  std::string channel;
  std::string message;

  size_t held_bytes() const { return sizeof(Post) + channel.size() + message.size(); }
};

class Posts {
 public:
  // Throws if they would pass their limit, or the gateway's memory.
  void add(Post post, Account& account) {
    const size_t bytes = charge_.bytes() + post.held_bytes();
    if (bytes > kMostBytes) throw Overrun("ERR a transaction or a script may publish at most 16 MiB");
    if (posts_.empty()) charge_ = Charge(account);
    if (!charge_.ask(bytes)) throw Shortage();
    posts_.push_back(std::move(post));
  }
  size_t size() const { return posts_.size(); }
  bool empty() const { return posts_.empty(); }
  void keep_first(size_t count) {
    for (; posts_.size() > count; posts_.pop_back())
      charge_.set(charge_.bytes() - posts_.back().held_bytes());
  }
  std::vector<Post> take() {
    charge_.set(0);
    return std::exchange(posts_, {});
  }

 private:
  static constexpr size_t kMostBytes = 16 * kMiB;

  std::vector<Post> posts_;
  Charge charge_;
};

}  // namespace tessera::gateway
