/* Preloaded into a program, this kills it just after its $DIE_AFTER_SENDS-th message. */
#include <signal.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static ssize_t counted(long sent) {
  static long sends = 0;
  const char* last = getenv("DIE_AFTER_SENDS");
  if (sent > 0 && last != NULL && ++sends == strtol(last, NULL, 10)) kill(getpid(), SIGKILL);
  return sent;
}

/* NOLINTBEGIN(readability-inconsistent-declaration-parameter-name) */
__attribute__((visibility("default"))) ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  return counted(syscall(SYS_sendmsg, socket, message, flags));
}

__attribute__((visibility("default"))) ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  return counted(syscall(SYS_sendto, socket, bytes, size, flags, NULL, 0));
}
/* NOLINTEND(readability-inconsistent-declaration-parameter-name) */
