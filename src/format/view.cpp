#include "format/view.h"

#include <algorithm>

#include "format/archive.h"
#include "format/hash.h"
#include "format/offspring.h"

namespace tessera {
namespace {

constexpr size_t kMostFormerAddresses = 256;

uint32_t hash_of(const std::string& address) { return static_cast<uint32_t>(checksum(address)); }

}  // namespace

const Member* View::member(uint32_t id) const {
  const auto found = std::ranges::find(members, id, &Member::id);
  return found == members.end() ? nullptr : &*found;
}

const Member* View::member_at(const std::string& address) const {
  const Member* found = nullptr;
  for (const Member& member : members) {
    if (member.address == address && (found == nullptr || !found->up)) found = &member;
  }
  return found;
}

bool View::is_up(uint32_t id) const {
  const Member* found = member(id);
  return found != nullptr && found->up;
}

bool View::may_be_refilled(Bytes key) const {
  // Given-up slots outlast the refill, and only a new index has none.
  return has_an_open_loss() &&
         !(is_refilled() && blind_loss == losses_accepted && has_prefix(spec.refill.prefixes, key));
}

void View::bridge_streams() {
  std::erase_if(streams, [](const ListedStream& stream) { return stream.id == ListedStream::kWitness; });
  for (ListedStream& stream : streams) {
    if (stream.is_promise()) stream = {stream.id, ListedStream::kBridge};
  }
  if (TESSERA_MUTANT(streams_have_no_bridge)) streams.clear();
}

void View::follow(Spec next) {
  for (const ServerSpec& server : spec.servers) {
    if (next.find(server.address) != nullptr || once_had(server.address)) continue;
    if (former_addresses.size() == kMostFormerAddresses) former_addresses.erase(former_addresses.begin());
    former_addresses.push_back(hash_of(server.address));
  }
  for (Loss& accepted : std::exchange(next.losses, {})) {
    if (accepted.shard != shard || accepted.number <= std::max(loss.number, losses_accepted)) continue;
    loss = std::move(accepted);
    if (loss.index) bridge_streams();
  }
  std::erase_if(streams, [&](const ListedStream& stream) {
    if (stream.id == ListedStream::kWitness) return next.losses_accepted > spec.losses_accepted;
    // A shard that keeps its index takes writes throughout a loss, and no stream gets them.
    return stream.id == ListedStream::kBridge &&
           (next.archiving != spec.archiving || (accepts_losses() && !loss.index));
  });
  if (loss.no_backup) losses_without_backup = loss.number;
  // An old copy of etcd may have been edited since.
  next.level = std::max(next.level, level());
  add_shards(next, slice().count());
  // The epoch ends, so that the log is sealed before anybody writes at the new level.
  const bool raises = next.level > level() && !TESSERA_MUTANT(raise_without_fence);
  if (raises && active) TESSERA_PROBE("level raised");
  // A loss in any shard may take the intents of transactions that have their anchors here. The replay decides
  // each commit that has been logged, and no other is made in a later epoch.
  const bool ends_attempts =
      next.losses_accepted > spec.losses_accepted && !copies.empty() && !TESSERA_MUTANT(loss_ends_no_epoch);
  if (ends_attempts) {
    must_replay = true;
    read_from.clear();
    if (std::ranges::any_of(streams, &ListedStream::is_promise)) streams.push_back(kReplayUnsent);
  }
  // No write is made on a view from before a load: neither by an earlier restore, nor a delete that it would
  // not notice.
  const bool opens_load =
      next.load != 0 && next.load != spec.load && !TESSERA_MUTANT(load_opens_within_an_epoch);
  if ((raises || ends_attempts || opens_load) && active) {
    fenced_epoch = epoch;
    ++epoch;
    active = false;
  }
  spec = std::move(next);
}

bool View::once_had(const std::string& address) const {
  return std::ranges::count(former_addresses, hash_of(address)) != 0;
}

std::string publishable(const View& view) {
  const std::string body = archive::encode(view);
  return std::string(bytes_of(Word{body.size(), checksum(body)})) + body;
}

uint64_t published_size(Word header) { return kWordBytes + low_bits(header.low, 32); }

std::optional<View> parse_published(Bytes bytes) {
  if (bytes.size() < kWordBytes) return std::nullopt;
  const auto header = load<Word>(bytes.data());
  const Bytes body = bytes.substr(kWordBytes, header.low);
  if (body.size() != header.low || checksum(body) != header.high) return std::nullopt;
  return archive::decode<View>(body);
}

}  // namespace tessera
