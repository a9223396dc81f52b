#include "client/collections.h"

#include "client/engine/engine.h"
#include "client/transaction/transactions.h"
#include "collection/packed.h"

namespace tessera {

CommandEffect run_command(const Submission& request, const KeyContents& contents, uint64_t seed) {
  collection::Holder holder(contents.present, contents.type, contents.value);
  if (const char* refusal =
          collection::run_packed(request.key(), request.value(), holder, seed, reply_of(request)))
    return {{TESSERA_INVALID, refusal}};
  if (!holder.change) return {};
  return {{}, true, static_cast<uint8_t>(holder.change->type), std::move(holder.change->head)};
}

Task<> read_collection(Engine& engine, Cluster& cluster, std::unique_ptr<Submission> request) {
  const std::array key{request->key()};
  Readings readings;
  co_await engine.transactions().resolver().read_all(key, {request->deadline}, readings);
  const Reading& found = readings.front();
  Cause cause = found.cause;
  if (cause.status == TESSERA_OK) cause = run_command(*request, found.contents, cluster.env().random()).cause;
  request->result.version = found.version;
  request->result.expires_at_ms = found.contents.present ? found.contents.expires_at_ms : 0;
  engine.finish(*request.release(), cause, false);
}

}  // namespace tessera
