#include "memd/backlog.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <utility>

namespace tessera::memd {
namespace {

// Of what is left of the budget. Turns are whole while less than a third is used.
constexpr uint64_t kPartsForATurn = 32;
constexpr uint64_t kPartsForASocket = 8;

}  // namespace

uint64_t Backlog::begin_turn() {
  const uint64_t most = std::max(kLeastBytes, left() / kPartsForASocket);
  if (in_kernel_ > most) ask_kernel();
  if (in_kernel_ > most && awaits_kernel()) return 0;
  set_mark(0);
  return std::max(kLeastBytes, left() / kPartsForATurn);
}

void Backlog::end_turn(uint64_t sent_bytes, uint64_t held_bytes, bool awaits_input) {
  in_kernel_ += sent_bytes;
  if (in_kernel_ > kLeastBytes) ask_kernel();
  const auto unless_small = [](uint64_t bytes) { return bytes > kLeastBytes ? bytes : 0; };
  charge(unless_small(in_kernel_) + unless_small(held_bytes));
  // Otherwise the charge stays until the next turn, which costs nothing while turns are whole.
  if (awaits_input && in_kernel_ > kLeastBytes && left() < kBudgetBytes * 3 / 4 && !awaits_kernel())
    charge(unless_small(held_bytes));
}

void Backlog::ask_kernel() {
  int unsent = 0;
  ::ioctl(socket_, SIOCOUTQNSD, &unsent);
  in_kernel_ = unsent;
}

void Backlog::charge(uint64_t bytes) {
  if (bytes != charged_) sum_.fetch_add(bytes - std::exchange(charged_, bytes), std::memory_order_relaxed);
}

// False if the kernel has sent nearly all, or the connection has broken. Otherwise the socket has an event
// then, since a poll has found that it is not writable.
bool Backlog::awaits_kernel() {
  set_mark(kLeastBytes);
  pollfd socket{.fd = socket_, .events = POLLOUT};
  return ::poll(&socket, 1, 0) == 0;
}

// With a mark, the socket is writable only while less than half of that is unsent.
void Backlog::set_mark(int bytes) {
  if (std::exchange(mark_, bytes) != bytes)
    ::setsockopt(socket_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes, sizeof bytes);
}

}  // namespace tessera::memd
