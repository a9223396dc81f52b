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

// An entry with its messages.
class Delivery {
 public:
  Delivery(Buffer owner, uint32_t bytes, std::vector<ChannelMessage> messages)
      : owner_(std::move(owner)), bytes_(bytes), messages_(std::move(messages)) {}

  uint32_t bytes() const { return bytes_; }
  std::span<const ChannelMessage> messages() const { return messages_; }
  // Adds, in their order, the messages that a subscriber of that channel or pattern gets.
  void collect(ChannelName wanted, ScanPage& page);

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
