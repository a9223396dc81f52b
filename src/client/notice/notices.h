// The requests by which a client hears of changes: watches and channels. Servers are passive, so all of them
// poll. See docs/channels.md. A client has none of this until it makes such a request.
#pragma once

#include "client/notice/listeners.h"
#include "client/notice/publisher.h"
#include "client/notice/rosters.h"

namespace tessera {

// Of a request whose op is_notice(). Null if it is valid.
const char* find_misuse_of_notice(const tessera_request& given);

class Notices {
 public:
  Notices(Engine& engine, Cluster& cluster, const LossMarks& losses)
      : host_(engine, cluster), rosters_(host_, losses) {}

  // `flags` are tessera_channel_flags. A request that it refuses has no result.
  Cause start(std::unique_ptr<Submission> request, uint32_t flags);
  void offer_ride() { host_.pacer.offer_ride(); }
  // The watches and listens that have no result yet.
  size_t waits() const { return host_.waits(); }

 private:
  void dispatch(std::unique_ptr<Submission> request, uint32_t flags);
  Task<> subscribe(std::unique_ptr<Submission> request, ChannelKind kind);
  Task<> find_end(uint32_t ring, Time deadline, RingPosition& end, Cause& failure);
  Task<> unsubscribe(std::unique_ptr<Submission> request, ChannelKind kind);
  Task<> count(std::unique_ptr<Submission> request, ChannelKind kind, bool matching);

  NoticeHost host_;
  Publisher publisher_{host_};
  Listeners listeners_{host_};
  Rosters rosters_;
  Scope tasks_;
};

}  // namespace tessera
