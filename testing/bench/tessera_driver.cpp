#include "bench/tessera_driver.h"

namespace tessera::bench {
namespace {

class TesseraDriver final : public Driver {
 public:
  explicit TesseraDriver(const ClientOptions& options) : client_(open_client(options)) {}

  bool submit(const Command& command) override {
    request_.op = command.op;
    request_.tag = command.tag;
    request_.key = c_bytes(command.key);
    request_.value = c_bytes(command.value);
    request_.expiry = command.ttl_ms == 0 ? TESSERA_EXPIRY_DEFAULT : TESSERA_EXPIRY_AFTER;
    request_.expiry_ms = command.ttl_ms;
    const tessera_status status = client_.submit(request_);
    if (status != TESSERA_OK && status != TESSERA_BUSY) throw Failure(client_.last_error(), kExitUsage);
    return status == TESSERA_OK;
  }

  std::span<const Response> poll(Nanos patience) override {
    const auto wait = std::chrono::ceil<std::chrono::microseconds>(std::chrono::nanoseconds(patience));
    responses_.clear();
    for (const tessera_result& result : client_.poll(wait)) {
      responses_.push_back({static_cast<uint32_t>(result.tag), static_cast<tessera_status>(result.status),
                            result.status <= TESSERA_ABSENT ? view_of(result.value) : Bytes(result.message)});
    }
    return responses_;
  }

  Traffic traffic() const override {
    const tessera_stats stats = client_.stats();
    return {stats.messages,   stats.bytes_sent,     stats.bytes_received,  stats.round_trips,
            stats.cache_hits, stats.degraded_reads, stats.write_conflicts, stats.view_changes};
  }

 private:
  Client client_;
  tessera_request request_{.size = sizeof(tessera_request)};
  std::vector<Response> responses_;
};

}  // namespace

Client open_client(const ClientOptions& options) {
  Client client(options);
  if (client.is_open()) return client;
  const bool users_fault = client.open_status() == TESSERA_INVALID || client.open_status() == TESSERA_DENIED;
  throw Failure(client.last_error(), users_fault ? kExitUsage : kExitUnavailable);
}

Connect tessera_driver(const ClientOptions& options) {
  return [options] { return std::make_unique<TesseraDriver>(options); };
}

}  // namespace tessera::bench
