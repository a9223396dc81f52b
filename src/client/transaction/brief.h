// A brief transaction is one whose caller can do the same work by single writes, so it may give up cheaply.
// It ends as not applied unless all its intents stand by a time well before its deadline. Its commit has
// until the deadline, so it ends as unknown no more often than a put does.
//
// Whoever writes one of its keys after that time therefore meets an intent or nothing, and is never
// overwritten, however long the owner has stalled. It also gives up if it loses a race for a key that it has
// read, and on large values, which it would copy twice.
#pragma once

#include "base/check.h"
#include "client/job.h"

namespace tessera {

constexpr uint64_t kMostBriefValueBytes = 16 * kKiB;  // Of one that is replaced.
constexpr uint64_t kMostBriefReadBytes = kMiB;

constexpr Cause kNotBrief{TESSERA_INVALID, "a key's value is too large for a brief transaction"};

inline bool is_brief(const Submission& transaction) { return transaction.is_own && transaction.delta > 0; }

// The deadline of everything but the commit.
inline Time time_to_prepare(const Submission& transaction) {
  if (!is_brief(transaction) || TESSERA_MUTANT(brief_takes_its_time)) return transaction.deadline;
  return std::min(transaction.deadline, transaction.submitted + (transaction.delta * 1ms));
}

}  // namespace tessera
