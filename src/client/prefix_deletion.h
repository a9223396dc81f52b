// The second half of a TESSERA_DELETE_PREFIX, whose first is a page of a scan.
#pragma once

#include "client/engine/engine.h"

namespace tessera {

// Deletes the keys of the request's page, and ends the request.
Task<> delete_page(Engine& engine, Cluster& cluster, std::unique_ptr<Submission> request);

}  // namespace tessera
