// Commands on a cluster as a whole.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/accept_loss.h"
#include "admin/cold_start.h"
#include "admin/servers.h"
#include "cli/archive_notes.h"
#include "cli/commands.h"
#include "cli/open_loss.h"
#include "cli/progress.h"
#include "cli/spec_options.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "format/vote_only.h"
#include "keeperd/commands.h"

namespace tessera::cli {
namespace {

struct Options {
  SpecOptions shape;
  uint32_t groups = 0;
  TuningOptions tuning;
  bool json = false;
  bool yes = false;
  bool for_restore = false;
  bool no_backup = false;
  bool without_archive = false;
  Assurances assurances;
  bool switched_off = false;
  Waiting waiting;
};

void create(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  if (admin.config().client.cluster_id != 0)
    fail(kBadInput,
         "a new cluster gets a new id, so take `cluster_id` out of every configuration file first");
  std::vector<std::string> with_data;
  for (const ServerSpec& server : admin.config().servers) {
    if (!only_votes(server)) with_data.push_back(server.address);
  }
  std::vector<ServerSpec> servers = admin.config().servers;
  options.shape.group(servers, options.groups);
  Spec spec = options.shape.plan(std::move(servers), admin.measure(with_data));
  if (options.for_restore) spec.start_lost();
  admin.create(spec);
  const size_t groups = groups_in(spec).size();
  std::cout << fmt::format("Created a cluster of {} at {}+{}, with {}{}.\n",
                           count_text(with_data.size(), "server"), spec.geometry.k, spec.geometry.m,
                           count_text(spec.geometry.shards, "shard"),
                           groups > 1 ? fmt::format(" in {} groups", groups) : "")
            << std::flush;
  if (const auto keepers = admin.live_keepers(); keepers && keepers->empty()) {
    std::cout << "It will serve once a `tessera keeper` runs.\n";
    return;
  }
  const auto laid_out = options.waiting.until(admin, [](const ClusterStatus& status) {
    return is_laid_out(status) ? std::nullopt : std::optional<std::string>("the keepers are laying it out");
  });
  if (laid_out)
    std::cout << (options.for_restore ? "Its keys answer \"lost\" until a restore has finished.\n"
                                      : "It is serving.\n");
}

void tune(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  if (!options.tuning.empty()) {
    admin.run(
        [&](Operator& each) { return retune(each, [&](Tuning& tuning) { options.tuning.apply(tuning); }); });
    if (const auto keepers = admin.live_keepers(); keepers && keepers->empty()) {
      std::cerr << "The change is stored. It takes effect once a `tessera keeper` runs.\n";
    } else {
      options.waiting.until(admin, [](const ClusterStatus&) { return std::nullopt; }, kBriefWait);
    }
  }
  const Tuning tuning = admin.spec().tuning;
  std::cout << (options.json ? tuning_json(tuning).dump(2) + "\n" : tuning_text(tuning));
}

void scrub(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  const ClusterStatus before = admin.status();
  uint64_t number = 0;
  admin.edit([&](Spec& spec) {
    number = ++spec.scrubs_requested;
    return Failure();
  });
  const auto after =
      options.waiting.until(admin, [&](const ClusterStatus& status) -> std::optional<std::string> {
        if (status.total.scrubs_done >= number) return std::nullopt;
        uint64_t percent = 0;
        for (const ShardStatus& shard : status.shards) {
          percent += shard.report.scrubs_done >= number ? 100 : shard.report.scrub_percent;
        }
        return fmt::format("scrubbing: {}%", percent / status.shards.size());
      });
  if (!after) {
    std::cout << "The scrub has been requested.\n";
    return;
  }
  uint64_t repairs = 0;
  for (size_t i = 0; i < after->shards.size(); ++i) {
    // A shard's total starts again when another keeper takes it.
    const bool same_keeper = i < before.shards.size() && after->shards[i].keeper == before.shards[i].keeper;
    const uint64_t total = after->shards[i].report.repairs;
    repairs += total - (same_keeper ? std::min(total, before.shards[i].report.repairs) : 0);
  }
  std::cout << "Scrubbed, with " << count_text(repairs, "repair") << ".\n";
  for (const ServerStatus& server : after->servers) {
    if (!server.reachable && server.holds_data)
      std::cout << "Not read: the blocks on " + server.address + ", which does not answer.\n";
  }
  if (const std::string losses = losses_text(*after); !losses.empty()) {
    std::cout << "Beyond repair:\n" << losses;
    throw CLI::RuntimeError(kNotApplied);
  }
}

// The address of a voter that may still be serving clients, in a shard that has too few of the others.
std::optional<std::string> awaited_voter(const ClusterStatus& status) {
  for (const View& view : status.views) {
    const ShardStatus& shard = status.shards[view.shard];
    const auto is_present = [&](uint32_t member) {
      return member != kRetiredVoter && !shard.unreadable.lists_member(member);
    };
    if (Tally(view.voters, is_present).is_quorum()) continue;
    for (const Voter& voter : view.voters) {
      const Member* member = view.member(voter.member);
      const ServerStatus* server = member != nullptr ? status.find(member->address) : nullptr;
      if (server != nullptr && !server->reachable) return server->address;
    }
  }
  return std::nullopt;
}

// Waits for the listed shards alone, because another may be out of its keeper's reach.
void await_loss(const Options& options, const Config& config, const ClusterStatus& listed, uint64_t number,
                const Acceptance& acceptance) {
  Admin watcher(config);
  // The keys of a shard that has been born since were listed under its ancestor.
  const auto as_listed = [&](const ShardStatus& shard) -> const ShardStatus& {
    const uint32_t roots = listed.geometry.shards;
    uint32_t number = shard.shard;
    while (number >= listed.shards.size()) number -= roots * std::bit_floor(number / roots);
    return listed.shards[number];
  };
  const auto all_listed = [&](const ClusterStatus& status, const auto& holds) {
    return std::ranges::all_of(status.shards, [&](const ShardStatus& shard) {
      return !as_listed(shard).has_losses() || holds(shard);
    });
  };
  // A keeper can find that out only once the servers that it waited for have been given up.
  const auto is_held_back = [&](const ShardStatus& shard) {
    return shard.unproven && shard.index_lost && !as_listed(shard).unreadable.index;
  };
  const auto taken_up = [&](const ShardStatus& shard) {
    return std::max(shard.loss_under_way, shard.losses_accepted) >= number;
  };
  const auto done = [&](const ShardStatus& shard) {
    return is_held_back(shard) || (shard.serving && shard.losses_accepted >= number &&
                                   (!options.no_backup || shard.losses_settled >= number));
  };
  watcher.until(
      [&](const ClusterStatus& status) -> std::optional<std::string> {
        if (all_listed(status, taken_up)) return std::nullopt;
        return "a keeper has yet to take the loss up. If none does in time, it lapses, and this must be run "
               "again";
      },
      Patience{.limit = acceptance.lasts, .progress = options.waiting.patience().progress});
  const ClusterStatus after = watcher.until(
      [&](const ClusterStatus& status) -> std::optional<std::string> {
        if (all_listed(status, done)) return std::nullopt;
        for (const ServerStatus& server : status.servers) {
          const ServerStatus* before = listed.find(server.address);
          if (!server.reachable && before != nullptr && before->reachable)
            return "giving up what is lost. " + server.address +
                   " was not listed, and may have to return first";
        }
        return "giving up what is lost";
      },
      options.waiting.patience());
  if (std::ranges::any_of(after.shards, is_held_back)) {
    std::cout << "Still unreadable:\n" << losses_text(after) << std::flush;
    fail(kNotApplied, "the servers are given up, but those keys were not on the list, and have been kept");
  }
  if (std::ranges::any_of(after.shards, &ShardStatus::has_new_losses))
    std::cerr << "More has become unreadable since the list was made, and has not been given up.\n";
}

// The servers then answer, and hold no cluster until the keepers have found them again. If none answers, it
// may be this machine that is cut off.
void vouch_after_a_power_cut(Admin& admin, const Acceptance& acceptance) {
  if (admin.look().verdict.status != TESSERA_UNAVAILABLE) return;
  const std::optional<int64_t> now_ms = admin.cluster_ms();
  if (!now_ms) return;
  admin.edit([&](Spec& spec) {
    vouch_for_silent_servers(acceptance, *now_ms, spec);
    return Failure();
  });
}

std::optional<std::string> awaited_copy(const ClusterStatus& status) {
  for (const ShardStatus& shard : status.shards) {
    if (!shard.awaited_copy.empty()) return "the keepers wait for the log on " + shard.awaited_copy;
  }
  return std::nullopt;
}

void do_without_copies(const Options& options, Admin& admin, const ClusterStatus& found,
                       const Acceptance& acceptance) {
  if (!options.yes || !options.switched_off) {
    fail(kNotApplied, "nothing was changed. No key is unreadable, but " + awaited_copy(found).value_or("") +
                          ". If the missing servers have ended, and no other has been restored from a "
                          "snapshot, run this again with --yes --switched-off");
  }
  admin.edit([&](Spec& spec) {
    vouch_for_awaited_copies(found, acceptance, spec);
    return Failure();
  });
  if (options.waiting.waits()) admin.until(awaited_copy, options.waiting.patience());
  std::cout << "The shards go on without the missing servers. No key was given up.\n";
}

bool would_give_up_an_archive(Admin& admin, const ClusterStatus& status) {
  const Spec spec = admin.spec();
  const bool is_new =
      spec.starts_lost != 0 && std::ranges::none_of(status.shards, &ShardStatus::losses_settled);
  // The count of lost keys includes those that have been given up.
  const auto has_more = [](const ShardStatus& shard) {
    return shard.has_new_losses() ||
           (shard.report.lost_keys != 0 && shard.losses_settled == shard.losses_accepted);
  };
  // After a loss of everything, etcd may be older than the archive.
  return (is_new || has_lost_everything(status) || !spec.archiving.archivers.empty()) &&
         (awaits_archive(status, spec) || std::ranges::any_of(status.shards, has_more));
}

void accept_loss(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  Acceptance acceptance{.no_backup = options.no_backup, .switched_off = options.switched_off};
  // A command that has given up waiting must leave nothing behind that a later outage could set off.
  if (const Duration limit = options.waiting.patience().limit; limit != 0s)
    acceptance.lasts = std::min(acceptance.lasts, limit);
  if (options.yes && options.switched_off) vouch_after_a_power_cut(admin, acceptance);
  const Pending nothing = [](const ClusterStatus&) { return std::nullopt; };
  admin.until(nothing, options.waiting.patience(kBriefWait));
  // A server that the keepers have as down must not be given up for a lost packet or two. Only the list waits
  // so long, because the time until the loss lapses runs from then on.
  Config patient = admin.config();
  patient.client.silence = std::max<Duration>(patient.client.silence, 4s);
  const ClusterStatus found = Admin(std::move(patient)).until(nothing, options.waiting.patience(kBriefWait));
  admin.spec();  // Refuses a file whose servers and etcd belong to different clusters.
  const std::string losses = losses_text(found);
  std::cerr << unheard_text(found);
  if (losses.empty() && awaited_copy(found)) return do_without_copies(options, admin, found, acceptance);
  if (losses.empty()) fail(kNotApplied, "nothing is lost");
  std::cout << "Unreadable:\n" << losses << std::flush;
  if (!options.yes) {
    fail(kNotApplied,
         "nothing was changed. These keys return if their servers are only paused or cut off. To give them "
         "up for ever, run this again with --yes");
  }
  if (const auto voter = awaited_voter(found); voter && !options.switched_off) {
    fail(kNotApplied, "nothing was changed. Most of a group is out, and " + *voter +
                          " may only be cut off, and still be serving clients. Start those servers again, or "
                          "make sure that they have ended, and add --switched-off");
  }
  if (options.no_backup && !options.without_archive && would_give_up_an_archive(admin, found)) {
    fail(kNotApplied,
         "nothing was changed. An archive may have those keys, so run this without --no-backup, and then "
         "restore the archive. If there is none, or to give its keys up too, add --without-archive");
  }
  // A new loss would also take any archived key that has been damaged since the refill.
  if (const uint64_t refilled = admin.spec().refill.loss;
      refilled != 0 && options.no_backup && !options.without_archive) {
    settle_loss(admin, refilled, options.waiting.waits());
    std::cout << "The keys that awaited a backup become absent.\n";
    return;
  }
  admin.run([&](Operator& each) {
    return end_open_transactions(
        each, found, {.limit = acceptance.lasts, .progress = options.waiting.patience().progress});
  });
  uint64_t number = 0;
  admin.edit([&](Spec& spec) {
    number = accept_listed_loss(found, acceptance, spec);
    return Failure();
  });
  if (options.waiting.waits()) await_loss(options, admin.config(), found, number, acceptance);
  std::cout << (options.no_backup
                    ? "The loss is accepted, and those keys become absent.\n"
                    : "The loss is accepted. Those keys answer \"lost\", and take no writes, until "
                      "`tessera restore` has finished.\n");
}

void recover_etcd(const Options& options) {
  Admin admin(keeper::require_config_with_etcd());
  admin.recover_etcd(options.assurances);
  // The servers do not hold the choice.
  let_undeclared_keys_await_backup(admin);
  std::cout << "etcd agrees with the memory servers again. Keepers resume by themselves.\n";
  if (const size_t waiting = admin.count_unproven_shards(); waiting != 0) {
    std::cerr
        << "But " << count_text(waiting, "shard")
        << " will not serve, because servers that are gone may have gone on without the copies that are "
           "left. Run this again with --keep-survivors to use those copies all the same, or give them up "
           "with `tessera accept-loss`.\n";
  }
}

}  // namespace

void add_admin_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, void (*run)(const Options&)) -> CLI::App& {
    return *add_cluster_command(app, "Administration", name, help).callback([options, run] {
      run(*options);
    });
  };

  CLI::App& found = add("create", "Make a cluster of the running servers in the configuration file", create);
  options->shape.add_to(found);
  found
      .add_option("--groups", options->groups,
                  "Groups to deal the servers into, if the file numbers none (default: one, but one for each "
                  "ten servers if M is 1)")
      ->check(CLI::Range(1U, kMaxShards).description(""));
  found.add_flag("--for-restore", options->for_restore, "Let no key be absent until a restore has finished");
  options->waiting.add_options(found);

  CLI::App& change = add("tune", "Show the settings that can change while it runs, or change them", tune);
  change.add_flag("--json", options->json, "Print one object");
  options->tuning.add_to(change);
  options->waiting.add_options(change);

  options->waiting.add_options(
      add("scrub", "Check parity, checksums and checkpoints, and repair them", scrub));

  CLI::App& accept = add("accept-loss", "Give up the keys that are unreadable, and go on", accept_loss);
  accept.add_flag("--yes", options->yes, "Do it. Without this, it only lists what would go");
  accept.add_flag("--switched-off", options->switched_off,
                  "Vouch that the missing servers have ended. Needed when they are most of a group");
  accept.add_flag("--no-backup", options->no_backup,
                  "No restore will follow, so make those keys absent at once");
  accept.add_flag("--without-archive", options->without_archive, "Give up the archived ones too")
      ->needs("--no-backup");
  options->waiting.add_options(accept);

  CLI::App& recover = add("recover-etcd", "Refill an empty or outdated etcd from the servers", recover_etcd);
  recover.add_flag("--force", options->assurances.silent_are_dead,
                   "Go on without servers that do not answer, because they are dead for good");
  recover.add_flag(
      "--keep-survivors", options->assurances.survivors_are_current,
      "Use copies that nothing shows to be current. If a shard went on without them, its keys go "
      "back to old values");
}

}  // namespace tessera::cli
