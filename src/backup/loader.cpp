#include "backup/loader.h"

#include "backup/connection.h"

namespace tessera::backup {
namespace {

constexpr size_t kBatchesInFlight = 4;
// More puts than this fall out of the cache between their steps, and cost half as much again.
constexpr size_t kMaxPutsInFlight = 512;
constexpr int kBatchShift = 32;  // A tag is a batch's number, and then the index of a load.
constexpr uint32_t kTimeoutMs = 10'000;
// The keeper may still be making room, by cleaning or by growing an index.
constexpr Duration kPatienceWhenFull = 5s;

ClientSettings for_restoring(ClientSettings settings) {
  settings.restores = true;
  settings.value_cache_bytes = 0;
  return settings;
}

std::vector<RequestId> unexpired_ids(Bytes stored, int64_t now_ms) {
  std::vector<RequestId> ids;
  for (size_t at = 0; at < stored.size(); at += sizeof(RequestId)) {
    const auto id = load<RequestId>(&stored[at]);
    if (int64_t{id.forget_at_s} * 1000 > now_ms) ids.push_back(id);
  }
  return ids;
}

}  // namespace

Loader::Loader(ClientSettings settings, Tally& tally, OnWritten on_written)
    : tally_(tally), on_written_(std::move(on_written)), store_(loop_, for_restoring(std::move(settings))) {
  Connection::require(loop_.run(store_.open()));
}

Loader::~Loader() {
  tally_.written += written_;
  store_.leave();
  loop_.run_timers();
}

void Loader::add(std::vector<Load> loads, std::shared_ptr<const void> owner) {
  if (loads.empty()) return;
  if (batches_.empty()) progress_at_ = loop_.now();
  const size_t count = loads.size();
  for (uint64_t i = 0; i < count; ++i)
    unsent_.push_back(((first_batch_ + batches_.size()) << kBatchShift) | i);
  batches_.push_back({std::move(loads), std::move(owner), count});
  while (batches_.size() >= kBatchesInFlight) step();
}

void Loader::finish() {
  while (!batches_.empty()) step();
}

void Loader::step() {
  check_interruption();
  submit();
  if (!batches_.empty() && !store_.has_results()) loop_.turn(kRetryAfter);
  // Taking every result before sending more keeps the puts in step, so that they share messages.
  std::array<tessera_result, 256> results;
  while (const size_t count = store_.take(results)) {
    for (const tessera_result& result : std::span(results).first(count)) take(result);
  }
  tally_.written += std::exchange(written_, 0);
}

const Loader::Load& Loader::load_of(uint64_t tag) const {
  return batches_[(tag >> kBatchShift) - first_batch_].loads[low_bits(tag, kBatchShift)];
}

void Loader::submit() {
  if (loop_.now() < resume_at_) return;
  const int64_t now_ms = store_.time_ms();
  for (; !unsent_.empty() && store_.in_flight() < kMaxPutsInFlight; unsent_.pop_front()) {
    const uint64_t tag = unsent_.front();
    const Load& load = load_of(tag);
    const Item& item = load.item;
    std::vector<RequestId> ids = unexpired_ids(load.request_ids, now_ms);
    const bool expired = item.expires_at_ms != 0 && item.expires_at_ms <= now_ms;
    if (expired && ids.empty()) {
      tally_.expired += item.state == State::kPresent ? 1 : 0;
      retire(tag);
      continue;
    }
    const bool present = item.state == State::kPresent && !expired;
    const tessera_request request{
        .size = sizeof request,
        .op = present ? TESSERA_PUT : TESSERA_DELETE,
        .tag = tag,
        .key = {load.key.data(), load.key.size()},
        .value = {item.value.data(), item.value.size()},
        .condition = load.overwrite ? TESSERA_ALWAYS : TESSERA_IF_ABSENT,
        .expiry = item.expires_at_ms != 0 ? TESSERA_EXPIRY_AT : TESSERA_EXPIRY_NEVER,
        .expiry_ms = item.expires_at_ms,
        .timeout_ms = kTimeoutMs,
        .type = present ? item.type : 0U};
    const tessera_status status = store_.submit_restored(request, std::move(ids));
    if (status == TESSERA_BUSY) return;
    if (status != TESSERA_OK) throw Failure(status, store_.last_error());
  }
}

void Loader::take(const tessera_result& result) {
  if (result.status == TESSERA_OK || result.status == TESSERA_CONFLICT) {
    const Load& load = load_of(result.tag);
    if (load.item.state == State::kPresent) result.status == TESSERA_OK ? ++written_ : ++tally_.kept;
    if (load.report && result.status == TESSERA_OK) on_written_(load.key);
    return retire(result.tag);
  }
  // Writing the same entry twice does no harm, so an unknown outcome is repeated too.
  const bool full = result.status == TESSERA_FULL;
  const bool passing = full || result.status == TESSERA_BUSY || result.status == TESSERA_UNAVAILABLE ||
                       result.status == TESSERA_UNKNOWN;
  if (!passing || loop_.now() - progress_at_ > (full ? kPatienceWhenFull : kPatience))
    throw Failure(result.status, result.message);
  unsent_.push_back(result.tag);
  resume_at_ = loop_.now() + kRetryAfter;
}

void Loader::retire(uint64_t tag) {
  --batches_[(tag >> kBatchShift) - first_batch_].unfinished;
  for (; !batches_.empty() && batches_.front().unfinished == 0; ++first_batch_) {
    batches_.pop_front();
    progress_at_ = loop_.now();
  }
}

}  // namespace tessera::backup
