// Visits every server twice a second. It stamps one whose memory has not gone back, so that clients may use
// it, and gives any other a new life. It keeps the servers' progress in etcd. See remote/attendance.h.
//
// A shard's worker cannot do this. It looks at the counts only in its turn, and forgets them with its shard.
// And every keeper attends every server, so no stamp lapses while a dead keeper's shards change hands.
#pragma once

#include <map>

#include "format/spec.h"
#include "keeper/coordinator.h"
#include "keeper/membership/cluster_health.h"
#include "keeper/membership/stored_progress.h"
#include "remote/attendance.h"
#include "remote/peers.h"

namespace tessera {

class Attendant {
 public:
  Attendant(Env& env, Coordinator& coordinator, Secret secret, const Geometry& geometry,
            const HealthBoard& board);

  void use_servers(const std::vector<ServerSpec>& servers);
  // Until then a worker could take a server that has gone back, and raise its count past the record.
  bool has_read_the_record() const { return read_at_.has_value(); }

 private:
  // What is known of the process at one address.
  struct Known {
    uint64_t incarnation = 0;
    ProgressWord progress;
    std::weak_ptr<Link> link;
    Attendance attendance;
    std::optional<Time> vouched_at;  // On that link.
    bool is_pending = false;         // It is about to be claimed, or its lapse is about to end.
    bool seen_rising = false;        // Its count, on that link and since its last lapse.
    std::array<Word, 2> stamps{};    // The last that was believed here, and the one that was to replace it.
    Word old_stamp;                  // One that is not believed,
    std::optional<Time> old_since;   // and when it was first read.
  };

  Task<> attend(std::string address);
  bool is_borrowed(const std::string& address);
  Task<> visit(std::string address, std::shared_ptr<Link> link, Known& known);
  void follow(const std::string& address, const std::shared_ptr<Link>& link, ProgressWord progress,
              Known& known);
  bool sees_witnesses_of(const std::string& address) const;
  bool may_end_lapse(const Attendance::Reading& reading, Known& known);
  Task<> await_record();
  Task<> keep_recording();
  Task<> write_record(ProgressRecord record, StoredProgress stored);
  Task<> keep_compacting();

  Env& env_;
  Coordinator& coordinator_;
  const Geometry geometry_;
  const HealthBoard& board_;
  Peers peers_;
  std::map<std::string, bool> wanted_;  // It has an entry for each task.
  std::map<std::string, Time> vouched_at_;
  std::optional<Time> read_at_;  // When the last reading of the record began that succeeded.
  Time tried_at_ = Time::min();  // When the last began that has ended.
  Time lapse_seen_at_ = Time::min();
  Signal record_wanted_{env_};
  Signal record_tried_{env_};
  Time write_at_ = Time::min();  // When the record may next be written.
  bool read_has_failed_ = false;
  int64_t record_revision_ = 0;
  Scope tasks_;
};

}  // namespace tessera
