// A cluster's status, in words.
#pragma once

#include "admin/control_status.h"
#include "admin/inspect.h"

namespace tessera::cli {

using Row = std::vector<std::string>;
// Lines up the columns.
std::string table(const std::vector<Row>& rows);
// Writes bytes as \xNN where needed, so that one key is one line, and no key can drive a terminal.
std::string escape(std::string_view bytes);

std::string size_text(uint64_t bytes);
std::string time_text(double seconds);
// Such as "1 server" or "3 servers".
std::string count_text(uint64_t count, const std::string& noun);

// A line for each shard that has unreadable data. Empty if there is none.
std::string losses_text(const ClusterStatus& status);
// A sentence about the servers that answer here, and that the keepers have as down. Empty if there is none.
std::string unheard_text(const ClusterStatus& status);

// What the memory servers alone cannot tell.
struct StatusExtras {
  std::optional<ControlStatus> control;
  std::string moves;  // From a MoveMeter.
};

std::string summary_text(const ClusterStatus& status, const StatusExtras& extras);
std::string servers_text(const ClusterStatus& status);
std::string shards_text(const ClusterStatus& status);

}  // namespace tessera::cli
