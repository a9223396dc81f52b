// Runs a server's sessions on sockets and threads.
//
// A connection belongs to no thread: whichever is free takes its next turn. Connections that only ping have a
// thread and a queue of their own, so that a keeper's probe is answered at once however long the others wait.
#pragma once

#include <memory>

#include "memd/backlog.h"
#include "memd/crew.h"
#include "memserver/server.h"

namespace tessera::memd {

class SocketHost {
 public:
  struct Settings {
    uint32_t threads = 1;
    Duration spin{0};
    // Holds the replies to 200 READs of a typical record. More would keep clients waiting behind a keeper.
    size_t turn_bytes = 256 * kKiB;
  };

  SocketHost(memserver::Server& server, const Settings& settings);
  ~SocketHost();

  // Only one thread may call this.
  void accept(net::Descriptor socket);

 private:
  struct Connection;
  struct Slot;
  class Slots;

  std::unique_ptr<Crew> start_crew(const char* name, uint32_t threads, const Settings& settings);
  void on_event(memserver::Workspace& workspace, int fd, uint32_t events);

  memserver::Server& server_;
  Backlog::Sum backlogs_ = 0;
  std::unique_ptr<Slots> slots_;
  std::unique_ptr<Crew> workers_;
  std::unique_ptr<Crew> probes_;
};

}  // namespace tessera::memd
