#include "cli/size_command.h"

#include <fmt/format.h>

#include "admin/fleet_plan.h"
#include "cli/spec_options.h"
#include "cli/status_text.h"
#include "command/options.h"
#include "format/record.h"
#include "keeper/space/stripe_sets.h"
#include "tessera/tessera.h"

namespace tessera::cli {
namespace {

struct Options {
  FleetLoad load;
  FleetHardware hardware;
};

void recommend_two_parity_blocks(const FleetLoad& load, FleetHardware hardware) {
  hardware.m = 2;
  const auto plan = plan_fleet(load, hardware);
  if (!plan || !is_wide(plan->spec.geometry, plan->spec.servers.size() / plan->groups)) return;
  std::cout << fmt::format(
      "\nWe recommend --code {}+2, on {} servers in {}. That survives two crashes at once.\n", hardware.k,
      plan->spec.servers.size(), count_text(plan->groups, "wide group"));
}

void print_plan(const FleetLoad& load, const FleetHardware& hardware) {
  if (const auto lack = find_lack_of_zones(hardware)) fail(kBadInput, "each zone is a rack, and " + *lack);
  const auto plan = plan_fleet(load, hardware);
  if (!plan)
    fail(kBadInput, "no cluster of such servers can carry that load; try more --memory or --server-gbit");
  const Geometry& geometry = plan->spec.geometry;
  const size_t servers = plan->spec.servers.size();
  const bool has_zones = hardware.zones != 0;
  std::cout << table({
      {"servers",
       fmt::format(
           "{}, in {} of {}{}{}{}", servers, count_text(plan->groups, "group"), servers / plan->groups,
           has_zones ? fmt::format(", with {} in each zone", servers / plan->groups / hardware.zones) : "",
           *plan->limit != 0 ? "; fewer would lack the " : "", plan->limit)},
      {"", fmt::format("each has {}, and keeps {:.1f} cores busy on average",
                       size_text(hardware.server_bytes), plan->server_cores)},
      {"", fmt::format("a home sends {:.1f} of its {} Gbit/s", plan->server_gbit, hardware.server_gbit)},
      {"capacity",
       fmt::format("{} keys, or {}{}, so it is {}% full", plan->usable_keys,
                   size_text(plan->usable_keys * load.pair_bytes), has_zones ? " while a zone is down" : "",
                   load.keys * 100 / plan->usable_keys)},
      {"keepers", has_zones
                      ? fmt::format("{}, with {} in each zone", plan->keepers, plan->keepers / hardware.zones)
                      : fmt::format("{}, of which one may be down", plan->keepers)},
      {"", fmt::format("each needs {} and {}", count_text(plan->keeper_cores, "core"),
                       size_text(plan->keeper_bytes))},
      {"", fmt::format("each receives {:.1f} of its {} Gbit/s", plan->keeper_gbit, hardware.keeper_gbit)},
      {"create",
       fmt::format(
           "tessera create --code {}+{} --shards {} --log-size {}MiB --homes {} --keys {} --link-mbit {}{}{}",
           geometry.k, geometry.m, geometry.shards, geometry.log_bytes / kMiB, plan->spec.tuning.homes,
           plan->spec.tuning.keys, plan->spec.tuning.link_mbit,
           plan->groups > 1 ? fmt::format(" --groups {}", plan->groups) : "",
           has_zones ? " --survive-racks 1" : "")},
  });
  if (hardware.m == 1 && plan->groups > 1) recommend_two_parity_blocks(load, hardware);
}

}  // namespace

void add_size_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  FleetLoad& load = options->load;
  FleetHardware& hardware = options->hardware;
  CLI::App& command =
      *app.add_subcommand("size", "Print the servers, keepers, links and homes that a load needs")
           ->group("Administration");
  const auto add_number = [&]<class Number>(const char* flag, Number& number, uint64_t least, uint64_t most,
                                            const char* help) {
    return command.add_option(flag, number, help)
        ->check(CLI::Range(least, most).description(""))
        ->capture_default_str();
  };
  add_number("--keys", load.keys, 1, 1ULL << 42, "How many keys there are")->default_str("")->required();
  add_number("--bytes", load.pair_bytes, 1, TESSERA_MAX_KEY_BYTES + TESSERA_MAX_VALUE_BYTES,
             "The mean size of a key with its value")
      ->default_str("")
      ->required();
  add_number("--rate", load.operations_per_s, 0, 1ULL << 40, "Operations a second at the peak");
  add_number("--write-percent", load.write_percent, 0, 100, "The share of those that write");
  command.add_flag("--even-writes", load.even_writes, "No keys are written much more often than others");
  add_number("--clients", load.clients, 1, 1'000'000, "Processes that use the cluster");
  add_number("--batches", load.batches_per_s, 1, 1'000'000, "Batches that each sends in a second");
  add_code_option(command, hardware.k, hardware.m);
  add_size_option(command, "--memory", hardware.server_bytes, "The memory that each server lends")
      ->check(CLI::Range(kMiB, kMiB * kMiB * 64).description(""))
      ->required();
  add_number("--server-gbit", hardware.server_gbit, 1, 10'000, "The speed of a server's link");
  add_number("--keeper-gbit", hardware.keeper_gbit, 1, 10'000, "The speed of a keeper's link");
  add_number("--zones", hardware.zones, 3, kMaxColumns,
             "Spread it over so many zones, of which one may be down")
      ->default_str("");
  command.callback([options] { print_plan(options->load, options->hardware); });
}

}  // namespace tessera::cli
