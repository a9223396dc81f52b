// A cluster's status as Prometheus metrics. packaging/alerts.yml depends on the names.
#pragma once

#include "admin/inspect.h"
#include "keeper/membership/cluster_health.h"
#include "metrics/page.h"

namespace tessera::keeper {

void add_cluster_metrics(metrics::Page& page, const ClusterStatus& status, const ClusterHealth& health);

}  // namespace tessera::keeper
