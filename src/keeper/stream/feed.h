// One shard's stream to one archiver or backup. It keeps each batch until the archiver has synced it, and
// goes on from there after a broken connection. If that is impossible, the stream has a gap, and a new one
// begins.
#pragma once

#include <deque>

#include "archive/messages.h"
#include "archive/pipe.h"
#include "keeper/stream/key_states.h"

namespace tessera {

class Feed {
 public:
  struct Start {
    std::string address;
    ListedStream stream;  // Its id is 0 if there is none to go on with.
    archiver::Author author;
    uint64_t last_batch = 0;  // See PassWord.
    uint32_t backup = 0;      // See Doorbell.
  };
  // The numbers of the shard's last pass, of the last whose batches are queued, and of the last that covered
  // the whole log.
  struct Passes {
    uint64_t begun = 0;
    uint64_t queued = 0;
    uint64_t whole = 0;
  };

  // `passes` must outlast the feed. It calls `on_receipt` outside the keeper's jobs too.
  Feed(ShardOwner& owner, Start start, const Passes& passes, std::function<void()> on_receipt);

  const ListedStream& stream() const { return start_.stream; }
  // Whether it has a stream, and so needs every change.
  bool flows() const { return stream().id != 0; }
  bool has_base() const { return has_base_; }
  // Whether the archiver answers, and could give back the whole shard.
  bool is_sound() const { return connected_ && has_base_; }
  // A whole pass, up to which the archiver has synced every batch.
  uint64_t synced_pass() const { return queue_.empty() ? passes_.whole : queue_.front().after; }
  // The same, as far as a restore would keep its changes, and as the archiver has looked at its files since.
  uint64_t saved_pass() const;
  // For how long the oldest batch has waited.
  Duration delay() const { return queue_.empty() ? 0ns : owner_.env().now() - queue_.front().since; }
  // Whether the last pass has left a part of the log for the next.
  bool trails_the_log() const { return passes_.whole < passes_.queued; }
  // Whether its stream has had no gap, and the archiver is no more than that late with any answer.
  bool keeps_up(Duration slack) const;

  const archiver::Receipt& receipt() const { return receipt_; }
  // A backup that has gone is not dialled again.
  bool has_ended() const { return has_ended_; }
  // One that still rings has not gone, though its output may keep it from answering for long.
  void hear_bell() { rung_at_ = owner_.env().now(); }

  // Call it before a pass reads anything.
  void begin_pass();
  void add(std::span<const Payload> payloads);
  // Says that the pass was whole, and that no other keeper had the shard when it began.
  void vouch_for_pass(uint64_t rewinds, bool awaited);
  // Has the archiver look at its files, though there may be nothing to send.
  void ask();
  // From now on a restore may have to leave out the stream's last changes.
  void entangle() { progress_.entangled = 1; }
  bool is_entangled() const { return progress_.entangled != 0; }

  archiver::Stride stride() const { return stride_; }
  void set_stride(archiver::Stride stride);

  // The archiver notes on its disk that the cluster has been backed up.
  void tell_of_backup();

  bool scan_due() const;
  // Whether its base has yet to read as much as the last pass brought. The next pass waits for that.
  bool is_owed() const { return scan_due() && scan_->bytes_read() < share_end_; }
  Task<bool> scan_more(SegmentTable& segments);
  // Ends the stream. A new one begins after that pause, once the archiver answers.
  void break_off(const std::string& why, Duration pause);

 private:
  struct Queued {
    Payload payload;
    uint32_t mark;
    uint64_t number;
    uint64_t after;               // The last whole pass before it.
    archiver::Progress progress;  // Before it.
    Time since;
  };

  void queue(Payload payload, uint32_t mark, uint64_t number);
  void queue_base(Payload payload, uint32_t mark = 0);
  std::string name() const { return (start_.backup != 0 ? "the backup at " : "archiver ") + start_.address; }
  uint64_t most_queued_bytes() const;
  void drop_stream(const std::string& why);
  void begin_base();
  archiver::BatchHeader header_of(const Queued& batch, uint64_t previous) const;
  Task<> run(Duration pause);
  Task<std::string> converse();
  bool can_go_on_from(const archiver::Receipt& receipt);
  void take(const archiver::Receipt& receipt);
  void send_batches(archiver::Pipe& pipe);

  ShardOwner& owner_;
  Start start_;
  const Passes& passes_;
  std::function<void()> on_receipt_;
  archiver::Source source_;
  // The checksum of the batch before the queue's first. An earlier keeper's is unknown until the archiver
  // says.
  std::optional<uint64_t> previous_;
  std::deque<Queued> queue_;
  uint64_t queued_bytes_ = 0;
  bool connected_ = false;
  bool has_base_;
  bool has_ended_ = false;
  bool has_had_a_gap_ = false;
  bool has_news_ = false;
  bool tells_of_backup_ = false;
  uint64_t asked_after_ =
      0;  // The last whole pass before the last message, and before the last answered one.
  uint64_t answered_after_ = 0;
  archiver::Receipt receipt_;
  Time receipt_at_;
  Time rung_at_ = Time::min();
  archiver::Progress open_pass_;
  archiver::Progress progress_;
  archiver::Stride stride_;
  std::shared_ptr<BaseScan> scan_;
  uint64_t share_end_ = 0;  // In the bytes that it has read.
  Signal queued_{owner_.env()};
  std::optional<Scope> connection_;
};

}  // namespace tessera
