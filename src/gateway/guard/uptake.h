// How far a client has read its replies, and whether it has stalled.
//
// A client whose own process is held up can time out with prompt replies unread. Its close is then a reset.
// Some clients close with a reset after they have read everything, so only what was seen before tells the two
// apart.
#pragma once

#include <boost/container/deque.hpp>
#include <optional>

#include "gateway/guard/presence.h"

namespace tessera::gateway {

// Older writes than these count as read.
constexpr size_t kMaxUnreadWrites = size_t{1} << 15;

class Uptake {
 public:
  // So many bytes have left in all.
  void note_reply(Time at, uint64_t sent_bytes);
  // Those bytes hold the replies to the connection's first `writes` writes.
  void note_answered(uint64_t writes);

  // Nothing if the client is known to have read every reply.
  std::optional<Time> next_look() const;
  // The same if nothing else happens on the connection. The older the last reply, the rarer are the looks.
  std::optional<Time> next_idle_look() const;
  // The client has read so many bytes.
  void look(uint64_t read_bytes, Time now);
  // Its socket could not be asked, and its machine has received so many bytes.
  void look_from_afar(uint64_t acknowledged_bytes, Time now);
  // The writes that have been answered count as read, whatever the client does.
  void take_as_read() { drop_answers(sent_bytes_); }
  void note_close() { stalled_ = false; }

  // Of the connection's writes, how many the client will not send again for lack of their replies.
  uint64_t read_writes() const { return read_writes_; }
  // It has read replies before, and now leaves them unread for so long that it may time out.
  bool stalled() const { return stalled_; }
  // It has stalled, and has had as long to read the last reply. One that sends a long pipeline before it
  // reads has stalled too, but reads as soon as it has sent the last command.
  bool has_stalled_at_last_reply() const { return stalled_ && looked_at_ >= replied_at_ + kShortestTimeout; }
  // Whether the last reply must wait until the client reads again, so that it cannot finish and close unseen.
  bool withholds() const { return stalled_ && !has_stalled_at_last_reply(); }

  size_t held_bytes() const { return answers_.size() * sizeof(Answer); }

 private:
  // So many bytes had left by that time.
  struct Sent {
    Time at;
    uint64_t bytes = 0;
  };
  struct Answer {
    uint64_t behind_bytes = 0;
    uint64_t writes = 0;
  };

  void age(Time now);
  void drop_answers(uint64_t read_bytes);

  boost::container::deque<Sent> recent_;
  boost::container::deque<Answer> answers_;
  uint64_t sent_bytes_ = 0;
  uint64_t overdue_bytes_ = 0;  // Those that left long enough ago for a timeout.
  uint64_t read_bytes_ = 0;
  uint64_t read_writes_ = 0;
  Time replied_at_;
  Time looked_at_;
  Time read_after_;  // The client's last read came after this.
  bool local_ = false;
  bool stalled_ = false;
};

}  // namespace tessera::gateway
