// What a keeper says to an archiver or a backup, on one Pipe for each shard.
//
// The keeper sends a Hello, and then messages of a Progress and any number of batches. The archiver answers
// each with a Receipt, once its disk has synced. If it refuses, the reason follows the receipt as text.
#pragma once

#include "archive/batch.h"
#include "verbs/env.h"

namespace tessera::archiver {

constexpr uint64_t kVersion = 3;  // Of the messages and the files.
// A keeper with nothing to send asks this often whether the archiver is still there.
constexpr Duration kBetweenPings = 1s;
// After a backup's pause, a keeper takes at most so many of Tuning::silence_ms to let a move or a split
// begin. The next backup waits for that.
constexpr uint32_t kSilencesForAMove = 13;

// Whose keys these are.
struct Source {
  uint64_t cluster_id = 0;
  HashSlice slice;
  uint32_t prefixes = 0;  // See Archiving::hash_of_prefixes().
  uint64_t losses = 0;    // The number of the last loss that the shard has given up.
};

struct Hello {
  enum class Caller : uint32_t {
    kKeeper,
    kReader,        // See archive/remote_disk.h.
    kPartOfBackup,  // See archive/instant.h.
    kReportOfPart,  // See backup/page_census.h.
  };

  uint64_t version = kVersion;
  Source source;
  Author author;
  Caller caller = Caller::kKeeper;
  uint32_t backup = 0;  // The id on the doorbell, or 0 for an archiver.
};

// How far a shard has come in one try at a backup's instant. No shard takes a step before all have taken the
// last, and one that gives up falls back to the first.
struct Stride {
  enum Step : uint32_t { kCopying, kCaughtUp, kReady, kPaused, kTaken };

  uint32_t round = 0;
  uint32_t step = kCopying;

  friend auto operator<=>(const Stride&, const Stride&) = default;
};

// An archiver takes no part in an instant. This tells it that the cluster has been backed up.
constexpr Stride kBackedUp{.step = Stride::kTaken};

struct Progress {
  // A pass whose batches are all in this message or earlier ones. It has covered every write that was
  // published before `began`, which is a time on the archiver's clock.
  uint64_t pass = 0;
  uint64_t clock = 0;
  Time began;
  uint64_t rewinds = 0;  // It changes when frames are sent again, before that pass.
  uint32_t entangled = 0;
  uint32_t awaited = 0;  // Clients have synced lately.
  Stride stride;
};

// How often the archiver wants to hear of a pass.
enum class Pace : uint32_t { kSeldom, kEachPass, kHurry };

struct Receipt {
  BatchHeader last;         // All zeros if the archiver has nothing to go on from.
  uint16_t has_base = 0;    // That batch's stream has a whole base.
  uint16_t wants_base = 0;  // Another would free much of the disk, or replace a damaged one.
  Pace pace = Pace::kSeldom;
  uint64_t sure = 0;   // The start of that stream in the last line on disk, or 0. See archive/line.h.
  uint64_t clock = 0;  // Random for each process.
  Time now;
  Stride all;  // That every shard has reached.
};

}  // namespace tessera::archiver
