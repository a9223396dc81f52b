#include "admin/servers.h"

#include "admin/portions.h"
#include "admin/room_check.h"
#include "admin/split.h"
#include "base/check.h"
#include "format/directory.h"
#include "format/offspring.h"
#include "format/vote_only.h"
#include "remote/peers.h"

namespace tessera {
namespace {

// How far a command has got with one server. A failed verdict ends the command.
struct Step {
  std::optional<std::string> awaited;
  Verdict verdict;
};
// `server` is null if the cluster does not have it.
using StepOf =
    std::function<Step(const ClusterStatus&, const std::string& address, const ServerStatus* server)>;

Step undone(std::string why) { return {.verdict = {TESSERA_CONFLICT, std::move(why)}}; }

// Stores the edit, and then waits until each server is as it asks. `refine` may make the wait stricter.
Task<Verdict> carry_out(Operator& admin, SpecEdit change, Addresses addresses, StepOf step_of,
                        Patience patience, Pending (*refine)(Pending) = nullptr) {
  Verdict verdict = co_await admin.edit(std::move(change));
  if (verdict.status != TESSERA_OK || !patience.waits) co_return verdict;
  const Pending pending = [&](const ClusterStatus& status) -> std::optional<std::string> {
    std::optional<std::string> awaited;
    for (const std::string& address : addresses) {
      Step step = step_of(status, address, status.find(address));
      if (step.verdict.status != TESSERA_OK) verdict = std::move(step.verdict);
      if (!awaited) awaited = std::move(step.awaited);
    }
    return verdict.status == TESSERA_OK ? awaited : std::nullopt;
  };
  const ClusterStatus last =
      co_await admin.until(refine != nullptr ? refine(pending) : pending, std::move(patience));
  co_return verdict.status != TESSERA_OK ? verdict : last.verdict;
}

// Servers that join a group are never refused, even if its data then survives more than its votes do.
Failure find_loss_of_votes(const Spec& before, const Spec& after) {
  for (const ServerSpec& server : after.servers) {
    const auto stays_in = [&](const Spec& spec) {
      return std::ranges::count_if(spec.servers, [&](const ServerSpec& other) {
        return other.group == server.group && !is_leaving(other);
      });
    };
    const bool is_new = std::ranges::count(before.servers, server.group, &ServerSpec::group) == 0;
    if ((is_new || stays_in(after) < stays_in(before)) &&
        count_lacking_voters(after, server.group) > count_lacking_voters(before, server.group))
      return "after that, " + *find_lack_of_votes(after, server.group) +
             (is_new ? ", in the same command" : " first");
  }
  return std::nullopt;
}

SpecEdit keeping_votes(SpecEdit change) {
  return [change = std::move(change)](Spec& spec) -> Failure {
    const Spec before = spec;
    if (Failure failure = change(spec)) return failure;
    return find_fault(spec) ? std::nullopt : find_loss_of_votes(before, spec);
  };
}

// Refuses an edit in which `check` finds a lack. A fault of the spec itself is left to edit_spec().
using Check = Failure (*)(const ClusterStatus&, Spec);
SpecEdit checked(Check check, ClusterStatus status, SpecEdit change) {
  return
      [check, status = std::move(status), change = keeping_votes(std::move(change))](Spec& spec) -> Failure {
        add_shards(spec, status.spec.shards());  // etcd may have gone back since the status was read.
        end_split_if_done(status, spec);
        if (Failure failure = change(spec)) return failure;
        return find_fault(spec) ? std::nullopt : check(status, spec);
      };
}

// With the shards that a split has yet to make.
Task<ClusterStatus> look_ahead(Operator& admin, const Spec& stored) {
  ClusterStatus status = co_await admin.look();
  if (status.verdict.status == TESSERA_OK) co_await measure_portions(admin, status, stored.splits());
  co_return status;
}

Task<ClusterStatus> look_at_room(Operator& admin) {
  Spec spec;
  ClusterStatus status{.verdict = co_await admin.read(spec)};
  co_return status.verdict.status == TESSERA_OK ? co_await look_ahead(admin, spec) : status;
}

// The cluster forgets a server that has left, so this note tells a repeated removal from a mistyped address.
Task<Verdict> note_removal(Coordinator& etcd, const ClusterStatus& status, const std::string& address) {
  const std::string key = removal_key(status.spec.geometry.cluster_id, address);
  if (status.find(address) != nullptr) {
    if (co_await etcd.transact({.puts = {{key, "asked"}}})) co_return Verdict{};
  } else if (const auto notes = co_await etcd.list(key)) {
    co_return notes->empty() ? Verdict{TESSERA_INVALID, address + " is not in the cluster"} : Verdict{};
  }
  co_return Verdict{TESSERA_UNAVAILABLE, etcd.last_error()};
}

Failure append(const std::vector<ServerSpec>& servers, std::optional<uint32_t> chosen_group, Spec& spec) {
  const uint32_t group = chosen_group.value_or(spec.servers.front().group);
  if (!chosen_group &&
      std::ranges::count(spec.servers, group, &ServerSpec::group) != std::ssize(spec.servers))
    return "the cluster has several groups, so say which with --group";
  const auto has_rack = [](const ServerSpec& server) { return !server.rack.empty(); };
  for (const ServerSpec& server : servers) {
    const ServerSpec* known = spec.find(server.address);
    if (known == nullptr) {
      // It would count as a rack of its own, and share segments with the servers that it stands beside.
      if (server.rack.empty() && std::ranges::any_of(spec.servers, has_rack))
        return "the cluster has racks, so name that of " + server.address + " with --rack";
      spec.servers.push_back({.address = server.address,
                              .rack = server.rack,
                              .group = group,
                              .draining = server.draining,
                              .memory_bytes = server.memory_bytes,
                              .host = server.host});
    } else if ((has_rack(server) && known->rack != server.rack) || known->group != group) {
      return known->address + " is in the cluster already, with another group or rack";
    } else if (only_votes(*known) != only_votes(server)) {
      return known->address + " is in the cluster already, " +
             (only_votes(*known) ? "as a voter" : "and holds data");
    } else if (is_leaving(*known)) {
      return known->address + " is in the cluster, and draining; `tessera drain --undo` takes it back";
    }
  }
  const auto can_hold_data = [&](const ServerSpec& server) {
    return server.group == group && !only_votes(server);
  };
  if (std::ranges::none_of(spec.servers, can_hold_data))
    return "group " + std::to_string(group) + " has no servers for a voter to join";
  return std::nullopt;
}

// Those servers may have been restarted with another size, and one that was replaced may have returned.
void note_memory(const ClusterStatus& status, const Addresses& addresses, Spec& spec) {
  for (ServerSpec& server : spec.servers) {
    const ServerStatus* seen = status.find(server.address);
    const bool is_due = server.memory_bytes == 0 || std::ranges::count(addresses, server.address) != 0;
    if (seen != nullptr && seen->reachable && is_due && !only_votes(server))
      server.memory_bytes = seen->region_bytes;
  }
}

// Servers that join beside dead ones replace them. Counted together, they would draw shards to a weak group.
void discount_the_dead(const ClusterStatus& status, size_t known, Spec& spec) {
  auto joining = std::ranges::count_if(std::span(spec.servers).subspan(known), std::not_fn(only_votes));
  for (ServerSpec& server : std::span(spec.servers).first(known)) {
    const ServerStatus* seen = status.find(server.address);
    if (seen == nullptr || server.group != spec.servers.back().group || server.draining) continue;
    if (seen->reachable || server.memory_bytes == 0 || joining == 0) continue;
    server.memory_bytes = 0;
    --joining;
  }
}

// A server that was removed while it was silent still has the extents that it had then. Only the shards that
// own them can free them, and those look at no server of another group.
Task<Verdict> refuse_leftovers(Operator& admin, const Spec& spec, std::string address, uint32_t group) {
  Peers peers(admin.env(), admin.settings().secret, admin.settings().silence);
  const std::shared_ptr<Link> link = peers.at(address).shared_link();
  std::vector<ExtentEntry> extents;
  Round opening;
  opening.ping(*link);
  if (co_await opening) extents.resize(link->welcome().region_bytes / spec.geometry.extent_bytes);
  Round reading;
  reading.read(*link, Directory(spec.geometry).extent_entry(0), mutable_bytes_in(extents));
  const bool answered = co_await reading;
  co_await sleep_for(admin.env(), 0ns);  // A link must not be destroyed from inside its own event.
  if (!answered) co_return Verdict{TESSERA_UNAVAILABLE, address + ": " + describe(link->fault())};
  for (ShardId shard{}; shard < spec.shards(); ++shard) {
    const auto owns = [shard](const ExtentEntry& extent) { return extent.belongs_to(shard); };
    if (spec.shard_groups[shard] != group && std::ranges::any_of(extents, owns))
      co_return Verdict{TESSERA_INVALID, address + " still holds data of another group; restart it first"};
  }
  co_return Verdict{};
}

Failure set_draining(const Addresses& addresses, bool draining, Spec& spec) {
  for (const std::string& address : addresses) {
    const auto server = std::ranges::find(spec.servers, address, &ServerSpec::address);
    if (server == spec.servers.end()) return address + " is not in the cluster";
    set_leaving(*server, draining);
    server->slow = false;  // So keepers do not undo an operator's drain.
  }
  return std::nullopt;
}

}  // namespace

Task<Verdict> add_servers(Operator& admin, std::vector<ServerSpec> servers, std::optional<uint32_t> group,
                          Patience patience) {
  Addresses addresses;
  for (const ServerSpec& server : servers) addresses.push_back(server.address);
  Spec spec;
  Verdict verdict = co_await admin.read(spec);
  if (verdict.status == TESSERA_OK)
    verdict = co_await vet_newcomers(admin.env(), spec, servers, admin.settings());
  for (const std::string& address : addresses) {
    if (verdict.status == TESSERA_OK && spec.find(address) == nullptr)
      verdict = co_await refuse_leftovers(admin, spec, address, group.value_or(spec.servers.front().group));
  }
  if (verdict.status != TESSERA_OK) co_return verdict;

  const auto step = [](const ClusterStatus& status, const std::string& address, const ServerStatus* server) {
    if (server == nullptr || server->draining) return undone(address + " was drained or removed meanwhile");
    if (!server->joined) return Step{address + " is joining"};
    return status.moving ? Step{"spreading the data"} : Step{};
  };
  SpecEdit change = keeping_votes([&](Spec& edited) { return append(servers, group, edited); });
  // Servers may be added to a cluster that shows nothing, in place of dead ones.
  if (ClusterStatus now = co_await look_ahead(admin, spec); now.verdict.status == TESSERA_OK) {
    // Such a shard takes up no edit until its servers return or are given up, which may need these.
    if (std::ranges::any_of(now.shards, &ShardStatus::lacks_quorum)) patience.waits = false;
    change = checked(find_weakness, now, [&, now](Spec& edited) {
      const size_t known = edited.servers.size();
      note_memory(now, addresses, edited);
      Failure failure = append(servers, group, edited);
      if (edited.servers.size() > known && !TESSERA_MUTANT(dead_draw_shards))
        discount_the_dead(now, known, edited);
      return failure;
    });
  }
  co_return co_await carry_out(admin, std::move(change), addresses, step, std::move(patience), confirmed);
}

Task<Verdict> drain_servers(Operator& admin, Addresses addresses, Patience patience) {
  // A server of the group may die while the drain runs. One that is merely restarting is waited for.
  constexpr Duration kHopeless = 15s;
  Time feasible_at = admin.env().now();
  const auto step = [&](const ClusterStatus& status, const std::string& address, const ServerStatus* server) {
    if (server == nullptr) return Step{};  // Someone has removed it already.
    if (!server->draining) return undone("the drain of " + address + " was undone");
    if (!server->holds_data) return Step{};
    ClusterStatus undrained = status;
    set_draining({address}, false, undrained.spec);
    const Failure lack = find_weakness(undrained, status.spec);
    if (!lack) feasible_at = admin.env().now();
    if (lack && admin.env().now() - feasible_at > kHopeless)
      return undone("the drain of " + address + " cannot finish: " + *lack +
                    "; it goes on once that has changed");
    if (status.total.damaged_segments != 0 && status.total.to_move_bytes != 0)
      return Step{"draining " + address + "; damaged segments leave a group only by `tessera accept-loss`"};
    return Step{"draining " + address + ", which holds " + std::to_string(server->allocated_bytes / kMiB) +
                " MiB"};
  };
  ClusterStatus now = co_await look_at_room(admin);
  if (now.verdict.status != TESSERA_OK) co_return now.verdict;
  const SpecEdit change = [&](Spec& spec) {
    note_memory(now, {}, spec);
    return set_draining(addresses, true, spec);
  };
  co_return co_await carry_out(admin, checked(find_weakness, now, change), addresses, step,
                               std::move(patience));
}

bool can_drain(ClusterStatus status, const std::string& address) {
  set_draining({address}, false, status.spec);
  Spec spec = status.spec;
  const SpecEdit change = [&](Spec& edited) {
    note_memory(status, {}, edited);
    return set_draining({address}, true, edited);
  };
  return !checked(find_weakness, status, change)(spec) && !find_fault(spec);
}

Task<Verdict> undo_drain(Operator& admin, Addresses addresses, Patience patience) {
  const auto step = [](const ClusterStatus&, const std::string& address, const ServerStatus* server) {
    return server == nullptr || server->draining ? undone(address + " was drained again meanwhile") : Step{};
  };
  const ClusterStatus now = co_await look_at_room(admin);
  SpecEdit change = [&](Spec& spec) {
    note_memory(now, addresses, spec);
    return set_draining(addresses, false, spec);
  };
  if (now.verdict.status == TESSERA_OK) change = checked(find_lasting_weakness, now, std::move(change));
  co_return co_await carry_out(admin, std::move(change), addresses, step, std::move(patience));
}

Task<Verdict> remove_servers(Operator& admin, Addresses addresses, Patience patience) {
  Spec spec;
  if (Verdict verdict = co_await admin.read(spec); verdict.status != TESSERA_OK) co_return verdict;
  ClusterStatus status = co_await admin.until([](const ClusterStatus&) { return std::nullopt; }, patience);
  if (status.verdict.status != TESSERA_OK) co_return status.verdict;
  co_await measure_portions(admin, status, spec.splits());
  for (const std::string& address : addresses) {
    if (Verdict verdict = co_await note_removal(admin.coordinator(), status, address);
        verdict.status != TESSERA_OK)
      co_return verdict;
  }

  // This check only spares the operator a surprise. If a server is given data after it, the keepers drain the
  // server before they let go of it, and the wait below covers that.
  const auto change = [&](Spec& edited) -> Failure {
    note_memory(status, {}, edited);
    for (const std::string& address : addresses) {
      const ServerStatus* server = status.find(address);
      const ServerSpec* wanted = edited.find(address);
      if (wanted == nullptr) continue;  // An earlier try has stored its removal.
      if (server == nullptr) return address + " was added again meanwhile";
      if (server->holds_data || (server->reachable && !(server->draining && is_leaving(*wanted))))
        return address + " is still in use; run `tessera drain` on it first";
      std::erase_if(edited.servers, [&](const ServerSpec& other) { return other.address == address; });
    }
    return std::nullopt;
  };
  const auto step = [](const ClusterStatus&, const std::string& address, const ServerStatus* server) {
    if (server == nullptr) return Step{};
    return server->draining ? Step{"the keepers are moving the last data off " + address}
                            : undone(address + " was added again meanwhile");
  };
  co_return co_await carry_out(admin, checked(find_lasting_weakness, status, change), addresses, step,
                               std::move(patience));
}

Task<Verdict> retune(Operator& admin, std::function<void(Tuning&)> change) {
  Spec spec;
  if (Verdict verdict = co_await admin.read(spec); verdict.status != TESSERA_OK) co_return verdict;
  Tuning tuning = spec.tuning;
  change(tuning);
  SpecEdit edit = [&](Spec& edited) {
    const uint64_t keys = edited.tuning.keys;
    change(edited.tuning);
    return edited.tuning.keys > keys ? find_lack_of_room(edited) : Failure();
  };
  if (tuning.homes != spec.tuning.homes) {
    // A cluster that shows nothing may be tuned too.
    if (ClusterStatus now = co_await admin.look(); now.verdict.status == TESSERA_OK)
      edit = checked(find_too_few_homes, std::move(now), std::move(edit));
  }
  co_return co_await admin.edit(std::move(edit));
}

}  // namespace tessera
