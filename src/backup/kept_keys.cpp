#include "backup/kept_keys.h"

#include "backup/failure.h"
#include "client/request.h"
#include "collection/head.h"

namespace tessera::backup {

KeptKeys::KeptKeys(const ClientSettings& settings) : settings_(settings), keeps_absence_(settings.refills) {
  settings_.restores = settings_.refills = settings_.replaces = false;
}

const KeptKeys::Levels& KeptKeys::find(Bytes name, std::optional<Session>& session) {
  std::unique_lock held(mutex_);
  if (const auto found = known_.find(name); found != known_.end()) return found->second;
  held.unlock();
  Levels levels;
  const auto take = [&](size_t /*index*/, const tessera_result& found) {
    if (found.status == TESSERA_ABSENT && !keeps_absence_) return;
    levels.emplace();
    const auto head = is_head(found) ? collection::PagedHead::in(bytes(found.value)) : std::nullopt;
    if (head) std::ranges::transform(head->levels, std::back_inserter(*levels), &collection::Level::id);
  };
  try {
    (session ? *session : session.emplace(settings_)).get_all(std::array{std::string(name)}, take);
  } catch (const Failure& failure) {
    if (failure.status() != TESSERA_LOST) throw;
  }
  held.lock();
  return known_.emplace(name, std::move(levels)).first->second;
}

}  // namespace tessera::backup
