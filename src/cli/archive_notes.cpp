#include "cli/archive_notes.h"

#include "command/options.h"

namespace tessera::cli {
namespace {

// The names of notes in etcd. None may be the start of another.
constexpr const char* kDropped = "archiver-dropped";
constexpr const char* kHeard = "change-heard";

std::string key_of(Admin& admin, const std::string& name) {
  return "backup/" + std::to_string(admin.spec().geometry.cluster_id) + "/" + name;
}

uint64_t read_number(Admin& admin, const std::string& name) {
  return std::stoull("0" + admin.read_note(key_of(admin, name)));
}

void write_number(Admin& admin, const std::string& name, uint64_t number) {
  admin.write_note(key_of(admin, name), std::to_string(number));
}

// After a power cut the servers hold no cluster, and status has no time.
int64_t require_time(Admin& admin) {
  if (const ClusterStatus status = admin.look(); !status.shards.empty()) return status.now_ms;
  if (const std::optional<int64_t> now_ms = admin.cluster_ms()) return *now_ms;
  fail(kNotApplied, "nothing was changed, because no server tells the time. Start the servers first");
}

recovery::Loads loads_in(const std::string& note) {
  if (note.empty()) return {};
  const auto loads = archive::decode<recovery::Loads>(note);
  if (!loads) fail(kNotApplied, "a later release has begun this restore, and must end it");
  return *loads;
}

}  // namespace

void note_change(Admin& admin, const Archiving& before, const Archiving& after) {
  const auto note_drop = [&] { write_number(admin, kDropped, require_time(admin)); };
  const auto stays = [&](const std::string& address) {
    return std::ranges::count(after.archivers, address) != 0;
  };
  if (!std::ranges::all_of(before.archivers, stays)) {
    note_drop();
  } else if (const uint64_t dropped_ms = read_number(admin, kDropped);
             dropped_ms != 0 && after.archivers.size() > before.archivers.size()) {
    // One that returns has got batches until the keepers heard that it was dropped, and none since.
    const uint64_t heard_ms = read_number(admin, kHeard);
    heard_ms >= dropped_ms ? write_number(admin, kDropped, heard_ms) : note_drop();
  }
}

void note_change_heard(Admin& admin, uint64_t time_ms) { write_number(admin, kHeard, time_ms); }

uint64_t archiver_dropped_at(Admin& admin) {
  const uint64_t time_ms = read_number(admin, kDropped);
  return time_ms == 0 || !admin.spec().archiving.archivers.empty() ? time_ms : UINT64_MAX;
}

void let_undeclared_keys_await_backup(Admin& admin) {
  const Spec spec = admin.spec();
  if (spec.other_keys == OtherKeys::kUndeclared && !spec.archiving.archivers.empty())
    admin.write_note(backed_up_key(spec.geometry.cluster_id), "yes");
}

recovery::Loads read_loads(Admin& admin) {
  return loads_in(admin.read_note(loads_key(admin.spec().geometry.cluster_id)));
}

void edit_loads(Admin& admin, const std::function<void(recovery::Loads&)>& change) {
  admin.edit_note(loads_key(admin.spec().geometry.cluster_id), [&](const std::string& note) {
    recovery::Loads loads = loads_in(note);
    if (loads.last.loss != 0 && loads.last.loss <= admin.spec().losses_settled) loads = {};
    change(loads);
    return archive::encode(loads, kTaggedLevel);
  });
}

}  // namespace tessera::cli
