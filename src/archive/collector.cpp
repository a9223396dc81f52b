#include "archive/collector.h"

#include "archive/file.h"
#include "archive/line.h"
#include "format/guard.h"
#include "format/hidden_key.h"

namespace tessera::archiver {
namespace {

constexpr size_t kUsualPayloadBytes = kMiB / 2;

std::vector<Entry> entries_in(Bytes payload) {
  std::vector<Entry> entries;
  if (!decode_entries(payload, entries)) throw Refusal("a batch has arrived damaged");
  return entries;
}

void note_decisions(const Entry& entry, std::string& ids) {
  if (entry.extensions.empty()) return;
  const Guard guard = Guard::decode(entry.extensions).value_or(Guard{});
  for (const Decision& decision : guard.decisions) ids += bytes_of(decision.id.word);
}

}  // namespace

std::vector<Place> up_to_instant(Disk& disk, std::span<const Place> output, const TakenShard& shard,
                                 Decided& decided) {
  std::vector<Place> batches;
  std::vector<char> buffer;
  for (const Place& place : output) {
    if (place.header.stream != shard.stream) continue;
    if (place.header.has(BatchHeader::kInstant) && place.header.number == shard.round) return batches;
    if (!place.header.has(BatchHeader::kDecisions)) {
      batches.push_back(place);
      continue;
    }
    add_decisions(read_payload(disk, place, buffer), decided);
  }
  throw Refusal("the backup lacks shard " + std::to_string(shard.slice.shard));
}

Task<> Collector::serve(Env& env, Pipe::Open open) {
  Pipe pipe(env, settings_.secret, Side::kCallee, open);
  const std::optional<Hello> hello = co_await receive_hello(pipe);
  if (!hello) co_return;
  if (hello->caller == Hello::Caller::kPartOfBackup && conductor_ != nullptr)
    co_return co_await conductor_->serve(env, pipe);
  if (hello->caller == Hello::Caller::kReportOfPart && hear_report) co_return co_await hear_report(pipe);
  const HashSlice slice = hello->source.slice;
  if (hello->backup != settings_.id || !is_plausible(slice) || !settings_.part.has(slice))
    co_return refuse(pipe, "this is not the backup that was meant");

  std::unique_lock shared(mutex_);
  Shard& shard = shards_[slice.shard];
  shared.unlock();
  std::unique_lock held(shard.mutex);
  if (hello->author < shard.author) co_return refuse(pipe, "a later keeper has the shard");
  shard.author = hello->author;
  const uint64_t session = ++shard.sessions;
  for (std::optional<Bytes> message = ""; message && session == shard.sessions; held.lock()) {
    try {
      pipe.send(bytes_of(take(shard, slice, *message, env.now())));
    } catch (const Refusal& refusal) {
      refuse(pipe, refusal.what());
    }
    held.unlock();
    message = co_await pipe.receive(5 * kBetweenPings);
  }
  if (session != shard.sessions) co_return;
  shared.lock();
  shard.is_heard = false;
  if (shard.stride.step != Stride::kTaken) shard.stride = {};
  reckon(env.now());
}

Receipt Collector::take(Shard& shard, HashSlice slice, Bytes message, Time now) {
  Stride stride = take_progress(message).stride;
  TakenShard taken = shard.taken;
  while (!message.empty() && order().all.step != Stride::kTaken) {
    const std::optional<Batch> batch = parse_batch(message);
    if (!batch) throw Refusal("a batch has arrived damaged");
    take_batch(shard, slice.shard, *batch);
    if (batch->header.has(BatchHeader::kInstant))
      taken = {slice, static_cast<uint32_t>(batch->header.number), batch->header.stream};
    message.remove_prefix(batch->bytes.size());
  }
  const std::scoped_lock shared(mutex_);
  // What has been taken stays so, even if another keeper begins again.
  const bool is_taken = taken.round != 0 && taken.round == order_.all.round;
  shard.taken = is_taken ? taken : TakenShard{slice};
  shard.stride =
      is_taken ? Stride{taken.round, Stride::kTaken} : std::min(stride, {stride.round, Stride::kPaused});
  shard.is_heard = true;
  shard.answered_at = now;
  reckon(now);
  shard.receipt.all = order_.all;
  return shard.receipt;
}

void Collector::take_batch(Shard& shard, ShardId id, const Batch& batch) {
  const BatchHeader& header = batch.header;
  if (header.previous == 0 && header.has(BatchHeader::kBeginsBase)) {
    shard.receipt = {};
    shard.changes.clear();
    shard.decisions.clear();
    shard.keys = shard.held_bytes = 0;
  } else if (header.previous != shard.receipt.last.checksum) {
    throw Refusal("a batch does not follow the last one");
  }
  for (const Entry& entry : entries_in(batch.payload())) {
    if (header.has(BatchHeader::kOfBase)) {
      shard.keys += entry.absent || is_hidden(entry.key) ? 0 : 1;
      note_decisions(entry, shard.decisions);
      continue;
    }
    // The first pass is over the whole log, and so has little that the base lacks.
    if (shard.has_had_a_pass && !is_hidden(entry.key) &&
        (entry.absent || entry.version - entry.replaced > kEmptySlotJump))
      has_changes_ = true;
    std::string& encoded = shard.changes[std::string(entry.key)];
    shard.held_bytes -= encoded.size();
    encoded.clear();
    encode_entry(entry, encoded);
    shard.held_bytes += encoded.size();
  }
  if (header.has(BatchHeader::kInstant) || shard.held_bytes > settings_.most_held_bytes) flush(shard, id);
  if (header.has(BatchHeader::kInstant) || header.has(BatchHeader::kOfBase))
    output_(id, header, batch.payload());
  if (header.has(BatchHeader::kOfBase)) copied_ += header.payload_bytes;
  shard.has_had_a_pass = shard.has_had_a_pass || header.has(BatchHeader::kEndsPass);
  shard.receipt.last = header;
  if (header.has(BatchHeader::kEndsBase)) shard.receipt.sure = shard.receipt.has_base = 1;
}

// A change may be older than an entry of the base that went ahead of it. But then another change follows.
void Collector::flush(Shard& shard, ShardId id) {
  const BatchHeader& last = shard.receipt.last;
  const auto pass_on = [&](Bytes payload, uint32_t mark) {
    output_(
        id,
        sealed({.stream = last.stream, .author = last.author, .number = last.number, .mark = mark}, payload),
        payload);
  };
  std::string payload;
  for (size_t left = shard.changes.size(); const auto& [key, encoded] : shard.changes) {
    payload += encoded;
    if (--left > 0 && payload.size() < kUsualPayloadBytes) continue;
    for (const Entry& entry : entries_in(payload)) note_decisions(entry, shard.decisions);
    pass_on(payload, BatchHeader::kNone);
    payload.clear();
  }
  for (size_t at = 0; at < shard.decisions.size(); at += kUsualPayloadBytes)
    pass_on(Bytes(shard.decisions).substr(at, kUsualPayloadBytes), BatchHeader::kDecisions);
  shard.changes.clear();
  shard.decisions.clear();
  shard.held_bytes = 0;
}

Standing Collector::standing() const {
  Standing standing{settings_.part, {order_.all.round, Stride::kTaken}, copied_};
  std::vector<HashSlice> slices;
  for (const auto& [id, shard] : shards_) {
    slices.push_back(shard.taken.slice);
    standing.stride = std::min(standing.stride, shard.stride);
  }
  if (slices.empty() || !cover_roots(slices, settings_.part.share_of(slices.front().roots)))
    standing.stride = {};
  return standing;
}

void Collector::reckon(Time now) {
  if (conductor_ != nullptr) order_ = conductor_->hear(standing(), now);
}

Task<std::optional<std::string>> Collector::follow(Env& env, std::string first_part) {
  // The parts may be started in any order.
  for (const Time give_up_at = env.now() + kLongestSilence;; co_await sleep_for(env, 100ms)) {
    Pipe pipe(env, settings_.secret, Side::kCaller,
              [&](StreamEvents& events) { return env.connect(first_part, events); });
    pipe.send(bytes_of(Hello{.caller = Hello::Caller::kPartOfBackup}));
    std::optional<Bytes> answer = co_await pipe.receive(kLongestSilence);
    if (!answer && env.now() < give_up_at) continue;
    for (; answer && answer->size() <= sizeof(Order); answer = co_await pipe.receive(kLongestSilence)) {
      const Order heard = answer->size() == sizeof(Order) ? load<Order>(answer->data()) : Order{};
      std::unique_lock shared(mutex_);
      order_ = heard;
      shared.unlock();
      if (heard.all.step == Stride::kTaken) co_return std::nullopt;
      co_await sleep_for(env, heard.all.step == Stride::kCopying ? 20ms : 1ms);
      shared.lock();
      pipe.send(bytes_of(standing()));
    }
    co_return answer ? std::string(answer->substr(std::min(answer->size(), sizeof(Receipt))))
                     : describe(pipe.fault());
  }
}

bool Collector::hears_from(ShardId shard) {
  const std::scoped_lock shared(mutex_);
  const auto found = shards_.find(shard);
  return found != shards_.end() && found->second.is_heard;
}

bool Collector::wants_ring(HashSlice slice, Time now) {
  const std::scoped_lock shared(mutex_);
  if (!settings_.part.has(slice) || order_.all.step == Stride::kTaken) return false;
  const auto found = shards_.find(slice.shard);
  return found == shards_.end() || !found->second.is_heard ||
         now - found->second.answered_at > kBetweenPings / 2;
}

Order Collector::order() {
  const std::scoped_lock shared(mutex_);
  return order_;
}

std::vector<TakenShard> Collector::taken() {
  const std::scoped_lock shared(mutex_);
  std::vector<TakenShard> all;
  for (const auto& [id, shard] : shards_) {
    if (shard.taken.round != 0) all.push_back(shard.taken);
  }
  return all;
}

uint64_t Collector::keys() {
  const std::scoped_lock shared(mutex_);
  uint64_t count = 0;
  for (const auto& [id, shard] : shards_) count += shard.keys;
  return count;
}

}  // namespace tessera::archiver
