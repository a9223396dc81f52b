// How a program learns that it should stop. This is for programs: the library leaves signals to its host.
#pragma once

namespace tessera::net {

// From this call on, the first SIGINT, SIGTERM or SIGHUP only requests a stop, and a second of the same kind
// ends the process. SIGHUP stays ignored under nohup. Returns a descriptor that is readable from the request
// on, for Loop::watch or poll. Every call returns the same one, which the caller must not close.
int catch_stop_signals();

// Any thread may ask.
bool stop_requested();

}  // namespace tessera::net
