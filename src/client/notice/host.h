// What watches and channels share. They lie above the engine, and know it only through this class.
#pragma once

#include "client/notice/pacer.h"
#include "client/transaction/reading.h"

namespace tessera {

class Cluster;
class Engine;

// What a get has found. An absent key has TESSERA_OK too.
struct Glance : Reading {
  bool is_unchanged = false;  // It is at the version that the reader has, and the contents are left out.
};

class NoticeHost {
 public:
  // A wait that reaches its deadline says that nothing has happened only if it has heard so this lately.
  static constexpr Duration kLately = 1s;

  NoticeHost(Engine& engine, Cluster& its_cluster);

  // The keys and values must last until these end. Gets share their checks if their timeouts are equal, so
  // one with no deadline has the client's timeout.
  Task<Glance> read(Bytes key, tessera_version known = {}, std::optional<Time> deadline = {});
  Task<std::vector<Glance>> read_all(std::span<const std::string> keys, std::optional<Time> deadline = {});
  Task<Cause> put(Bytes key, Bytes value, Duration life, Time deadline);
  // TESSERA_ABSENT if the key has gone.
  Task<Cause> prolong(Bytes key, Duration life, Time deadline);
  Task<Cause> erase(Bytes key, Time deadline);
  Task<Cause> update(Bytes key, tessera_update_fn function, void* context, Time deadline);

  // For work that no request is waiting for.
  Time usual_deadline() const;
  // Never 0.
  uint64_t new_id();

  // A request begins. Until a watch or a listen ends, nothing that measures the client's load counts it.
  void count(const Submission& request);
  size_t waits() const { return waits_; }
  // The result's bytes must lie in the request's page.
  void answer(std::unique_ptr<Submission> request, Cause cause = {});
  // Of a watch. The result's value lies in `owner`.
  void answer(const Submission& request, const tessera_result& result, const Buffer& owner);

  Cluster& cluster;
  Env& env;
  Pacer pacer{env};

 private:
  void end_wait(const Submission& request);
  Task<> read_into(Glance& glance, Bytes key, std::optional<Time> deadline);
  Task<Cause> write(tessera_op op, Bytes key, Bytes value, Time deadline, auto adjust);

  Engine& engine_;
  size_t waits_ = 0;
};

// The time between the looks of a watch or a listen, or 0 if its caller has left that open.
inline Duration interval_of(const Submission& request) {
  return std::min<Duration>(request.delta * 1ms, request.deadline - request.submitted);
}

}  // namespace tessera
