// What etcd holds about the archive and restores, beside the spec.
#pragma once

#include "admin/loads.h"
#include "cli/admin.h"

namespace tessera::cli {

// Call it before the spec changes.
void note_change(Admin& admin, const Archiving& before, const Archiving& after);
void note_change_heard(Admin& admin, uint64_t time_ms);  // By every keeper.
// An archiver that has left the list may have synced writes that no copy from before that time has.
// In the cluster's Unix milliseconds, or 0. Once all have been dropped, it is later than any copy.
uint64_t archiver_dropped_at(Admin& admin);

// Keeps an archiver of 0.4.0 from letting the keys that are not archived be absent.
void let_undeclared_keys_await_backup(Admin& admin);

// Those of losses that have ended are left out.
recovery::Loads read_loads(Admin& admin);
void edit_loads(Admin& admin, const std::function<void(recovery::Loads&)>& change);

}  // namespace tessera::cli
