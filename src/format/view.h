// A view: which servers hold a shard, as agreed in etcd and published in every member's directory.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "format/segment.h"
#include "format/spec.h"

namespace tessera {

// One incarnation of a server. Once it has restarted or left the spec, it is no longer listed.
struct Member {
  uint32_t id = 0;  // Never reused within the shard.
  std::string address;
  uint64_t incarnation = 0;
  uint64_t joined_at_ms = 0;
  bool up = false;  // One that is down may only be paused, with its bytes intact.

  friend bool operator==(const Member&, const Member&) = default;
  void fields(auto& io) { io(id, address, incarnation, joined_at_ms, up); }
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
  uint32_t epoch = 0;
  CopySet cut_on = 0;

  void fields(auto& io) { io(epoch, cut_on); }
};

struct View {
  uint32_t shard = 0;
  uint64_t revision = 0;  // Rises with every commit.
  uint64_t term = 0;      // Rises whenever a keeper takes the shard.
  std::string keeper;

  uint32_t epoch = 0;           // Rises whenever the copies or the index's size change.
  bool active = false;          // Clients may work in this epoch.
  bool must_replay = false;     // The home has yet to replay its log.
  uint32_t replayed_epoch = 0;  // The latest that began with a replay.
  uint32_t fenced_epoch = 0;    // The latest that was active when it was fenced.
  bool stranded = false;        // No copy that could become the home is up.
  CopySet unreadable_logs = 0;  // Copies whose logs, taken together, lack records that nobody can name.

  uint32_t levels = 1;
  uint64_t first_version = 0;  // Of unused slots. It jumps when the index is given up, so no version repeats.
  uint64_t losses_accepted = 0;  // These two answer the spec's counts.
  uint64_t scrubs_done = 0;
  uint32_t last_member = 0;

  std::vector<Member> members;
  std::vector<Copy> copies;  // The home, then the standbys.
  // Complete copies that were dropped since the last fold. With any current log, each still holds everything.
  std::vector<Copy> retired;
  std::vector<Ending> endings;  // The last few. They let a write that is in doubt tell what came after it.
  Spec spec;

  const Geometry& geometry() const { return spec.geometry; }
  const Member* member(uint32_t id) const;
  const Member* member_at(const std::string& address) const;
  bool is_up(uint32_t id) const;
  bool can_decode(const Segment& segment) const {
    return segment.decodable([this](uint32_t id) { return is_up(id); });
  }
  // Whether the operator has accepted a loss that this shard has yet to act on.
  bool accepts_losses() const { return spec.losses_accepted > losses_accepted; }
  // The rack, or the address of a server that names none.
  const std::string& failure_domain(const Member& member) const;

  void fields(auto& io) {
    io(shard, revision, term, keeper, epoch, active, must_replay, replayed_epoch, fenced_epoch, stranded,
       unreadable_logs, levels, first_version, losses_accepted, scrubs_done, last_member, members, copies,
       retired, endings, spec);
  }
};

// In a directory, a view follows a word with its length and checksum, because a READ of it may tear.
std::string publishable(const View& view);
uint64_t published_size(Word header);
std::optional<View> parse_published(Bytes bytes);

}  // namespace tessera
