#include "gateway/client_socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include "gateway/peer.h"

namespace tessera::gateway {
namespace {

tcp_info info_of(int socket) {
  tcp_info info{.tcpi_state = TCP_CLOSE};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Transfer ClientSocket::send(Output& out) {
  const Transfer sent = out.send_to(*stream_);
  sent_bytes_ += sent.bytes;
  return sent;
}

void ClientSocket::end_sending() {
  // A stream that has failed may have closed its descriptor, whose number may be another's by now.
  if (stream_->receive({}).error == StreamError::kNone) ended_ = ::shutdown(fd_, SHUT_WR) == 0;
}

bool ClientSocket::is_reset() const { return info_of(fd_).tcpi_state == TCP_CLOSE; }

// The kernel gives the ages of the last data each way, and of the last acknowledgement. The end of the stream
// carries one, and a reset does not. A reply draws one too, so only the silence after that counts.
Duration ClientSocket::waited_before_leaving() const {
  const tcp_info info = info_of(fd_);
  if (info.tcpi_state == TCP_ESTABLISHED) return 0ns;
  const int64_t left_ms_ago = info.tcpi_state == TCP_CLOSE ? 0 : info.tcpi_last_ack_recv;
  return (std::min(info.tcpi_last_data_recv, info.tcpi_last_data_sent) - left_ms_ago) * 1ms;
}

// The kernel counts the end of the stream as one byte, here and in the peer's queue.
uint64_t ClientSocket::acknowledged_bytes() const {
  int waiting = 0;
  ::ioctl(fd_, SIOCOUTQ, &waiting);
  return sent_bytes_ - std::clamp<int64_t>(waiting - (ended_ ? 1 : 0), 0, static_cast<int64_t>(sent_bytes_));
}

uint64_t ClientSocket::read_bytes() const {
  const uint64_t acknowledged = acknowledged_bytes();
  const size_t unread = find_peer(fd_).value_or(Peer{}).unread_bytes;
  return acknowledged - std::min<uint64_t>(unread - (ended_ && unread > 0 ? 1 : 0), acknowledged);
}

}  // namespace tessera::gateway
