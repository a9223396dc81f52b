#include "cli/status_text.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "admin/cold_start.h"
#include "admin/rack_goal.h"
#include "admin/room_check.h"
#include "admin/split.h"
#include "format/open_load.h"
#include "format/vote_only.h"

namespace tessera::cli {
namespace {

double ratio(uint64_t part, uint64_t all) {
  return all == 0 ? 0 : static_cast<double>(part) / static_cast<double>(all);
}

std::string or_dash(const std::string& text) { return text.empty() ? "-" : text; }

std::string reason_for_waiting(const ClusterStatus& status) {
  for (const ShardStatus& shard : status.shards) {
    if (!shard.awaited_copy.empty())
      return ": the keepers were away, and need the log on " + shard.awaited_copy +
             "; if that server is dead, see `tessera accept-loss`";
  }
  return std::ranges::any_of(status.shards, &ShardStatus::unvouched)
             ? ": requests wait until a keeper has ruled out that the servers went back to a snapshot"
             : "";
}

std::string health_text(const ClusterStatus& status) {
  const size_t silent = std::ranges::count(status.servers, true, &ServerStatus::silent);
  const size_t unheard = std::ranges::count(status.servers, true, &ServerStatus::unheard);
  if (std::ranges::any_of(status.shards,
                          [](const auto& shard) { return shard.unproven && shard.index_lost; }))
    return "DATA UNREADABLE: most of a group has restarted or died; `tessera accept-loss` lists the choices";
  if (status.can_lose < 0 && unheard > 0 && std::ranges::none_of(status.shards, &ShardStatus::has_new_losses))
    return "DATA OUT OF REACH: the keepers do not hear " + count_text(unheard, "server") +
           " that this machine does";
  if (status.can_lose < 0 && silent > 0)
    return "DATA OUT OF REACH: no answer from " + count_text(silent, "server") +
           ", which may only be cut off";
  if (status.can_lose < 0) return "DATA UNREADABLE: more servers are out than the code covers";
  if (std::ranges::any_of(status.shards, &ShardStatus::awaits_restore))
    return "NOT SERVING: a loss was accepted, and shards await a restore";
  std::string text = status.whole ? "serving, whole" : "serving, DEGRADED";
  if (!status.serving) {
    text = fmt::format("NOT SERVING on {} of {}{}",
                       std::ranges::count(status.shards, false, &ShardStatus::serving),
                       count_text(status.shards.size(), "shard"), reason_for_waiting(status));
  }
  if (status.spec.refill.loss != 0)
    text += ", KEYS LOST: those that are not archived await a backup's restore";
  if (open_load_of(status.spec) != 0)
    text +=
        ", RESTORING: deleted keys keep their slots until the restore has ended, or `tessera restore "
        "--finish --without-backup` gives it up";
  if (status.total.full != 0) text += ", FULL: puts are refused";
  if (status.total.damaged_segments != 0) {
    text += ", DAMAGE in " + count_text(status.total.damaged_segments, "segment");
  }
  if (status.total.lost_keys != 0) text += ", DAMAGE to " + count_text(status.total.lost_keys, "key");
  return text;
}

std::string protection_text(const ClusterStatus& status) {
  const bool racks =
      std::ranges::any_of(status.servers, [](const auto& server) { return !server.rack.empty(); });
  std::set<uint32_t> groups;
  for (const ServerStatus& server : status.servers) groups.insert(server.group);
  const std::string servers = status.can_lose_servers > std::max(status.can_lose, 0)
                                  ? ", or " + count_text(status.can_lose_servers, "more server")
                                  : "";
  return fmt::format("{}{} ({}+{} code; {} of {} up, in {})",
                     count_text(std::max(status.can_lose, 0), racks ? "more rack" : "more server"), servers,
                     status.geometry.k, status.geometry.m,
                     std::ranges::count(status.servers, true, &ServerStatus::reachable),
                     count_text(status.servers.size(), "server"), count_text(groups.size(), "group"));
}

std::string data_text(const Report& total) {
  return fmt::format("{}, {} of {} usable ({:.0f}%){}", count_text(total.keys, "key"),
                     size_text(total.live_bytes), size_text(total.usable_bytes),
                     100 * ratio(total.live_bytes, total.usable_bytes),
                     total.counted == 0 ? ", still counting" : "");
}

std::string memory_text(const ClusterStatus& status) {
  uint64_t region_bytes = 0;
  for (const ServerStatus& server : status.servers) region_bytes += server.voter ? 0 : server.region_bytes;
  const Report& total = status.total;
  std::string text = fmt::format("{} used of {}, {} of it garbage", size_text(total.used_bytes),
                                 size_text(region_bytes), size_text(total.garbage_bytes));
  // Next to little data, the empty indexes are all that the ratio would show.
  if (total.live_bytes >= 16 * kMiB) {
    text += fmt::format("; {:.2f} times the data", ratio(total.used_bytes, total.live_bytes));
  }
  return text;
}

std::string log_text(const ClusterStatus& status) {
  double fullest = 0;
  for (const ShardStatus& shard : status.shards)
    fullest = std::max(fullest, ratio(shard.report.log_bytes, shard.log_capacity_bytes));
  return fmt::format("{} to fold; the fullest log is at {:.0f}%{}", size_text(status.total.log_bytes),
                     100 * fullest, status.tuning.fold_paused != 0 ? "; FOLDING IS PAUSED" : "");
}

std::string keepers_text(const ClusterStatus& status, const StatusExtras& extras) {
  const size_t unattended = status.unattended_shards();
  std::string reports = unattended == 0 ? "every shard has a recent report"
                                        : "NO RECENT REPORT for " + count_text(unattended, "shard");
  if (!extras.control) return reports;
  const ControlStatus& control = *extras.control;
  if (control.etcd_error) return "A FAILOVER MAY WAIT (" + *control.etcd_error + "); " + reports;
  if (control.doubted)
    return "A FAILOVER MAY WAIT (etcd has lost data; run `tessera recover-etcd`); " + reports;
  if (control.keepers.empty()) return "NONE IS RUNNING; " + reports;
  if (const auto obstacle = control.obstacle()) return "A FAILOVER MAY WAIT (" + *obstacle + "); " + reports;
  std::set<std::string> releases;
  for (const KeeperStatus& keeper : control.keepers) releases.insert(keeper.heartbeat.release);
  return fmt::format("{} running, of release {}; {}", control.keepers.size(), fmt::join(releases, " and "),
                     reports);
}

// Names each machine whose clock is off.
std::string clocks_text(const ClusterStatus& status, const StatusExtras& extras) {
  std::vector<std::string> notes;
  const auto check = [&](const std::string& machine, Duration error) {
    if (std::chrono::abs(error) <= kClockTolerance) return;
    notes.push_back(fmt::format("{} IS {} {}", machine,
                                time_text(static_cast<double>(std::chrono::abs(error) / 1s)),
                                error > 0s ? "AHEAD" : "BEHIND"));
  };
  for (const ServerStatus& server : status.servers) check(server.address, server.clock_error);
  for (const KeeperStatus& keeper : extras.control.value_or(ControlStatus{}).keepers)
    check("keeper " + keeper.name, keeper.heartbeat.clock_error_s * 1s);
  check("this machine", status.own_clock_error);
  return fmt::format("{}", fmt::join(notes, "; "));
}

// Names the virtual machines whose hypervisor would not tell the server of a restore.
std::string snapshots_text(const ClusterStatus& status) {
  std::vector<std::string> addresses;
  for (const ServerStatus& server : status.servers) {
    if (server.load.restores == wire::Restores::kUnreported) addresses.push_back(server.address);
  }
  if (addresses.empty()) return "";
  return "never restore these virtual machines from one, since no /dev/vmclock0 would report it: " +
         (addresses.size() == status.servers.size() ? "all servers"
                                                    : fmt::format("{}", fmt::join(addresses, ", ")));
}

std::string etcd_text(const StatusExtras& extras) {
  const auto usage = extras.control ? extras.control->etcd_usage : std::nullopt;
  if (!usage || !usage->is_filling()) return "";
  return fmt::format("FILLING: {} of {}; set ETCD_AUTO_COMPACTION_RETENTION on its members",
                     size_text(usage->used_bytes), size_text(usage->quota_bytes));
}

std::string state_text(const ServerStatus& server) {
  if (!server.reachable)
    return server.draining && !server.holds_data ? "drained, down" : server.silent ? "SILENT" : "DOWN";
  if (server.unheard) return "UNHEARD";
  if (server.slow)
    return !server.draining ? "SLOW LINK" : server.holds_data ? "SLOW LINK, draining" : "SLOW LINK, drained";
  if (server.draining) return server.holds_data ? "draining" : "drained";
  if (!server.joined) return "joining";
  return server.voter ? "up, voter" : "up";
}

std::string state_text(const ShardStatus& shard) {
  if (shard.can_lose < 0) return "UNREADABLE";
  if (!shard.serving) return "NOT SERVING";
  if (!shard.whole) return "DEGRADED";
  return shard.moving ? "moving" : "whole";
}

std::string remedy_text(const ClusterStatus& status) {
  const auto is_given_up = [](const ShardStatus& shard) {
    return !shard.has_new_losses() && (!shard.has_losses() || shard.losses_settled < shard.losses_accepted);
  };
  const bool is_accepted = std::ranges::all_of(status.shards, is_given_up);
  const bool is_refilled = is_accepted && status.spec.refill.loss >= status.spec.losses_accepted;
  std::string text = is_accepted ? "That loss is accepted. `tessera restore` ends it.\n"
                                 : "If the servers are only paused or cut off, it all returns with them. If "
                                   "not, see `tessera accept-loss` and `tessera restore`.\n";
  // Only an archiver knows whether it has begun to, so this cannot say.
  if (has_lost_everything(status) && !status.spec.archiving.archivers.empty() && !is_refilled)
    text +=
        "But after a power cut, just wait for an archiver to load the cluster, unless their logs say that "
        "they cannot.\n";
  return text;
}

}  // namespace

std::string table(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    text += row.back() + "\n";
  }
  return text;
}

std::string escape(std::string_view bytes) {
  std::string text;
  for (const unsigned char byte : bytes) {
    if (byte >= ' ' && byte <= '~' && byte != '\\') {
      text += static_cast<char>(byte);
    } else {
      text += fmt::format("\\x{:02x}", byte);
    }
  }
  return text;
}

std::string size_text(uint64_t bytes) {
  if (bytes < kKiB) return fmt::format("{} B", bytes);
  const int power = (static_cast<int>(std::bit_width(bytes)) - 1) / 10;
  return fmt::format("{:.1f} {}iB", ratio(bytes, uint64_t{1} << (10 * power)), " KMGTPE"[power]);
}

std::string time_text(double seconds) {
  if (seconds < 120) return fmt::format("{:.0f} s", std::ceil(seconds));
  if (seconds < 7200) return fmt::format("{:.0f} min", seconds / 60);
  return fmt::format("{:.1f} h", seconds / 3600);
}

std::string count_text(uint64_t count, const std::string& noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string losses_text(const ClusterStatus& status) {
  std::string text;
  for (const ShardStatus& shard : status.shards) {
    const uint64_t segments = shard.lost_segments + shard.unreadable.damaged_segments.size();
    if (shard.index_lost && shard.unproven) {
      text += fmt::format(
          "shard {}: all its keys, because most of its servers are gone, and nothing shows what they "
          "last did. {}\n",
          shard.shard,
          shard.has_a_copy
              ? "A copy is left, which `tessera recover-etcd --keep-survivors` keeps. It is out of date if "
                "they "
                "went on without it"
              : "If etcd is an old copy, the keys may be on servers that were added since. List those in the "
                "configuration file, and run `tessera recover-etcd`");
    } else if (shard.index_lost) {
      text += fmt::format("shard {}: all its keys, because no copy of its index answers\n", shard.shard);
    } else if (shard.log_lost) {
      text += fmt::format(
          "shard {}: all its keys, because its log is damaged, and nothing says whose writes were there\n",
          shard.shard);
    } else if (shard.awaits_restore) {
      text += fmt::format("shard {}: all its keys, until a restore has finished\n", shard.shard);
    } else if (shard.doubts_absence && segments == 0) {
      text += fmt::format("shard {}: every {}key that it lacks, until a restore has finished\n", shard.shard,
                          shard.losses_accepted <= status.spec.refill.loss ? "unarchived " : "");
    } else if (segments != 0) {
      text += fmt::format("shard {}: keys in {}, at most {}\n", shard.shard, count_text(segments, "segment"),
                          size_text(segments * status.geometry.segment_bytes()));
    } else if (shard.lacks_quorum) {
      text += fmt::format(
          "shard {}: it waits for most of its group. Giving those servers up loses none of its keys, but if "
          "one has a copy, the rest serve only after `tessera recover-etcd --keep-survivors`\n",
          shard.shard);
    }
    if (shard.report.lost_keys != 0) {
      text += fmt::format("shard {}: {}, whose records are gone\n", shard.shard,
                          count_text(shard.report.lost_keys, "key"));
    }
  }
  return text;
}

std::string unheard_text(const ClusterStatus& status) {
  std::vector<std::string> addresses;
  for (const ServerStatus& server : status.servers) {
    if (server.unheard) addresses.push_back(server.address);
  }
  if (addresses.empty()) return "";
  return fmt::format(
      "The keepers have {} as down, but a server that answers here is not given up. Check that a keeper "
      "runs, "
      "and reaches it.\n",
      fmt::join(addresses, " and "));
}

std::string summary_text(const ClusterStatus& status, const StatusExtras& extras) {
  if (extras.control && extras.control->lays_out) {
    return table({{"Health", "NOT SERVING: the keepers have yet to lay the new cluster out"},
                  {"Keepers", keepers_text(status, extras)}});
  }
  std::vector<Row> rows = {{"Health", health_text(status)},   {"Can lose", protection_text(status)},
                           {"Data", data_text(status.total)}, {"Memory", memory_text(status)},
                           {"Log", log_text(status)},         {"Keepers", keepers_text(status, extras)}};
  if (const auto lack = find_lack_of_racks(status.spec)) rows.push_back({"Racks", "TOO FEW: " + *lack});
  if (const auto lack = find_lack_of_votes(status.spec)) rows.push_back({"Votes", "TOO FEW: " + *lack});
  if (const auto split = describe_split(status)) rows.push_back({"Split", *split});
  if (!extras.moves.empty() || status.moving) {
    rows.push_back(
        {status.whole ? "Moving" : "Rebuild", extras.moves.empty() ? "indexes and logs" : extras.moves});
  }
  if (const std::string clocks = clocks_text(status, extras); !clocks.empty()) {
    rows.push_back({"Clocks", clocks});
  }
  if (const std::string etcd = etcd_text(extras); !etcd.empty()) rows.push_back({"etcd", etcd});
  if (const std::string unsafe = snapshots_text(status); !unsafe.empty())
    rows.push_back({"Snapshot", unsafe});
  const std::string losses = losses_text(status);
  return table(rows) + (losses.empty() ? "" : "\nUnreadable:\n" + losses + remedy_text(status));
}

std::string servers_text(const ClusterStatus& status) {
  std::vector<Row> rows = {{"SERVER", "GROUP", "RACK", "STATE", "HOMES", "STANDBYS", "RELEASE", "ALLOCATED"}};
  for (const ServerStatus& server : status.servers) {
    const std::string memory = size_text(server.allocated_bytes) + " of " + size_text(server.region_bytes);
    rows.push_back({server.address, std::to_string(server.group), or_dash(server.rack), state_text(server),
                    std::to_string(server.homes), std::to_string(server.standbys), or_dash(server.release()),
                    server.reachable ? memory : "-"});
  }
  return table(rows);
}

std::string shards_text(const ClusterStatus& status) {
  std::vector<Row> rows = {{"SHARD", "GROUP", "EPOCH", "STATE", "KEYS", "LOG", "HOME", "STANDBYS", "KEEPER"}};
  for (const ShardStatus& shard : status.shards) {
    rows.push_back({std::to_string(shard.shard), std::to_string(shard.group), std::to_string(shard.epoch),
                    state_text(shard), std::to_string(shard.report.keys), size_text(shard.report.log_bytes),
                    or_dash(shard.home), or_dash(fmt::format("{}", fmt::join(shard.standbys, ","))),
                    or_dash(shard.keeper)});
  }
  return table(rows);
}

}  // namespace tessera::cli
