#include "gateway/client_socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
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

ClientSocket::ClientSocket(net::Loop& loop, net::Descriptor socket, const TlsIdentity* tls,
                           StreamEvents& events)
    : fd_(socket.get()) {
  if (tls == nullptr) {
    stream_ = loop.adopt(std::move(socket), events);
    return;
  }
  std::unique_ptr<TlsStream> encrypted = tls->adopt(loop, std::move(socket), events);
  tls_ = encrypted.get();
  stream_ = std::move(encrypted);
}

Transfer ClientSocket::send(Output& out, bool withheld) {
  release();
  if (withholds()) return {};
  if (withheld && (tls_ == nullptr || !tls_->is_in_mid_record())) withheld_ = out.take_last_byte();
  Transfer sent = out.send_to(*stream_);
  count_sent(sent);
  if (withheld_ && !out.empty()) {
    out.append(Bytes(&*withheld_, 1));
    withheld_.reset();
  }
  sent.bytes += withholds() ? 1 : 0;
  return sent;
}

void ClientSocket::release() {
  if (!withheld_) return;
  const Bytes last(&*withheld_, 1);
  const Transfer sent = stream_->send(std::span(&last, 1));
  count_sent(sent);
  if (sent.bytes == 0 && sent.error == StreamError::kNone) return;
  sent_bytes_ += 1 - sent.bytes;  // It has counted as sent, and still does if the socket is broken.
  withheld_.reset();
}

void ClientSocket::end_sending() {
  // A stream without a round trip has closed its descriptor, whose number may be another's by now.
  if (stream_->network_round_trip()) ended_ = ::shutdown(fd_, SHUT_WR) == 0;
}

bool ClientSocket::is_reset() const { return info_of(fd_).tcpi_state == TCP_CLOSE && !has_delivered_end(); }

bool ClientSocket::has_delivered_end() const {
  int waiting = 0;
  return ended_ && ::ioctl(fd_, SIOCOUTQ, &waiting) == 0 && waiting == 0;
}

// The kernel gives the age of the last acknowledgement. The end of the stream carries one, and a reset does
// not. A close_notify is data, and may leave that age as it was.
ClientSocket::State ClientSocket::state() const {
  const bool has_notified = tls_ != nullptr && tls_->has_ended();
  const tcp_info info = info_of(fd_);
  int unread = 0;
  ::ioctl(fd_, SIOCINQ, &unread);
  const bool over = info.tcpi_state == TCP_CLOSE;
  const bool reset = over && !has_delivered_end();
  const uint64_t transmitted = sent_and_not_in(SIOCOUTQNSD);
  const uint64_t acknowledged = acknowledged_bytes();
  return {
      .closed = over || has_notified || info.tcpi_state == TCP_CLOSE_WAIT || info.tcpi_state == TCP_LAST_ACK,
      .reset = reset,
      .finished = over && !reset,
      .backed_up = acknowledged == transmitted && transmitted < sent_bytes_,
      // A reset acknowledges nothing, and a delayed acknowledgement can cause one retransmission.
      .losing = acknowledged < transmitted && info.tcpi_retransmits > (reset ? 1 : 0),
      .unread_bytes = static_cast<size_t>(unread) + (tls_ != nullptr ? tls_->pending_bytes() : 0),
      .transmitted_bytes = transmitted,
      .acknowledged_bytes = acknowledged,
      .since_received = info.tcpi_last_data_recv * 1ms,
      .since_sent = info.tcpi_last_data_sent * 1ms,
      .since_closed =
          reset ? 0ms
                : std::min(info.tcpi_last_ack_recv, has_notified ? info.tcpi_last_data_recv : UINT32_MAX) *
                      1ms};
}

ClientSocket::Sight ClientSocket::look() const {
  if (tls_ != nullptr && tls_->has_ended()) return Sight::kClosed;
  if (tls_ != nullptr && tls_->was_drained()) return Sight::kOpen;
  pollfd end{.fd = fd_, .events = POLLRDHUP};
  const int found = ::poll(&end, 1, 0);
  if (found > 0) return Sight::kClosed;
  return found == 0 && tls_ == nullptr ? Sight::kOpen : Sight::kUnread;
}

Duration ClientSocket::since_received() const { return info_of(fd_).tcpi_last_data_recv * 1ms; }

uint64_t ClientSocket::acknowledged_bytes() const { return sent_and_not_in(SIOCOUTQ); }

// The kernel counts the end of the stream as one byte.
uint64_t ClientSocket::sent_and_not_in(unsigned long queue) const {
  int waiting = 0;
  ::ioctl(fd_, queue, &waiting);
  return sent_bytes_ - std::clamp<int64_t>(waiting - (ended_ ? 1 : 0), 0, static_cast<int64_t>(sent_bytes_));
}

std::optional<uint64_t> ClientSocket::locally_read_bytes() const {
  const std::optional<uint64_t> read = find_peer(fd_).value_or(Peer{}).read_bytes;
  if (!read) return std::nullopt;
  return std::min(*read - std::min(*read, tls_ != nullptr ? tls_->handshake_bytes() : 0), sent_bytes_);
}

uint64_t ClientSocket::read_bytes() const {
  const uint64_t acknowledged = acknowledged_bytes();
  return locally_read_bytes().value_or(acknowledged);
}

}  // namespace tessera::gateway
