// A connection's place in the order of all the gateway's writes.
//
// A client that gives up on a write may go on over another connection, and what it writes there must not be
// undone. So a write waits for each earlier one of its keys whose client may have given up.
#pragma once

#include "gateway/execute/backend.h"
#include "gateway/shared.h"

namespace tessera::gateway {

// Why a write's client may have given up.
enum class Doubt : uint8_t {
  kSlow,  // The write has taken kPatience and many round trips, and a close may be late or never come.
  kLeft,  // Reads wait too, or the client would miss the write and send it again.
};

// It is about the command that its connection is starting, until the library has all of that.
class Turn {
 public:
  // The other half of a client's timeout is for the write's way to its thread.
  static constexpr Duration kPatience = kShortestTimeout / 2;

  // The same where a round trip takes that long.
  static Duration patience(Duration round_trip);

  enum class Admission : uint8_t { kGranted, kLater, kOvertaken };

  Turn(const Backend& backend, Shared& shared, uint64_t connection)
      : backend_(backend), shared_(shared), connection_(connection) {}

  // The connection has received more bytes.
  void note_arrival() { has_new_input_ = true; }
  // The command writes, and waits for no other of its connection. Returns whether it has its time().
  bool take();
  const std::optional<Time>& time() const { return time_; }
  // For a client that has left. The command had reached this machine by then, whenever it was read.
  void take_by(Time arrived_at) { time_ = std::min(time_.value_or(arrived_at), arrived_at); }
  // Whether nothing has arrived since it looked for closes. What came later must have a later turn.
  bool covers_input() const { return has_looked_ && !has_new_input_; }
  // The turn is now that of more commands, or fewer. They keep its hold.
  void change_keys(const UnsettledKeys::Keys& keys);
  // What it had admitted has not been applied, and never will be.
  void begin_again() { has_begun_ = false; }
  Admission admit(bool writes, Time first_tried_at, const std::function<UnsettledKeys::Keys()>& keys);
  // The walk of a flush must find the keys that earlier writes may yet store.
  Admission admit_flush();
  void end();

  std::optional<UnsettledKeys::Hold>& hold() { return hold_; }
  size_t held_bytes() const { return hold_ ? hold_->held_bytes() : 0; }
  // Makes or tightens the hold of a write that had its turn at that time.
  void doubt(std::optional<UnsettledKeys::Hold>& hold, Time time, Doubt doubt,
             const std::function<UnsettledKeys::Keys()>& keys) const;
  // A command that has long waited for some of its keys must not keep the others from being written.
  void yield_if_stuck(const UnsettledKeys::Keys& awaited);

 private:
  const Backend& backend_;
  Shared& shared_;
  const uint64_t connection_;
  bool has_new_input_ = false;
  bool has_looked_ = false;
  CloseWatch::Closes closes_ = CloseWatch::kNone;  // Those from before the command.
  std::optional<Time> time_;
  std::optional<UnsettledKeys::Hold> hold_;
  bool has_begun_ = false;
};

}  // namespace tessera::gateway
