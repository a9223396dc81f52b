#!/usr/bin/env python3
# Marks: test
"""Of two game servers that were started from one memory snapshot, at most one is told that it has created
a key, even if a connection breaks.
"""


from lib.harness import CONTROL, Cluster, verdict

SOURCE = r"""
#include <signal.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include <optional>
#include <tessera/tessera.hpp>

epoll_event watched[256];
extern "C" int epoll_ctl(int poller, int operation, int fd, epoll_event* event) noexcept {
  watched[fd] = operation == EPOLL_CTL_DEL ? epoll_event{} : *event;
  return syscall(SYS_epoll_ctl, poller, operation, fd, event);
}

// The nth message is not sent: its connection breaks, once the other game server has had its turn.
int sends_left = 0;
extern "C" ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  if (--sends_left == 0) raise(SIGSTOP), shutdown(fd, SHUT_RDWR);
  return syscall(SYS_sendmsg, fd, message, flags);
}
extern "C" ssize_t send(int fd, const void* bytes, size_t size, int flags) {
  iovec piece{const_cast<void*>(bytes), size};
  const msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  return sendmsg(fd, &message, flags);
}

// As on a machine that resumes from a snapshot: the same memory, no fork handler, and connections that are
// gone.
pid_t start_copy(tessera::Client& client, bool own_client, const std::string& key, const char* name,
                 int broken_send) {
  if (const pid_t pid = syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)) return pid;
  dup2(epoll_create1(0), client.fd());
  for (int fd = 3, type, pair[2]; fd < 256; ++fd) {
    if (socklen_t size = sizeof type;
        watched[fd].events && !getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &size))
      socketpair(AF_UNIX, SOCK_STREAM, 0, pair), dup2(pair[0], fd), close(pair[0]), close(pair[1]);
    if (watched[fd].events) syscall(SYS_epoll_ctl, client.fd(), EPOLL_CTL_ADD, fd, &watched[fd]);
  }
  std::optional<tessera::Client> own;
  tessera::Client& used = own_client ? own.emplace() : client;
  (void)used.get(key);
  sends_left = broken_send;
  _exit(used.create(key, name).outcome() == tessera::Outcome::kApplied);
}

int main(int, char** argv) {
  int races = 0, won_twice = 0;
  for (int round = 0; round < 5; ++round) {
    for (int nth = 1; nth <= 12; ++nth, ++races) {
      tessera::Client client;
      const std::string key = "owner:" + std::to_string(races);
      int one, other;
      const pid_t first = start_copy(client, *argv[1] == '1', key, "ann", nth);
      waitpid(first, &one, WUNTRACED);
      waitpid(start_copy(client, *argv[1] == '1', key, "bob", 0), &other, 0);
      if (WIFSTOPPED(one)) kill(first, SIGCONT), waitpid(first, &one, 0);
      if (!WIFEXITED(one) || !WIFEXITED(other)) return 1;
      won_twice += WEXITSTATUS(one) && WEXITSTATUS(other);
    }
  }
  std::printf("[%d, %d]\n", races, won_twice);
}
"""
with Cluster(memory="256MiB") as cluster:
    races, won_twice = cluster.output(cluster.build(SOURCE), int(CONTROL))
verdict(not won_twice, f"both were told that they had created the key in {won_twice} of {races} races")
