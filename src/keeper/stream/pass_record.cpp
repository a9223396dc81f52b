#include "keeper/stream/pass_record.h"

namespace tessera {
namespace {

Task<bool> raise_guarded_of(ShardId shard, ShardOwner& owner, std::vector<Copy> copies) {
  Round round;
  for (const Copy& copy : copies)
    round.write(owner.link(copy), PassWords::at(owner.directory(), shard) + offsetof(PassWords, guarded),
                bytes_of(PassWords::kRaised));
  co_return co_await round;
}

}  // namespace

Task<std::optional<PassWords>> read_pass_record(ShardOwner& owner, std::vector<Copy> copies) {
  std::vector<PassWords> all(copies.size());
  Round round;
  for (size_t i = 0; i < all.size(); ++i)
    round.read(owner.link(copies[i]), PassWords::at(owner.directory(), owner.shard()),
               mutable_bytes_of(all[i]));
  if (!co_await round) co_return std::nullopt;
  PassWords highest{.doorbell = all.front().doorbell, .awaited = all.front().awaited};
  // In place of a damaged word. No disk reaches it, so each gets a new base.
  const PassWord unknown{.last_batch = static_cast<uint64_t>(owner.cluster_ms())};
  for (const PassWords& words : all) {
    highest.guarded |= words.guarded;
    highest.saved.last_batch =
        std::max<uint64_t>(highest.saved.last_batch, checked(words.saved).value_or(unknown).last_batch);
    highest.begun.number = std::max(highest.begun.number, checked(words.begun).value_or(PassWord{}).number);
  }
  co_return highest;
}

Task<bool> carry_pass_record(ShardOwner& owner, std::vector<Copy> from, std::vector<Copy> to) {
  if (TESSERA_MUTANT(failover_drops_last_batch)) co_return true;
  const std::optional<PassWords> record = co_await read_pass_record(owner, std::move(from));
  if (!record) co_return false;
  const std::array words{record->begun.word(), record->saved.word()};
  Round round;
  for (const Copy& copy : to)
    round.write(owner.link(copy),
                PassWords::at(owner.directory(), owner.shard()) + offsetof(PassWords, begun),
                bytes_of(words));
  if (!co_await round) co_return false;
  co_return record->guarded == 0 || TESSERA_MUTANT(failover_drops_guarded) ||
      co_await raise_guarded(owner, std::move(to));
}

Task<bool> raise_guarded(ShardOwner& owner, std::vector<Copy> copies) {
  return raise_guarded_of(owner.shard(), owner, std::move(copies));
}

Task<bool> give_guarded(ShardOwner& owner, ShardId child, std::vector<Copy> copies) {
  if (TESSERA_MUTANT(split_drops_guarded)) co_return true;
  const std::optional<PassWords> record = co_await read_pass_record(owner, copies);
  co_return record && (record->guarded == 0 || co_await raise_guarded_of(child, owner, std::move(copies)));
}

}  // namespace tessera
