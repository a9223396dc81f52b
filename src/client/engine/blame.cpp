#include "client/engine/blame.h"

namespace tessera {
namespace {

constexpr size_t kMostNamed = 3;
constexpr Duration kLongQuiet = 50ms;

LinkFault fault_of(Cluster& cluster, const Member& member, Time quiet_since) {
  const auto found = cluster.peers().all().find({member.address, member.incarnation});
  const Link* link = found != cluster.peers().all().end() ? found->second->current() : nullptr;
  if (link == nullptr) return LinkFault::kNone;
  if (link->failed()) return link->fault();
  return !link->open() || link->quiet_since(quiet_since) ? LinkFault::kSilent : LinkFault::kNone;
}

}  // namespace

Buffer blame_silent_servers(Cause& cause, Cluster& cluster, ShardId shard_number, Time submitted) {
  if (cause.kind != Cause::Kind::kNoAnswer) return {};
  if (const LinkFault local = cluster.peers().sender().local_fault(); local != LinkFault::kNone) {
    cause.message = describe(local);
    return {};
  }
  const Shard* shard = cluster.shard(shard_number);
  if (shard == nullptr) return {};

  const View& view = shard->view();
  const Time now = cluster.env().now();
  std::string text = cause.message;
  size_t named = 0;
  const auto name = [&](const Member& member, const char* step) {
    const LinkFault fault = fault_of(cluster, member, now - std::min(kLongQuiet, (now - submitted) / 2));
    if (fault == LinkFault::kNone || ++named > kMostNamed) return;
    text += (named == 1 ? ": " : ", ") + member.address + " (" + describe(fault) + "; " + step + ")";
  };
  for (const Copy& copy : view.copies) {
    if (const Member* member = view.member(copy.member))
      name(*member, &copy == view.copies.data() ? "it has the key's slot" : "it logs and confirms");
  }
  for (const Member& member : view.members) {
    if (member.up && std::ranges::count(view.copies, member.id, &Copy::member) == 0)
      name(member, "it votes, and may have the record");
  }
  if (named > kMostNamed) text += ", and " + std::to_string(named - kMostNamed) + " more";

  Buffer kept(text.size() + 1);
  *append(kept.data(), text) = 0;
  cause.message = kept.data();
  return kept;
}

}  // namespace tessera
