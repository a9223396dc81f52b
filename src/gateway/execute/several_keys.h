// An MGET, MSET, DEL, UNLINK or EXISTS of several keys, as one transaction.
#pragma once

#include <list>
#include <vector>

#include "gateway/command/command.h"
#include "gateway/execute/backend.h"
#include "gateway/guard/resends.h"

namespace tessera::gateway {

class SeveralKeys final : Waiter {
 public:
  enum class Progress : uint8_t {
    kRunning,
    kAnswered,  // The reply is in the session's output.
    kUnfit,     // No transaction can hold the keys, and none of them has changed.
  };

  static bool takes(const Command& command, Args args);

  // For the command that the session is starting.
  SeveralKeys(const Command& command, Session& session, Timer& wake);

  // Call it with the same words after each wake, while it is running.
  Progress advance(Args args);
  bool has_begun() const { return begun_at_.has_value(); }
  bool is_guarded() const { return sending_.fingerprint.writes; }
  UnsettledKeys::Keys awaited_keys() const;

 private:
  // A write gets its keys, a few at a time, to learn how large their values are.
  struct Weighing final : Waiter {
    Weighing(SeveralKeys& of, Bytes name) : owner(of), key(UnsettledKeys::key_of(name)) {}
    void on_result(const tessera_result& result) override { owner.on_weighed(*this, result); }

    SeveralKeys& owner;
    const UnsettledKeys::Key key;
  };

  Duration time_left() const;
  tessera_status send(tessera_request request, Waiter& waiter);
  bool may_repeat_in_vain(Args args) const;
  void weigh(Args args);
  void on_weighed(const Weighing& weighing, const tessera_result& result);
  void submit(Args args);
  void on_result(const tessera_result& result) override;
  void finish(tessera_result result);
  void answer(const tessera_result& result, Reply& reply) const;

  const Command& command_;
  Session& session_;
  Timer& wake_;
  const Sending sending_;
  std::vector<uint8_t> steps_of_keys_;  // A key that is named twice has one step.
  std::vector<std::string> written_keys_;
  std::optional<Time> begun_at_;
  std::list<Weighing> weighings_;  // Those in flight.
  size_t asked_keys_ = 0;
  size_t weighed_bytes_ = 0;
  bool in_flight_ = false;
  Progress progress_ = Progress::kRunning;
  std::string reply_;
  Charge reply_charge_;
};

}  // namespace tessera::gateway
