// Sends the changes of a shard's kept keys to the archivers, and tells clients when they are on disk. Backups
// get those of all keys. See "The archive" in docs/protocol.md.
#pragma once

#include <list>

#include "keeper/stream/backups.h"
#include "keeper/stream/log_tail.h"

namespace tessera {

class Streamer {
 public:
  // It calls `on_backup` when it finds that the cluster has been backed up.
  Streamer(ShardOwner& owner, SegmentTable& segments, std::function<void()> on_backup)
      : owner_(owner), segments_(segments), tail_(owner, segments), on_backup_(std::move(on_backup)) {}

  // A pass over the log, or a step of a base. They take turns, so each entry of a key is newer than the last.
  Time due() const;
  Task<bool> step();

  // Commits a view that lists the streams for which folding waits.
  bool listing_due() const { return lists_others_; }
  Task<bool> list_streams();

  void hear_doorbell();
  Backups& backups() { return backups_; }
  // Its streams must have followed the view, or they might miss what a replay has published.
  bool instant_is_due() const { return revision_ == owner_.view().revision && backups_.instant_is_due(); }
  // For the pause that follows Backups::get_ready().
  Task<> take_instant();

  bool may_fold(ChunkEntry entry);
  void describe(Report& report) const;

 private:
  Task<bool> take_over();
  bool awaits_last_batch(uint64_t pass) const { return !sent_.empty() && sent_.front() <= pass; }
  Task<bool> store_last_batch();
  bool may_fold_unseen();
  void follow_view();
  void note_loss(const std::list<Feed>& feeds);
  Task<bool> answer_doorbell();
  void rewind();
  Duration between_passes() const;
  archiver::Pace pace() const;
  Task<bool> pass_is_wanted();
  Task<LogTail::Result> pass();
  Task<bool> read_flags(bool on_all_copies);
  void note_failure();
  void write_word(const Copy& copy, size_t offset, Bytes bytes);
  void write_saved(uint64_t number);
  void tell_clients();
  bool any_feed(bool (Feed::*is)() const) const {
    return std::ranges::any_of(feeds_, is) || std::ranges::any_of(backups_.feeds(), is);
  }
  bool any_flows() const { return any_feed(&Feed::flows); }
  void note_backup();
  bool is_promised(const ListedStream& stream) const;
  std::vector<ListedStream> streams_to_list();
  std::vector<ListedStream> ended_streams_to_list() const;

  ShardOwner& owner_;
  SegmentTable& segments_;
  LogTail tail_;
  std::function<void()> on_backup_;
  std::optional<archiver::Author> author_;  // Known once the last keeper's words have been read.
  uint64_t revision_ = 0;
  Epoch epoch_{};
  std::pair<Epoch, uint64_t> log_;         // The last replay, and the home's salt.
  std::pair<uint32_t, uint64_t> history_;  // The counts of splits and of losses.
  uint64_t last_loss_ = UINT64_MAX;        // In any shard.
  uint64_t before_last_loss_ = 0;          // The last pass before it heard of that.
  std::vector<ListedStream> witnesses_;
  uint64_t rewinds_ = 0;
  bool bell_rang_ = false;
  bool knows_of_backup_ = false;
  bool entangled_ = false;
  bool copies_are_guarded_ = false;  // Those of this epoch.
  Time awaited_at_ = Time::min();
  Time next_vouch_;
  Time rests_until_;
  Feed::Passes passes_;
  uint64_t before_epoch_ = 0;  // The last pass of earlier epochs.
  uint64_t saved_ = 0;
  uint64_t last_batch_ = 0;    // See PassWord.
  uint64_t released_ = 0;      // The last pass whose chunks no stream has kept from being folded.
  std::deque<uint64_t> sent_;  // The passes that had batches, after the `last_batch` that every copy holds.
  // Of a commit that is under way or has failed. They bind as those of the view do.
  std::optional<std::vector<ListedStream>> proposed_;
  bool lists_others_ = false;
  uint32_t failures_ = 0;  // Of passes, in a row.
  Time next_pass_;
  Time next_scan_;
  Time next_listing_;
  Time saved_at_;
  std::list<Feed> feeds_;
  Backups backups_{owner_};
};

}  // namespace tessera
