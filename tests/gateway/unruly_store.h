// Steers the store of unruly_store.cpp, for faults that a key's name does not select.
#pragma once

#include <optional>
#include <string>

namespace tessera::gateway::store {

// The writes of that key that are submitted meanwhile wait for release_writes(). Later ones do not wait for
// them.
void stall_writes_of(std::optional<std::string> key);
void release_writes();
size_t stalled_writes();
// How many puts of the value "later" have been submitted for a key of a write that was stalled.
size_t overtakings();

// Meanwhile each write that changes a key ends as unknown, and changes it just before that key's next write.
void doubt_writes(bool on);

// Keys that start with "item:" are archived. This only raises the loss mark, and leaves them as they are.
void accept_loss();

}  // namespace tessera::gateway::store
