#include "backup/live_heads.h"

#include "backup/failure.h"
#include "client/read/outage.h"
#include "client/request.h"
#include "format/page_key.h"

namespace tessera::backup {
namespace {

// One that no keeper has given up makes it throw, whatever its servers answer.
bool is_gone(Session& session, const std::string& page) {
  bool absent = false;
  try {
    session.get_all({&page, 1}, [&](size_t /*index*/, const tessera_result& found) {
      absent = found.status != TESSERA_OK;
    });
  } catch (const Failure& failure) {
    if (Bytes(failure.what()) != kRecordGone.message) throw;
    return true;
  }
  return absent;
}

// The page is read first. A level that the head names afterwards was named then too.
void note_if_lost(Session& session, const std::string& name, Word level, uint32_t number, LostHeads& lost) {
  if (!is_gone(session, key_of_page(name, level, number))) return;
  session.get_all({&name, 1}, [&](size_t /*index*/, const tessera_result& found) {
    const auto head = is_head(found) ? collection::PagedHead::in(bytes(found.value)) : std::nullopt;
    if (head && head->names(level)) lost[name] = found.version;
  });
}

}  // namespace

void LiveHeads::note(Bytes key, Bytes value, uint8_t type) {
  if (is_page(key)) {
    const HiddenKeyTail tail = tail_of(key);
    const std::scoped_lock held(mutex_);
    std::vector<bool>& seen = levels_[{tail.id.low, tail.id.high}];
    seen.resize(std::max<size_t>(seen.size(), size_t{tail.number} + 1));
    seen[tail.number] = true;
  } else if (const auto head = type != TESSERA_STRING ? collection::PagedHead::in(value) : std::nullopt) {
    const std::scoped_lock held(mutex_);
    heads_[std::string(key)].assign(head->levels.begin(), head->levels.end());
  }
}

LostHeads LiveHeads::find_lost(const ClientSettings& settings) {
  std::optional<Session> session;
  LostHeads lost;
  for (const auto& [name, levels] : heads_) {
    for (const collection::Level& level : levels) {
      const std::vector<bool>& seen = levels_[{level.id.low, level.id.high}];
      const auto missing = static_cast<uint32_t>(std::find(seen.begin(), seen.end(), false) - seen.begin());
      if (missing < level.pages && !lost.contains(name))
        note_if_lost(session ? *session : session.emplace(settings), name, level.id, missing, lost);
    }
  }
  return lost;
}

}  // namespace tessera::backup
