// The library is a guest in its host's process. This is how it starts threads there.
//
// The other rules of a guest are kept where the resource is made: a Descriptor never stays on standard input,
// output or error, and sockets are written with MSG_NOSIGNAL.
#pragma once

#include <csignal>
#include <functional>
#include <thread>

namespace tessera::net {

// The signals with which a runtime of this process, such as Mono, may stop a thread to collect its garbage.
// It waits for ever for a thread that has run its code and blocks them. These are the ones that runtimes use,
// that have a handler now, and that the calling thread does not block. So none of them ends the process, or
// is one that the host is waiting for.
sigset_t runtime_signals();

// Starts a thread that has signals blocked from its first instruction, so the kernel delivers the process's
// signals to the host's threads. Only runtime_signals() stay open, and those of its own faults, such as
// SIGSEGV, so that the host's crash reporter still sees them. `name` shows in top, and has at most 15 bytes.
// Throws std::system_error if there is no thread to be had.
std::thread start_guest_thread(const char* name, std::function<void()> work);

}  // namespace tessera::net
