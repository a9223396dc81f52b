// The library is a guest in its host's process. This is how it starts threads there.
//
// The other rules of a guest are kept where the resource is made: a Descriptor never stays on standard input,
// output or error, and sockets are written with MSG_NOSIGNAL.
#pragma once

#include <functional>
#include <thread>

namespace tessera::net {

// Starts a thread that has every signal blocked from its first instruction, so the kernel delivers the
// process's signals to the host's threads. Only the signals of its own faults, such as SIGSEGV, stay open, so
// that the host's crash reporter still sees those. `name` shows in top, and has at most 15 bytes.
// Throws std::system_error if there is no thread to be had.
std::thread start_guest_thread(const char* name, std::function<void()> work);

}  // namespace tessera::net
