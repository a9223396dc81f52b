// Linux frees a dead process's memory before it closes its sockets. For a large server that takes longer than
// the keepers wait for a silent one.
#pragma once

#include <sys/types.h>

namespace tessera::memd {

// Starts a process that shares this one's descriptors, and closes them all as soon as the calling thread has
// died. Call it before the memory is mapped and before other threads start. Throws std::system_error.
pid_t start_closer();

}  // namespace tessera::memd
