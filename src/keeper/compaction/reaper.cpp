#include "keeper/compaction/reaper.h"

#include "base/check.h"
#include "client/read/lookup.h"
#include "format/hidden_key.h"
#include "format/open_load.h"
#include "keeper/compaction/save_slots.h"
#include "remote/expiry_horizon.h"

namespace tessera {
namespace {

// Of frames. Folding waits for the slot lock while one batch is deleted.
constexpr uint64_t kBatchBytes = 512 * kKiB;

std::string surviving_ids(const Record& record, ReplayedIds replayed, int64_t now_ms) {
  std::string ids;
  replayed.for_each_living_id(record, now_ms, [&](RequestId id) {
    id.wrote_value = false;
    if (!TESSERA_MUTANT(reap_drops_ids)) ids += bytes_of(id);
  });
  return ids;
}

}  // namespace

Task<> Reaper::reap(std::span<Key> keys) {
  const std::optional<int64_t> now_ms = keys.empty() ? std::nullopt : time_.reached_ms();
  if (!now_ms) co_return;
  if (owner_.view().has_an_open_loss()) co_await look_for_given_up_slots(keys);
  const auto size_of = [this](const Deletion& deletion) { return frame_bytes(successor(deletion).size()); };
  std::vector<Deletion> waiting;
  uint64_t waiting_bytes = 0;
  for (Key& key : keys) {
    // A claim may be that of a renewal which came just in time. If it stays, its writer has died.
    const uint32_t claims = key.seen.slot.claims();
    if (claims == kMaxClaims || !key.record.expired(*now_ms - (claims > 0 ? kTryAgainMs : 0))) continue;
    const uint64_t load = is_hidden(key.record.key) ? 0 : open_load_of(owner_.view().spec);
    const bool may_be_loaded = has_lived_during(load, key.record) && !TESSERA_MUTANT(reap_before_load);
    if (key.record.ghost && (may_be_loaded || keeps_slot(key))) continue;
    std::string ids = surviving_ids(key.record, owner_.view().replayed_ids, *now_ms);
    if (may_be_loaded && ids.size() / sizeof(RequestId) < owner_.geometry().max_request_ids)
      ids.insert(0, bytes_of(deleted_during(load, *now_ms)));
    waiting.push_back({&key, std::move(ids)});
    waiting_bytes += size_of(waiting.back());
  }
  if (waiting.empty()) co_return;
  std::vector<Link*> copies;
  for (const Copy& copy : owner_.view().copies) copies.push_back(&owner_.link(copy));
  if (!TESSERA_MUTANT(reap_raises_no_horizon) && !co_await raise_horizon(copies, *now_ms, *now_ms)) co_return;
  while (!waiting.empty()) {
    const auto guard = co_await segments_.slot_lock().lock();
    const uint64_t least = size_of(waiting.back());
    const uint64_t most = std::min({waiting_bytes, kBatchBytes, owner_.geometry().log_bytes / 16});
    OwnChunk chunk(owner_);
    if (!co_await chunk.take(least, std::max(least, most))) co_return;
    std::vector<Deletion> batch;
    for (uint64_t room = chunk.capacity(); !waiting.empty(); waiting.pop_back()) {
      const uint64_t size = size_of(waiting.back());
      if (size > room) break;
      room -= size;
      waiting_bytes -= size;
      batch.push_back(std::move(waiting.back()));
    }
    if (!co_await delete_all(chunk, std::move(batch))) co_return;
  }
}

// Otherwise short-lived keys would fill a shard that awaits its backup. An archived key keeps its slot all
// the same, since its synced delete must outlast a restore that finds the shard full, and drops the marks.
Task<> Reaper::look_for_given_up_slots(std::span<Key> keys) {
  if (owner_.view().accepts_losses() || owner_.view().doubts_absence()) co_return;
  const Epoch epoch = owner_.view().epoch;
  const Copy home = owner_.home();
  std::vector<std::array<Word, kKeyBuckets * kBucketSlots>> slots(keys.size());
  Round round;
  for (size_t i = 0; i < keys.size(); ++i) {
    MutableBytes rest = mutable_bytes_of(slots[i]);
    for (const SlotIndex first : owner_.layout().buckets({keys[i].record.key, owner_.geometry().hash_seed})) {
      round.read(owner_.link(home), owner_.layout().locate(home, owner_.layout().slot(first)),
                 rest.first(kBucketBytes));
      rest = rest.subspan(kBucketBytes);
    }
  }
  if (!co_await round || owner_.view().epoch != epoch) co_return;
  for (size_t i = 0; i < keys.size(); ++i) {
    const KeyHash hash(keys[i].record.key, owner_.geometry().hash_seed);
    const auto could_pass = [&](Word word) {
      return casts_doubt(Slot(word ^ home.mask()), hash.fingerprint());
    };
    keys[i].is_far_from_losses =
        !owner_.view().spec.archiving.keeps(keys[i].record.key) && std::ranges::none_of(slots[i], could_pass);
  }
}

bool Reaper::keeps_slot(const Key& key) const {
  return owner_.view().may_be_refilled(key.record.key) && !key.is_far_from_losses &&
         !TESSERA_MUTANT(reap_before_refill);
}

// A tombstone, or a ghost that lasts as long as its last request id. It lacks what depends on the slot.
Record Reaper::successor(const Deletion& deletion) const {
  const Bytes key = deletion.key->record.key;
  if (deletion.ids.empty() && !keeps_slot(*deletion.key)) return {.tombstone = true, .key = key};
  Record ghost{.ghost = true, .key = key, .request_ids = deletion.ids};
  ghost.expires_at_ms = 1;
  for (size_t at = 0; at < deletion.ids.size(); at += sizeof(RequestId)) {
    const int64_t end_ms = int64_t{load<RequestId>(&deletion.ids[at]).forget_at_s} * 1000;
    ghost.expires_at_ms = std::max(ghost.expires_at_ms, end_ms);
  }
  return ghost;
}

Task<bool> Reaper::delete_all(OwnChunk& chunk, std::vector<Deletion> batch) {
  const bool published = co_await claim(batch) && co_await log_and_publish(chunk, batch);
  std::vector<SlotAt> emptied;
  for (const Deletion& deletion : batch) {
    if (!deletion.slot.full()) emptied.push_back({deletion.key->seen.index, deletion.slot});
  }
  // A ghost must go to a stripe, and a retired copy learns only from the log. So a fold does those.
  const bool saved = published && emptied.size() == batch.size() && !leaves_frames_ &&
                     (co_await save_slots(owner_, segments_, emptied)).has_value();
  co_return (co_await (saved ? chunk.give_back() : chunk.close())) && published;
}

// Both steps leave in the batch only the keys for which they have succeeded.
Task<bool> Reaper::claim(std::vector<Deletion>& batch) {
  std::vector<Slot> claimed;
  for (Deletion& deletion : batch) {
    deletion.slot = deletion.key->seen.slot;
    claimed.push_back(deletion.slot.with_claims(deletion.slot.claims() + 1));
  }
  return swap_slots(batch, std::move(claimed));
}

Task<bool> Reaper::log_and_publish(OwnChunk& chunk, std::vector<Deletion>& batch) {
  std::vector<Slot> published;
  for (const Deletion& deletion : batch) {
    const KeyHash hash(deletion.key->record.key, owner_.geometry().hash_seed);
    Record record = successor(deletion);
    record.slot = deletion.key->seen.index;
    record.version = deletion.slot.granted_number();
    record.replaced = deletion.slot.version();
    record.key_tag = hash.tag();
    record.epoch = in_record(owner_.view().epoch);
    record.place = owner_.layout().place_of(hash, record.slot);
    published.push_back(record.to_slot(hash.fingerprint(), chunk.add(record)));
  }
  // No READ of the epoch follows, because whoever fences a copy has cut this keeper there before.
  if (!TESSERA_MUTANT(reap_without_log) && !co_await chunk.write()) co_return false;
  TESSERA_PROBE("expired keys logged");
  if (!co_await swap_slots(batch, std::move(published))) co_return false;
  TESSERA_PROBE("expired keys reaped");
  for (const Deletion& deletion : batch) deletion.key->gone = true;
  owner_.count(&Report::expired_keys, batch.size());
  co_return true;
}

Task<bool> Reaper::swap_slots(std::vector<Deletion>& batch, std::vector<Slot> desired) {
  const Copy& home = owner_.home();
  Link& link = owner_.link(home);
  const Word mask = home.mask();
  std::vector<Word> found(batch.size());
  Round round;
  for (size_t i = 0; i < batch.size(); ++i) {
    round.cas(link, owner_.layout().locate(home, owner_.layout().slot(batch[i].key->seen.index)),
              batch[i].slot.word() ^ mask, desired[i].word() ^ mask, found[i]);
  }
  if (!co_await round) co_return false;
  std::vector<Deletion> swapped;
  swapped.reserve(batch.size());
  for (size_t i = 0; i < batch.size(); ++i) {
    if (Slot(found[i] ^ mask) == batch[i].slot)
      swapped.push_back({batch[i].key, std::move(batch[i].ids), desired[i]});
  }
  batch = std::move(swapped);
  co_return true;
}

}  // namespace tessera
