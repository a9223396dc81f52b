// Keeps a shard's log short: it folds closed chunks into stripes, and cuts clients that leave one open.
#pragma once

#include "keeper/compaction/pacer.h"
#include "keeper/compaction/stripe_writer.h"
#include "keeper/log_io.h"

namespace tessera {

class LogFolder {
 public:
  LogFolder(ShardOwner& owner, SegmentTable& segments, Extents& extents, Reaper* reaper = nullptr)
      : owner_(owner),
        segments_(segments),
        own_share_{StripeWriter(owner, segments, extents, &Report::folded_bytes,
                                StripeWriter::Reserve::kLeave, reaper)} {}

  // Reads the chunk tables, cuts stale owners, and frees what needs no folding.
  Task<bool> poll();
  // Under a steady load most polls would cost more than they tell. In place of those, this reads the home's
  // signs and a sample of its table. It does nothing while the tables are due.
  Task<bool> glance();
  bool tables_are_due() const;
  // The home's call word, as the last poll or glance saw it.
  Word call() const { return call_; }
  const ChunkTable& chunk_table() const { return home().table; }
  // Each copy's table by its salt, as of the last poll that succeeded, less what has been freed since.
  std::map<uint64_t, ChunkTable>& last_seen() { return last_seen_; }
  // Or the next glance.
  Time next_poll() const { return next_poll_; }

  // Whether chunks have waited long enough, or the log is filling.
  bool due() const;
  // Whether a writer waits for a run of the log that it has reserved.
  bool awaited() const { return signs_.reservation.ticket != 0 && due(); }
  // With hands, each takes a share of the chunks.
  Task<StripeWriter::Result> fold(std::span<Hand* const> hands = {});
  int64_t take_growth() { return std::exchange(growth_, 0); }
  // While this is set, records are not left to age, and the log is looked at often.
  void set_urgent(bool urgent) { urgent_ = urgent; }
  // While the log holds more than this, writers wait for folding.
  void set_room(uint64_t bytes) { room_ = bytes; }
  // The next poll tells the writers. See LogSigns.
  void pace_inserts(Duration pace);
  // Whether folds must log notes, and leave earlier ones in the log. No fold may be under way.
  void set_keeps_notes(bool keeps);
  // A chunk that is closed on the home is folded only once this allows it. Each poll asks again.
  void set_gate(std::function<bool(ChunkEntry, uint32_t head)> may_fold) { may_fold_ = std::move(may_fold); }
  // No chunk is freed while somebody else holds this.
  AsyncMutex& freeing() { return freeing_; }
  bool paces_writers() const { return signs_.pace_us > 0; }
  // In chunks, open or closed, on the home.
  uint64_t log_bytes() const { return log_bytes_; }
  // The same on the fullest standby, as of the last poll. A failover may replay what the home never got.
  uint64_t standby_bytes() const { return standby_bytes_; }
  // The bytes of all chunks that it has seen taken. Those that outlast an epoch count again.
  uint64_t taken_in_all() const { return taken_in_all_; }
  Time last_write() const { return last_write_; }

 private:
  struct Watch {
    ChunkTable table;
    ChunkTable previous;
    std::vector<Time> since;  // When each entry was first seen as it is.
  };

  // What it takes to fold some chunks beside others.
  struct Share {
    StripeWriter writer;
    Scratch scratch;
    std::vector<Candidate> records;
    std::vector<RecordAddress> notes;
    uint64_t skipped_frames = 0;
    uint64_t skipped_bytes = 0;
    bool skips_dead_frames = false;  // Its last fold found enough of them.
    bool whole = true;               // No damage has been seen among the frames.
  };

  std::vector<uint32_t> choose_chunks(bool has_hands);
  Task<bool> watch(const Copy& copy);
  void free_leftovers();
  void free_entry(const Copy& copy, uint32_t unit);
  Task<StripeWriter::Result> fold_from(const Copy& copy, std::span<const uint32_t> heads, bool repair,
                                       Share& share, Hand* hand = nullptr);
  Task<StripeWriter::Result> fold_in_shares(std::span<const uint32_t> heads, std::span<Hand* const> hands);
  Task<bool> read_records(ShardOwner& on, const Copy& copy, std::span<const uint32_t> heads, bool repair,
                          Share& share) const;
  const Copy& source_of(std::span<const uint32_t> heads) const;
  std::vector<uint32_t> held_by(const Copy& copy, std::vector<uint32_t> heads) const;
  void put_off(std::span<const uint32_t> heads, Time until);
  void put_off_chunks_with(std::span<const RecordAddress> addresses, std::vector<uint32_t>& heads,
                           Time until);
  void schedule_poll();
  Duration longest_interval() const;
  void read_signs(Round& round);
  Duration leeway() const;
  Task<bool> watch_home();
  Task<bool> watch_standby(const Copy& standby);
  uint64_t free_bytes() const;
  void pace_writers();
  void publish_paces(std::array<uint64_t, 2> paces);
  uint64_t chunk_bytes(uint32_t head) const;
  const Watch& home() const { return watches_.at(owner_.home().salt); }

  ShardOwner& owner_;
  SegmentTable& segments_;
  std::function<bool(ChunkEntry, uint32_t head)> may_fold_;
  AsyncMutex freeing_{owner_.env()};
  Share own_share_;
  std::vector<Share> shares_of_hands_;
  int64_t growth_ = 0;
  Epoch epoch_{};
  std::map<uint64_t, Watch> watches_;       // By the copy's salt.
  std::vector<uint32_t> closed_;            // The home's closed chunks, the oldest last.
  std::map<uint64_t, Time> put_off_until_;  // By the nonce of a chunk that cannot be folded yet.
  std::map<uint64_t, ChunkTable> last_seen_;
  uint64_t log_bytes_ = 0;
  uint64_t standby_bytes_ = 0;
  uint64_t closed_bytes_ = 0;
  uint64_t room_ = ~uint64_t{0};
  bool urgent_ = false;
  bool keeps_notes_ = false;
  std::vector<SlotAt> to_note_;           // What the fold under way has saved in the checkpoints.
  std::vector<RecordAddress> notes_met_;  // In its chunks.
  std::vector<RecordAddress> left_in_log_;
  uint64_t taken_bytes_ = 0;  // Since the poll before.
  uint64_t taken_in_all_ = 0;
  uint64_t bytes_per_ms_ = 0;  // That writers have lately taken.
  Time gives_way_until_;       // Of the fold under way.
  Time polled_at_;
  Time cut_at_;
  int cuts_in_a_row_ = 0;
  Time next_poll_;
  Time tables_due_at_;
  Time last_write_;
  Time flooded_until_;
  LogSigns signs_;
  Word call_;
  Pacer pacer_;
  bool is_far_ = false;  // From the home, as of the last poll.
  bool folded_ = false;  // Since the last poll.
};

}  // namespace tessera
