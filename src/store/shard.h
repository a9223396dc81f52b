// What a client knows of one shard: its view, whether that view still holds, and where its segments are.
#pragma once

#include <deque>

#include "format/directory.h"
#include "format/record.h"
#include "store/backlog.h"
#include "store/log_writer.h"
#include "store/priorities.h"
#include "store/route.h"
#include "store/segment_reader.h"

namespace tessera {

class Cluster;

class Shard final : SegmentReader::Members {
 public:
  Shard(Cluster& cluster, View view);

  // Takes a view of a higher revision.
  void adopt(View view);
  const View& view() const { return view_; }
  const Geometry& geometry() const { return geometry_; }
  // Null while the shard is recovering.
  const std::shared_ptr<Route>& route() const { return route_; }
  // For a request that has met trouble on `tried`, or found no route. It waits longer after each setback.
  Task<> await_retry(const Route* tried, uint32_t& setbacks);
  // After that, if the pause is over: waits until the requests that began earlier have had their turn.
  Task<Backlog::Turn> await_turn(const Route* tried, Moment begin, size_t requests);
  bool view_is_behind() const { return heard_revision_ > view_.revision; }

  void read_signs(Round& round, Link& link, Signs& signs) const {
    round.read(link, directory_.signs(view_.shard), mutable_bytes_of(signs));
  }
  // Whether the server showed the route's epoch. It then also answered every verb before that READ.
  bool shows_epoch(const Route& route, const Signs& signs);
  bool home_shows_epoch(const Route& route, const Signs& signs);
  bool full() const { return full_; }
  Priorities& priorities() { return priorities_; }
  void call_keeper(const Route& route, Call call);

  // Whether the route's home was still the shard's home when a request began. kExact trusts no clock.
  enum class Trust : uint8_t { kLease, kExact };
  bool confirmed(const Route& route, Moment begin, Trust trust) const {
    return covers(route.confirmed, begin, trust);
  }
  void start_confirming(const std::shared_ptr<Route>& route, Moment begin, Trust trust);
  Task<bool> confirm(std::shared_ptr<Route> route, Moment begin, Trust trust);
  static void note_confirmed(Route& route, Moment sent);

  // Null if this client has not seen that segment. An entry may be stale, which a record's checks reveal.
  const Segment* segment(uint32_t id) const;
  void prefetch_segment(Slot slot) const;
  void read_entry(Round& round, const Route& route, uint32_t id, std::string& entry) const;
  // Call it only if the home showed the epoch behind the READ.
  void remember(Bytes entry);
  // These two read entries in the background. A lost block may have been rebuilt. And ids are used in
  // order, so a busy client can know a segment before any slot points there.
  void refresh_if_degraded(uint32_t id);
  void read_ahead();

  Link* if_up(uint32_t member) override;

  Cluster& cluster() { return cluster_; }
  const RecordCodec& codec() const { return codec_; }
  SegmentReader& segments() { return reader_; }
  LogWriter& log() { return log_; }

 private:
  Link* if_down(uint32_t member) override;
  bool needs_new_view() const;
  void keep_looking();
  // Asks the servers for a newer view, and waits for one: at most `limit`, unless nothing else can help.
  Signal::Wait await_view(Duration limit);
  bool covers(Moment read, Moment begin, Trust trust) const;
  Task<> check_standbys(std::shared_ptr<Route> route);
  Task<> refresh(std::shared_ptr<Route> route, uint32_t first_id, uint32_t count);

  Cluster& cluster_;
  Geometry geometry_;
  Directory directory_;
  RecordCodec codec_;
  View view_;
  std::vector<std::pair<uint32_t, Peer*>> up_;
  std::shared_ptr<Route> route_;
  uint64_t heard_revision_ = 0;
  bool full_ = false;
  Priorities priorities_;
  struct Known {
    Segment segment;
    Time refresh_at;
  };
  PooledVector<Known*> known_;  // By entry.
  std::deque<Known, pool::Allocator<Known>> segments_;
  uint32_t newest_segment_ = 0;
  Time read_ahead_at_;
  SegmentReader reader_;
  Signal view_changed_;
  Time awaited_until_;
  Timer look_timer_;
  Backlog backlog_;
  LogWriter log_;
  Scope checks_;
};

}  // namespace tessera
