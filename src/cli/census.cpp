#include "cli/census.h"

#include "admin/inspect.h"
#include "config/config.h"

namespace tessera::cli {

// It reads the files each time, because the secret may have been changed. A pipe gives its bytes only once.
Task<std::optional<gateway::Census>> take_census(Env& env) {
  std::string ignored;
  const std::optional<Config> config = is_in_regular_files("") ? load_config("", ignored) : std::nullopt;
  if (!config) co_return std::nullopt;
  const ClusterStatus status = co_await inspect(env, config->client);
  const Report& total = status.total;
  if (status.verdict.status != TESSERA_OK || total.counted == 0) co_return std::nullopt;
  co_return gateway::Census{.keys = total.keys,
                            .live_bytes = total.live_bytes,
                            .usable_bytes = total.usable_bytes,
                            .used_bytes = total.used_bytes};
}

}  // namespace tessera::cli
