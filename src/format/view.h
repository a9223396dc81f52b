// A view: which servers hold a shard, as agreed in etcd and published in every member's directory.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/random.h"
#include "format/generation.h"
#include "format/id_life.h"
#include "format/index_part.h"
#include "format/segment.h"
#include "format/spec.h"
#include "format/voters.h"

namespace tessera {

// How long a client may use a view after a quorum of its voters has shown no newer one. A keeper that gives
// up all of a shard's copies waits this out before the shard starts afresh.
constexpr std::chrono::seconds kViewLease{2};

// One incarnation of a server, at the address where it was last found.
//
// When another server answers there, the member is displaced. It has probably ended, but it may also turn up
// at another address, so it stays listed, as down, until every address has been heard from.
struct Member {
  uint32_t id = 0;  // Never reused within the shard.
  std::string address;
  uint64_t incarnation = 0;
  uint64_t life = 0;  // See ProgressWord.
  uint64_t joined_at_ms = 0;
  bool up = false;  // One that is down may only be paused, with its bytes intact.
  uint64_t region_bytes = 0;
  std::string rack;   // It is settled when the member joins, and stays when the address changes.
  uint64_t host = 0;  // See wire::Load. It is 0 once another machine has taken this one's place.

  // Members that fail together have the same one.
  const std::string& failure_domain() const { return rack.empty() ? address : rack; }
  friend bool operator==(const Member&, const Member&) = default;
  void fields(auto& io) { io(id, address, incarnation, life, joined_at_ms, up, region_bytes, rack, host); }
};

// A shard's tables, log and index on one server. See CopyLayout.
struct Copy {
  uint32_t member = 0;
  uint64_t salt = 0;
  bool complete = false;  // Its index is filled in. Its log and tables always are.
  std::vector<uint32_t> extents;

  // Slots and chunk entries are stored XORed with this, so that a stale CAS fails on reused memory.
  Word mask() const { return {mix(salt), mix(~salt)}; }
  void fields(auto& io) { io(member, salt, complete, extents); }
};

// Bit i stands for copy i of an epoch's view.
using CopySet = uint64_t;
constexpr CopySet kHomeCopy = 1;

// How an epoch ended: on which of its copies the owners of open chunks were cut before any later one was
// active.
struct Ending {
  Epoch epoch{};
  CopySet cut_on = 0;

  void fields(auto& io) { io(epoch, cut_on); }
};

struct View {
  ShardId shard{};
  uint8_t splits = 0;     // See slice().
  std::string offspring;  // The first view of its last child, until that has served. See format/offspring.h.
  uint64_t revision = 0;  // Rises with every commit.
  uint64_t term = 0;      // Rises whenever a keeper takes the shard.
  std::string keeper;
  Generation generation;  // Rises with every commit but those that only change the keeper.
  Origin origin;
  uint32_t drafts = 0;  // How many of its last generations etcd may lack. In etcd it is 0.

  Epoch epoch{};              // Rises whenever the copies or the index's size change.
  bool active = false;        // Clients may work in this epoch.
  bool must_replay = false;   // The home has yet to replay its log.
  Epoch replayed_epoch{};     // The latest that began with a replay.
  Epoch fenced_epoch{};       // The latest that was active when it was fenced.
  bool stranded = false;      // No copy that could become the home is up.
  bool lacks_blocks = false;  // Too few members are up to decode a segment that has not been given up.
  // The voters that are gone were enough to go on from this view, and etcd may have forgotten that they did.
  // The copies count only all together, or on the operator's word. Until then clients wait.
  bool unproven = false;
  CopySet unreadable_logs = 0;  // Copies whose logs, taken together, lack records that nobody can name.

  uint64_t index_slots = 0;  // 0 until the first rehash. See slots().
  uint32_t rehashes = 0;     // Each moves some of the keys to other slots.
  Epoch index_epoch{};       // The first epoch after the last of them.
  // It is empty while the index is one table, as in format 3. See parts().
  std::vector<IndexPart> index_parts;
  uint32_t rehashes_of_parts = 0;  // Those of the rehashes that found the index in parts.
  bool index_churns = false;    // Deletes and inserts have crowded its buckets before, so it is kept emptier.
  uint32_t log_doublings = 0;   // They fall only with the epoch, and rise within one from level 5 on.
  bool log_shrinks = false;     // Writers keep to its lower half, so that the upper one can go.
  uint64_t log_grows_from = 0;  // While it grows within an epoch, writers keep to so many bytes. Otherwise 0.
  // Where a slot starts again if its version is unknown. It rises each time, so that no version repeats.
  SlotVersion restart_version{uint64_t{1} << 47};
  Loss loss;                           // The accepted one that it has yet to finish giving up, if any.
  uint64_t losses_accepted = 0;        // The number of the last that it has given up,
  uint64_t losses_settled = 0;         // and of the last whose keys have become absent.
  uint64_t losses_without_backup = 0;  // The number of the last that it took up with Loss::no_backup.
  uint64_t scrubs_done = 0;            // It answers the spec's count.
  int64_t scrubbed_at_ms = 0;          // When the last whole scrub began, in Unix time.
  // The count of the last accepted loss that took the index, and so could have hit any key.
  uint64_t blind_loss = 0;
  // The count of the last whose given-up slots were dropped, to make room for their restore.
  uint64_t unmarked_loss = 0;
  uint32_t last_member = 0;
  ReplayedIds replayed_ids;

  std::vector<Member> members;
  std::vector<Voter> voters;
  // While the voters change, a view must reach a quorum of these too. A keeper with an older view asks them.
  std::vector<Voter> former_voters;
  // Only a view of format 3 has these, and nothing reads them.
  std::vector<uint64_t> retired_runs;
  std::vector<uint64_t> retired_former_runs;
  uint64_t retired_writes = 0;
  // Hashes of the last few addresses that have left the spec. Old configuration files still list them.
  std::vector<uint32_t> former_addresses;
  std::vector<Copy> copies;  // The home, then the standbys.
  // Complete copies that were dropped since the last fold. With any current log, each still holds everything.
  std::vector<Copy> retired;
  // During a planned pause, the home of `fenced_epoch`, from which gets go on reading. Otherwise it is empty.
  std::vector<Copy> read_from;
  std::vector<Ending> endings;  // The last few. They let a write that is in doubt tell what came after it.
  std::vector<ListedStream> streams;
  Spec spec;

  // A shard takes up a spec of a higher level only with a new epoch, so each epoch's records have one level.
  uint32_t level() const { return spec.level; }
  const Geometry& geometry() const { return spec.geometry; }
  HashSlice slice() const { return {geometry().shards, splits, shard}; }
  bool is_to_split() const { return slice().child() < spec.shards(); }
  uint64_t stored_generation() const { return generation.number - drafts; }
  uint64_t slots() const { return index_slots != 0 ? index_slots : geometry().first_index_slots; }
  uint64_t log_bytes() const { return geometry().log_bytes << log_doublings; }
  uint64_t writable_log_bytes() const {
    return log_grows_from != 0 ? log_grows_from : log_bytes() / (log_shrinks ? 2 : 1);
  }
  std::vector<IndexPart> parts() const {
    if (!index_parts.empty()) return index_parts;
    return {{.table_slots = static_cast<uint32_t>(slots()), .epoch = index_epoch}};
  }
  const Member* member(uint32_t id) const;
  // Of the members with that address, the one that is up, or else the last that was. Keepers list it last.
  const Member* member_at(const std::string& address) const;
  bool is_displaced(const Member& member) const { return member_at(member.address)->id != member.id; }
  bool is_up(uint32_t id) const;
  bool can_decode(const Segment& segment) const {
    return segment.decodable([this](uint32_t id) { return is_up(id); });
  }
  // Whether the operator has accepted a loss that this shard has yet to act on.
  bool accepts_losses() const { return loss.number != 0; }
  void finish_loss() { losses_accepted = std::exchange(loss, {}).number; }
  uint64_t losses_to_settle() const { return std::max(spec.losses_settled, losses_without_backup); }
  // Whether it has given up keys that await a restore. A loss that has cost it no key, it settles by itself.
  bool has_an_open_loss() const {
    return std::max(loss.number, losses_accepted) > std::max(losses_to_settle(), losses_settled);
  }
  bool settles_losses() const {
    return !accepts_losses() && losses_settled < losses_accepted && losses_accepted <= losses_to_settle();
  }
  // Whether every key answers "lost", because nothing says which ones the shard has given up.
  bool awaits_restore() const { return blind_loss > std::max(losses_to_settle(), spec.refill.loss); }
  // Whether a key that the index lacks answers "lost", because it may be one of those.
  bool doubts_absence() const {
    return unmarked_loss > losses_to_settle() || (blind_loss > losses_to_settle() && !awaits_restore());
  }
  // Whether the archive has brought its keys back since the last loss.
  bool is_refilled() const { return !accepts_losses() && losses_accepted <= spec.refill.loss; }
  // Whether it has done so since the last loss that left no marks, so that their absence is not in doubt.
  bool trusts_refill() const {
    return std::max(blind_loss, unmarked_loss) <= spec.refill.loss && !loss.index;
  }
  bool doubts_absence_of(Bytes key) const {
    return doubts_absence() && !(trusts_refill() && has_prefix(spec.refill.prefixes, key));
  }
  // Whether a restore may yet write the key if it answers "lost". It must then keep its slot, as a ghost if
  // need be, or its delete would pass for its loss.
  bool may_be_refilled(Bytes key) const;
  // For a change that ends the streams although they have kept up. See ListedStream::kBridge.
  void bridge_streams();
  // Replaces the spec, remembers the addresses that it no longer has, and takes up a new loss.
  void follow(Spec next);
  bool once_had(const std::string& address) const;

  void fields(auto& io) {
    io(shard, revision, term, keeper, epoch, active, must_replay, replayed_epoch, fenced_epoch, stranded,
       unreadable_logs, index_slots, rehashes, index_epoch, index_churns, restart_version, losses_accepted,
       losses_settled, scrubs_done, blind_loss, last_member, members, copies, retired, endings, spec);
    io(generation, voters, former_voters, former_addresses, scrubbed_at_ms, losses_without_backup, loss);
    io(unmarked_loss);
    io.retired(retired_runs, retired_former_runs, retired_writes);
    io(unproven, origin, drafts);
    io.tagged(1, index_parts);
    io.tagged(2, rehashes_of_parts);
    io.tagged(40, replayed_ids.from_s);
    io.tagged(41, replayed_ids.until_s);
    io.tagged(90, streams);
    io.tagged(110, splits);
    io.tagged(111, offspring);
    io.tagged(120, log_doublings);
    io.tagged(121, log_shrinks);
    io.tagged(125, read_from);
    io.tagged(132, lacks_blocks);
    io.tagged(220, log_grows_from);
  }
};

// In a directory, a view follows a word with its length and checksum, because a READ of it may tear.
std::string publishable(const View& view);
uint64_t published_size(Word header);
std::optional<View> parse_published(Bytes bytes);

}  // namespace tessera
