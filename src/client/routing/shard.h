// What a client knows of one shard: its view, whether that view still holds, and where its segments are.
#pragma once

#include <map>

#include "client/log/log_writer.h"
#include "client/policy/priorities.h"
#include "client/read/known_segments.h"
#include "client/routing/roll_call.h"
#include "client/routing/route.h"
#include "format/directory.h"
#include "format/record.h"
#include "remote/segment_reader.h"

namespace tessera {

class Cluster;

class Shard final : SegmentReader::Members {
 public:
  Shard(Cluster& cluster, View view);

  // Takes a view of a higher revision.
  void adopt(View view);
  const View& view() const { return view_; }
  const Geometry& geometry() const { return geometry_; }
  // The route for a request that began at `begin`. It is null while the shard is recovering, or while the
  // client checks that the view has not been given up and that no copy has gone back in time. Wait with
  // await_retry() then.
  const std::shared_ptr<Route>& route(Moment begin, Use use) {
    return begin.time < check_at_[static_cast<size_t>(use)] ? route_for(use)
                                                            : check_route(begin, use, view_lease());
  }
  // A route for reading that has been checked lately. No answer may rest on that alone.
  const std::shared_ptr<Route>& recent_route();
  // Whether a request may have used its servers lately. One that finds the route unexpired leaves no trace.
  bool is_in_use(Time now) const { return now < wanted_at_ + (2 * kViewLease); }
  // Whether requests wait because no keeper stamps the servers with its copies.
  bool lacks_a_keeper() const { return read_route_ && read_route_->servers->lacks_a_keeper(); }
  // Only for telling whether a route is still the latest. No request may start on it.
  const std::shared_ptr<Route>& latest_route() const { return route_; }
  // The same, except that it lasts through a planned pause.
  const std::shared_ptr<Route>& latest_read_route() const { return read_route_; }
  // Waits until most of the shard's voters have answered, or until no more will.
  Task<> call_the_roll(Time deadline);
  // Fetches a newer view in the background, if a voter has shown that there is one.
  void follow_voters();
  // Whether a quorum of its voters, asked now, shows no later view.
  Task<bool> view_is_latest(Time deadline);
  // For a request that has met trouble on `tried`, or found no route. It waits longer after each setback.
  Task<> await_retry(const Route* tried, uint32_t& setbacks);
  bool view_is_behind() const { return heard_revision_ > view_.revision; }

  void read_signs(Round& round, Link& link, Signs& signs) const {
    round.read_last(link, Directory::signs(view_.shard), mutable_bytes_of(signs));
  }
  // Whether the server showed the route's epoch. It then also answered every verb before that READ.
  bool shows_epoch(const Route& route, const Signs& signs);
  bool home_shows_epoch(const Route& route, const Signs& signs);
  bool full() const { return full_; }
  Priorities& priorities() { return priorities_; }
  void call_keeper(const Route& route, Call call, uint32_t argument = 0);

  // Whether the route's home was still the shard's home when a request began. kExact trusts no clock.
  enum class Trust : uint8_t { kLease, kExact };
  bool confirmed(const Route& route, Moment begin, Trust trust) {
    return covers(route.confirmed, begin, lease(route, trust)) || confirmed_by_polls(route, begin, trust);
  }
  // Renews the lease if need be, for all shards that have the same servers.
  void start_confirming(const std::shared_ptr<Route>& route, Moment begin, Trust trust);
  Task<bool> confirm(std::shared_ptr<Route> route, Moment begin, Trust trust);
  // Call it when every standby has shown the epoch behind a record that was sent at `sent`.
  static void note_logged(const Route& route, Moment sent);

  // Null if the member is down, and while this client reads around the member, because it lags.
  Link* if_up(uint32_t member) override;
  // Reads around that server too, until the next call. It may be null. See LateServers.
  void spare(const Peer* server) { spared_ = server; }
  // Each is a member's id and its server.
  const auto& members_up() const { return up_; }
  // Whether the server has no copy of this shard, and parity could stand in for its blocks.
  bool can_do_without(const Peer& server) const;
  // Whether a server with a copy, which the view has down, answered this client when it was last asked. This
  // asks again in the background.
  bool hears_a_dropped_copy();

  void list_memory(WorkingSet& set) const;
  Cluster& cluster() { return cluster_; }
  const RecordCodec& codec() const { return codec_; }
  KnownSegments& known_segments() { return known_segments_; }
  SegmentReader& segments() { return reader_; }
  LogWriter& log() { return log_; }

 private:
  bool reads_around(const Peer& server) const;
  Link* if_lagging(uint32_t member) override;
  Link* if_down(uint32_t member) override;
  Task<> ask_dropped(uint32_t member, std::shared_ptr<Peer> peer);
  bool may_serve_gets() const;
  bool needs_new_view() const;
  void keep_looking();
  // Asks the servers for a newer view, and waits for one: at most `limit`, unless nothing else can help.
  Signal::Wait await_view(Duration limit);
  const std::shared_ptr<Route>& check_route(Moment begin, Use use, Duration lease);
  // With no lease, each request has a check of its own.
  Duration view_lease() const {
    return geometry_.lease_ms == 0 && !TESSERA_MUTANT(view_is_always_leased) ? 0s : kViewLease;
  }
  bool is_settled(const Replica& replica, const Signs& signs);
  const std::shared_ptr<Route>& route_for(Use use) const { return use == Use::kRead ? read_route_ : route_; }
  std::shared_ptr<Route> route_through_pause();
  // A pause may end at any moment.
  Duration lease(const Route& route, Trust trust) const {
    const bool is_leased = trust == Trust::kLease && (route.pause == 0 || TESSERA_MUTANT(lease_in_a_pause));
    return is_leased ? geometry_.lease_ms * 1ms : 0ms;
  }
  bool vouches(const Route& route, const Replica& standby);
  bool confirmed_by_polls(const Route& route, Moment begin, Trust trust);

  Cluster& cluster_;
  Geometry geometry_;
  Directory directory_;
  RecordCodec codec_;
  View view_;
  std::vector<std::pair<uint32_t, std::shared_ptr<Peer>>> up_;
  const Peer* spared_ = nullptr;
  struct Dropped {
    Time ask_at = Time::min();
    bool answers = false;
  };
  std::map<uint32_t, Dropped> dropped_;  // By member.
  std::shared_ptr<Route> route_;
  std::shared_ptr<Route> read_route_;
  RollCall roll_call_;
  // For each use, a request that began before this may take the route without a check.
  std::array<Time, 2> check_at_{Time::min(), Time::min()};
  Time wanted_at_ = Time::min();
  bool in_check_ = false;  // The last request that asked for the route must wait for a check.
  Word last_checked_;      // The last epoch word that passed its check.
  uint64_t heard_revision_ = 0;
  bool full_ = false;
  Priorities priorities_;
  KnownSegments known_segments_{*this, geometry_};
  SegmentReader reader_;
  Signal view_changed_;
  Time awaited_until_;
  Timer look_timer_;
  LogWriter log_;
  Scope checks_;
};

}  // namespace tessera
