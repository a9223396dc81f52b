// Seals a copy's log, and gives it to other copies.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "keeper/log_io.h"

namespace tessera {

// Cuts the owners of a copy's open chunks. If the copy is fenced, no record can be added to it after that.
// `cut` gets the first units of those chunks.
Task<bool> seal_log(ShardOwner& owner, const Copy& copy, ChunkTable& table,
                    std::set<uint32_t>* cut = nullptr);

// What a replay takes from a log.
struct ReplaySet {
  std::vector<SlotAt> slots;             // That its records would publish, and that its fold notes list.
  std::set<uint32_t> with_survivors;     // The segments that its notes name. See survivors.h.
  uint32_t first_id_end_s = UINT32_MAX;  // Of its records' newest request ids. See ReplayedIds.
  bool unreadable = false;               // It has lost records, and nothing says of which keys.
};

// What a transfer has done. Another try goes on from it, if neither log has been in use since.
struct Transferred {
  std::map<uint32_t, Word> chunks;  // The entries of those that need nothing more, by their first units.
  std::optional<ReplaySet> found;   // In those chunks. It is gathered only if this is set.
  uint64_t read_bytes = 0;          // Without the chunks that were skimmed.
};

// Is told which share of a transfer is done.
using TransferProgress = std::function<void(double share)>;

// With these, a transfer moves no unused bytes, and none that a receiver has. Of a chunk that no receiver
// needs it reads at most the headers, so it repairs less.
struct Shortcuts {
  // Chunks that were open until the seal, and that no earlier transfer can have passed on.
  std::set<uint32_t> just_cut;
  // The salt of a new copy, which gets these chunks as hollow ones.
  std::optional<uint64_t> hollow_copy;
  std::set<uint32_t> left_behind;
};

// Repairs the source's log, and makes the logs of `others` the same. `witnesses` are sealed copies that may
// have what the source has lost. It stops as soon as `done.found` is unreadable.
Task<bool> transfer_log(ShardOwner& owner, const Copy& source, ChunkTable table, std::vector<Copy> others,
                        Transferred& done, std::vector<Copy> witnesses, TransferProgress progress,
                        std::optional<Shortcuts> shortcuts = {});

// A key that a client has reported as expired must stay so when `others` are all that is left.
Task<bool> carry_horizon(ShardOwner& owner, const Copy& source, std::vector<Copy> others);

}  // namespace tessera
