// Reads a ring's entries, from its own key and from the pages that hold the older ones.
#pragma once

#include "client/notice/host.h"
#include "format/ring.h"

namespace tessera {

constexpr Cause kOvertaken{TESSERA_LOST, "the subscriber has fallen too far behind, and has missed messages"};
constexpr Cause kRingLost{TESSERA_LOST,
                          "the channel's ring has been lost, and messages may have gone with it"};

// A run, with the buffers that its entries point into.
struct OwnedRun : RingRun {
  std::vector<Buffer> owners;
};

// Of a ring's key that has been read. It is kRingLost if the key is absent.
Cause take_run(const Glance& glance, OwnedRun& run);

// Yields the entries from a number below `head.next()` on. There is at least one, unless it fails.
Task<Cause> read_entries(NoticeHost& host, const OwnedRun& head, uint64_t from, OwnedRun& run);

// One listen's result. It takes no further entry of any ring once it is full.
class Harvest {
 public:
  bool is_full() const { return bytes_ >= kMostBytes; }
  void add(const ChannelMessage& message);
  // The messages that were added last point into it.
  void hold(const Buffer& owner, uint64_t bytes);
  bool empty() const { return page->entries.empty(); }

  std::unique_ptr<ScanPage> page = std::make_unique<ScanPage>();

 private:
  static constexpr uint64_t kMostBytes = 4 * kMiB;

  uint64_t bytes_ = 0;
  size_t held_messages_ = 0;
};

// An entry with its messages.
class Delivery {
 public:
  Delivery(Buffer owner, uint32_t bytes, std::vector<ChannelMessage> messages)
      : owner_(std::move(owner)), bytes_(bytes), messages_(std::move(messages)) {}

  uint32_t bytes() const { return bytes_; }
  std::span<const ChannelMessage> messages() const { return messages_; }
  // Adds, in their order, the messages that a subscriber of that channel or pattern gets.
  void collect(ChannelName wanted, Harvest& harvest);

 private:
  Buffer owner_;
  uint32_t bytes_;
  std::vector<ChannelMessage> messages_;
  std::vector<uint32_t> by_channel_;  // Indexes of the messages. It is made when it is first needed.
};

// Like read_entries, with the messages. It stops after about a megabyte.
Task<Cause> read_deliveries(NoticeHost& host, const OwnedRun& head, uint64_t from,
                            std::vector<Delivery>& deliveries);

}  // namespace tessera
