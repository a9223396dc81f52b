// A cluster's status as Prometheus metrics. packaging/alerts.yml depends on the names.
#pragma once

#include "metrics/page.h"
#include "upkeep/inspect.h"

namespace tessera::keeper {

void add_cluster_metrics(metrics::Page& page, const ClusterStatus& status, int64_t now_ms);

}  // namespace tessera::keeper
