#include "bench/valkey_driver.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <boost/crc.hpp>
#include <deque>

#include "bench/content.h"
#include "bench/resp.h"
#include "bench/socket.h"

namespace tessera::bench {
namespace {

using SlotCrc = boost::crc_optimal<16, 0x1021>;

constexpr size_t kMaxInFlight = 16384;

// One pipelined connection.
class Pipe {
 public:
  Pipe(uint16_t port, bool waits, int epoll) : socket_(connect_to(port)), waits_(waits), epoll_(epoll) {
    watch(EPOLL_CTL_ADD);
  }

  void queue(const Command& command) {
    if (command.op == TESSERA_GET) {
      append_command(queued_, {"GET", command.key});
    } else if (command.op == TESSERA_DELETE) {
      append_command(queued_, {"DEL", command.key});
    } else if (command.ttl_ms == 0) {
      append_command(queued_, {"SET", command.key, command.value});
    } else {
      append_command(queued_, {"SET", command.key, command.value, "PX", std::to_string(command.ttl_ms)});
    }
    tags_.push_back(command.tag);
  }

  void flush(Traffic& traffic) {
    // The server reads nothing past a WAIT that blocks. So writes gather here meanwhile, and share the next.
    if (unsent_.empty() && !queued_.empty() && !waiting_) {
      if (waits_) {
        append_command(queued_, {"WAIT", "1", "0"});
        tags_.push_back(kWaitTag);
        waiting_ = true;
      }
      sending_.swap(queued_);
      queued_.clear();
      unsent_ = sending_;
    }
    if (unsent_.empty()) return;
    const size_t sent = send_some(socket_, unsent_, MSG_DONTWAIT);
    unsent_.remove_prefix(sent);
    ++traffic.messages;
    traffic.bytes_sent += sent;
    const bool clogged = !unsent_.empty() || (!queued_.empty() && !waiting_);
    if (std::exchange(clogged_, clogged) != clogged) watch(EPOLL_CTL_MOD);
  }

  // Overwrites the values of this pipe's earlier responses.
  void receive(std::vector<Response>& responses, Traffic& traffic) {
    const size_t kept = unparsed_.size();
    if (kept > 0) std::memmove(input_.data(), unparsed_.data(), kept);
    if (kept > input_.size() / 2) input_.resize(2 * input_.size());
    const size_t received = receive_some(socket_, MutableBytes(input_).subspan(kept), MSG_DONTWAIT);
    traffic.bytes_received += received;
    unparsed_ = {input_.data(), kept + received};
    while (const std::optional<Reply> reply = take_reply(unparsed_)) take(*reply, responses);
  }

 private:
  static constexpr uint32_t kWaitTag = UINT32_MAX;

  void take(const Reply& reply, std::vector<Response>& responses) {
    if (reply.kind == Reply::Kind::kError) throw Failure("Valkey answered " + std::string(reply.text));
    if (tags_.empty()) throw Failure("Valkey sent a reply too many");
    const uint32_t tag = tags_.front();
    tags_.pop_front();
    if (tag == kWaitTag) {
      responses.insert(responses.end(), unreplicated_.begin(), unreplicated_.end());
      unreplicated_.clear();
      waiting_ = false;
    } else if (waits_) {
      unreplicated_.push_back({tag});
    } else {
      responses.push_back({tag, reply.kind == Reply::Kind::kNull ? TESSERA_ABSENT : TESSERA_OK, reply.text});
    }
  }

  void watch(int operation) {
    epoll_event event{.events = clogged_ ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.ptr = this}};
    net::or_throw(epoll_ctl(epoll_, operation, socket_.get(), &event), "epoll_ctl");
  }

  Descriptor socket_;
  bool waits_;
  int epoll_;
  bool waiting_ = false;
  bool clogged_ = false;
  std::string queued_, sending_;
  Bytes unsent_;
  std::string input_ = std::string(512 * kKiB, '\0');
  Bytes unparsed_;
  std::deque<uint32_t> tags_;
  std::vector<Response> unreplicated_;
};

class ValkeyDriver final : public Driver {
 public:
  ValkeyDriver(const std::vector<uint16_t>& ports, bool durable)
      : durable_(durable), primaries_(ports.size()) {
    for (const uint16_t port : ports) pipes_.emplace_back(port, false, epoll_.get());
    // Without WAIT nothing blocks, and one connection takes fewer messages than two.
    if (!durable) return;
    for (const uint16_t port : ports) pipes_.emplace_back(port, true, epoll_.get());
  }

  bool submit(const Command& command) override {
    if (in_flight_ == kMaxInFlight) return false;
    ++in_flight_;
    const size_t primary = slot_of(command.key) * primaries_ / kValkeySlots;
    pipes_[durable_ && command.op != TESSERA_GET ? primaries_ + primary : primary].queue(command);
    return true;
  }

  std::span<const Response> poll(Nanos patience) override {
    responses_.clear();
    for (Pipe& pipe : pipes_) pipe.flush(traffic_);
    std::array<epoll_event, 16> events;
    const timespec timeout{.tv_sec = patience / kSecond, .tv_nsec = patience % kSecond};
    const int ready = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
    if (ready < 0 && errno != EINTR) net::or_throw(ready, "epoll_pwait2");
    for (int i = 0; i < ready; ++i) static_cast<Pipe*>(events[i].data.ptr)->receive(responses_, traffic_);
    in_flight_ -= responses_.size();
    return responses_;
  }

  Traffic traffic() const override { return traffic_; }

 private:
  // Keys differ only in their last digits, so the CRC of the rest is kept.
  size_t slot_of(Bytes key) {
    const Bytes stem = key.substr(0, key.size() - kKeyDigits);
    if (stem != stem_) {
      stem_ = stem;
      stem_crc_.reset();
      stem_crc_.process_bytes(stem.data(), stem.size());
    }
    SlotCrc crc = stem_crc_;
    crc.process_bytes(&key[stem.size()], kKeyDigits);
    return crc.checksum() % kValkeySlots;
  }

  bool durable_;
  size_t primaries_;
  Descriptor epoll_{net::or_throw(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  std::deque<Pipe> pipes_;
  std::string stem_;
  SlotCrc stem_crc_;
  size_t in_flight_ = 0;
  std::vector<Response> responses_;
  Traffic traffic_;
};

}  // namespace

Connect valkey_driver(const std::vector<uint16_t>& primary_ports, bool durable) {
  return [primary_ports, durable] { return std::make_unique<ValkeyDriver>(primary_ports, durable); };
}

}  // namespace tessera::bench
