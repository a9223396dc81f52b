// READs and CASes of one round that follow each other on one link. The link treats them as one verb, so their
// replies cost it nothing each.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/check.h"
#include "verbs/link.h"

namespace tessera {

// It must not move until its round has ended.
class VerbRun : Slice {
 public:
  // Nothing else may be queued on the link from the run's first verb to its last, all in one turn. The link
  // must have no escort.
  void begin(Round& round, Link& link) {
    release();
    round_ = &round;
    link_ = &link;
    starts_.clear();
    bytes_ = 0;
  }
  void reserve(size_t verbs) { starts_.reserve(verbs); }
  // Each returns the verb's number in the run. No READ may be empty.
  [[gnu::always_inline]] uint32_t read(RegionOffset offset, uint32_t length) {
    return add(wire::Verb::kRead, offset, length);
  }
  [[gnu::always_inline]] uint32_t cas(RegionOffset offset, Word expected, Word desired) {
    const uint32_t verb = add(wire::Verb::kCas, offset, kWordBytes);
    if (!link_->failed()) link_->queue_cas_body(expected, desired);
    return verb;
  }

  uint32_t verbs() const { return static_cast<uint32_t>(starts_.size()); }
  // Of all the replies.
  uint32_t bytes() const { return bytes_; }
  const Link* link() const { return link_; }

  // All of its verbs were, or none counts.
  bool answered() const { return data != nullptr; }
  const char* body(uint32_t verb) const { return data + starts_[verb]; }
  const Buffer& buffer() const { return owner; }
  Slice slice(uint32_t verb) const { return {owner, body(verb)}; }
  // Lets go of the replies. See Slice.
  void release() { static_cast<Slice&>(*this) = {}; }

 private:
  friend class Link;

  [[gnu::always_inline]] uint32_t add(wire::Verb verb, RegionOffset offset, uint32_t length) {
    if (bytes_ == 0 && round_->admit(*link_))
      link_->replies_.emplace_back(round_, static_cast<Slice*>(this), 0, Link::Kind::kRun);
    starts_.push_back(bytes_);
    bytes_ += length + 1;
    if (!link_->failed()) [[likely]] {
      Link::Reply& reply = link_->replies_.back();
      TESSERA_CHECK(reply.into == static_cast<Slice*>(this), "another verb has interrupted a run");
      reply.length = bytes_ - 1;
      link_->queue_header(verb, offset, length);
    }
    return verbs() - 1;
  }
  // Whether the reply's first so many bytes end with the status of a later verb.
  bool ends_with_status(size_t bytes) const {
    return bytes > 0 && std::ranges::binary_search(starts_, bytes);
  }

  Round* round_ = nullptr;
  Link* link_ = nullptr;
  uint32_t bytes_ = 0;
  // Of the bodies, between which lie the status bytes.
  boost::container::small_vector<uint32_t, 20, pool::Allocator<uint32_t>> starts_;
};

}  // namespace tessera
