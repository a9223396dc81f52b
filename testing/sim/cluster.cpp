#include "sim/cluster.h"

#include "admin/admin.h"
#include "checker/checker.h"
#include "format/archive.h"
#include "format/hash.h"
#include "format/vote_only.h"
#include "sim/audit.h"
#include "sim/shard_image.h"

namespace tessera::sim {
namespace {

Layout with_its_voters(Layout layout) {
  add_lacking_voters(layout.spec);
  return layout;
}

}  // namespace

Cluster::Cluster(uint64_t seed, Layout its_layout, Detail detail)
    : layout(with_its_voters(std::move(its_layout))),
      world(seed, detail),
      network(world, layout.weather),
      operator_thread(network.add_machine("operator").new_thread()),
      etcd(network),
      coordinator(etcd.connect(operator_thread)),
      ledger(network) {
  etcd.on_commit = [this](const std::string& key, const std::string& value) { note_commit(key, value); };
}

Cluster::~Cluster() { network.on_send = nullptr; }

void Cluster::note_commit(const std::string& key, const std::string& value) {
  audit_permit(*this, key);
  std::optional<View> view = key.starts_with(kViewPrefix) ? archive::decode<View>(value) : std::nullopt;
  if (!view) return;
  if (world.shows(Detail::kEvents)) world.trace(Detail::kEvents, "etcd: {}", describe(*view));
  const View& in_force = views_in_force_[view->shard];
  if (in_force.drafts == 0 || view->origin >= in_force.origin) put_in_force(*view);
  const View& last = views_[view->shard] = *view;
  if (on_view) on_view(last);
}

void Cluster::note_drafts() {
  for (const auto& [shard, last] : views_in_force_) {
    const Directory directory(last.geometry());
    const auto origin_on = [&](ServerProcess& server) {
      return server.running() ? origin_in(load<DraftWord>(&server.region()[directory.draft(last.shard)]))
                              : Origin{};
    };
    for (ServerProcess& server : servers) {
      for (uint16_t side = 0; side < 2 && origin_on(server) > last.origin; ++side) {
        const auto draft = parse_published(bytes_in(server.region()).substr(directory.view(shard, side)));
        const auto has_it = [&](uint32_t member) {
          ServerProcess* voter = ShardImage(*this, *draft).server(member);
          return voter == nullptr || origin_on(*voter) == draft->origin;
        };
        if (!draft || draft->origin != origin_on(server) || !Tally(draft->voters, has_it).is_quorum())
          continue;
        if (world.shows(Detail::kEvents)) world.trace(Detail::kEvents, "draft: {}", describe(*draft));
        put_in_force(*draft);
        if (on_draft) on_draft(*draft);
      }
    }
  }
}

void Cluster::put_in_force(const View& view) {
  View& last = views_in_force_[view.shard];
  if (!last.copies.empty() && !view.copies.empty() &&
      last.copies.front().member != view.copies.front().member)
    ++failovers_;
  if (last.must_replay || view.must_replay) last_replays_[view.slice().root()] = world.now();
  was_crippled_ = was_crippled_ || std::ranges::count(view.members, false, &Member::up) > view.geometry().m;
  last = view;
}

Duration Cluster::last_replay(const std::string& key) const {
  const Geometry& geometry = views_.at(ShardId{0}).geometry();
  return last_replays_[KeyHash(key, geometry.hash_seed).shard(geometry.shards)];
}

std::vector<std::string> Cluster::copy_servers(ShardId shard) const {
  const View& view = views_.at(shard);
  std::vector<std::string> addresses;
  for (const Copy& copy : view.copies) {
    if (const Member* member = view.member(copy.member)) addresses.push_back(member->address);
  }
  return addresses;
}

void Cluster::create() {
  Spec spec = layout.spec;
  for (ServerSpec& member : spec.servers) member = add_server(member).role;
  if (const Failure failure = run(create_cluster(operator_thread, *coordinator, spec, kSecret))) {
    throw Violation("cannot create the cluster: " + *failure);
  }
  if (layout.created_at_format_3) {
    run(edit_spec(operator_thread, *coordinator, [](Spec& created) {
      created.geometry.hash_seed.places = 0;
      return Failure();
    }));
  }
  while (keepers.size() < layout.keepers) add_keeper();
  await_whole();
}

ServerProcess& Cluster::add_server(ServerSpec role) {
  Machine& machine = network.add_machine(fmt::format("s{}:1", servers.size()));
  servers.emplace_back(machine, layout.region_bytes, layout.turn_bytes, layout.interleave_odds).start();
  role.address = machine.name;
  if (!only_votes(role)) role.memory_bytes = layout.region_bytes;
  role.host = servers.back().host();
  servers.back().role = std::move(role);
  return servers.back();
}

ServerProcess& Cluster::server(const std::string& address) {
  return *std::ranges::find(servers, address, [](const ServerProcess& each) { return each.machine.name; });
}

KeeperProcess& Cluster::add_keeper() {
  keepers.emplace_back(network.add_machine(fmt::format("k{}", keepers.size())), etcd).start();
  keepers.back().is_busy = layout.busy_keepers;
  return keepers.back();
}

ClientProcess& Cluster::add_client(ClientSettings settings) {
  Machine& machine = network.add_machine(fmt::format("c{}", clients.size()));
  return clients.emplace_back(machine, ledger, with_addresses(std::move(settings)));
}

ClientSettings Cluster::with_addresses(ClientSettings settings) const {
  settings.secret = kSecret;
  for (const ServerProcess& each : servers) settings.servers.push_back(each.machine.name);
  return settings;
}

void Cluster::spawn(Task<> task) {
  scope_.spawn(std::move(task));
  operator_thread.wake();
}

void Cluster::await(std::string_view what, const std::function<bool()>& done, Duration limit) {
  if (!world.run_until(done, limit))
    throw Violation(fmt::format("no progress: waited in vain until {}", what));
}

ClusterStatus Cluster::await_status(std::string_view what,
                                    const std::function<bool(const ClusterStatus&)>& done, Duration limit) {
  const Duration end = world.now() + limit;
  for (Duration gap = 100ms;; gap += 100ms) {
    ClusterStatus status = run(inspect());
    if (status.verdict.status == TESSERA_OK && done(status)) return status;
    if (world.now() > end) {
      throw Violation(fmt::format("no progress: waited in vain until {}\n{}", what, describe(status)));
    }
    world.run_for(gap);
  }
}

ClusterStatus Cluster::await_whole() {
  return await_status("the cluster is whole", [](const ClusterStatus& status) {
    return status.serving && status.whole && !status.moving;
  });
}

void Cluster::check_history() {
  for (const std::string& key : ledger.traded_keys) ledger.history.erase(key);
  const std::vector<checker::Violation> violations =
      checker::check(ledger.history, {.steps = 20'000'000, .violations = 1});
  if (!violations.empty())
    throw Violation("not linearizable: " + describe(violations),
                    violations.front().undecided ? Harm::kUnproven : Harm::kWrongAnswer);
}

std::string describe(const View& view) {
  const auto list = [&](const std::vector<Copy>& copies) {
    std::string text;
    for (const Copy& copy : copies) {
      const Member* member = view.member(copy.member);
      text += fmt::format(" {}{}", member != nullptr ? member->address : "gone",
                          copy.complete ? "" : "(incomplete)");
    }
    return text;
  };
  std::string members;
  for (const Member& member : view.members) {
    members += fmt::format(" {}={}{}", member.id, member.address, member.up ? "" : "(down)");
  }
  return fmt::format(
      "shard {} revision {} term {} {} epoch {}{}{}{} slots {}; copies{}; retired{}; members{}", view.shard,
      view.revision, view.term, view.keeper, view.epoch, view.active ? " active" : "",
      view.must_replay ? " must replay" : "", view.stranded ? " stranded" : "", view.slots(),
      list(view.copies), list(view.retired), members);
}

std::string describe(const ClusterStatus& status) {
  std::string text = status.verdict.message;
  for (const ServerStatus& server : status.servers) {
    text += fmt::format("  {} group {} rack '{}'{}{}{}{} allocated {}\n", server.address, server.group,
                        server.rack, server.reachable ? "" : " unreachable", server.joined ? "" : " unjoined",
                        server.draining ? " draining"
                        : server.voter  ? " voter"
                                        : "",
                        server.holds_data ? "" : " empty", server.allocated_bytes);
  }
  for (const ShardStatus& shard : status.shards) {
    const Report& report = shard.report;
    text += fmt::format(
        "  shard {} epoch {} keeper {} home {} standbys {}{}{}{}{} can lose {}: keys {} live {} garbage {} "
        "log {} "
        "to move {} allocated {} slots {}{}\n",
        shard.shard, shard.epoch, shard.keeper, shard.home, fmt::join(shard.standbys, ","),
        shard.serving ? "" : " not serving", shard.whole ? "" : " not whole", shard.moving ? " moving" : "",
        shard.index_lost ? " index lost" : "", shard.can_lose, report.keys, report.live_bytes,
        report.garbage_bytes, report.log_bytes, report.to_move_bytes, report.allocated_bytes,
        report.index_slots, report.full != 0 ? " full" : "");
  }
  return text;
}

}  // namespace tessera::sim
