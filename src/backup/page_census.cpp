#include "backup/page_census.h"

#include <fmt/ranges.h>

#include "backup/failure.h"
#include "client/request.h"
#include "format/page_key.h"

namespace tessera::backup {
namespace {

// The page is read first. A level that the head names afterwards was named then too.
bool is_lost(Session& session, const std::string& name, Word level, uint32_t number) {
  bool lost = false;
  session.get_all(
      std::array{key_of_page(name, level, number)},
      [&](size_t /*index*/, const tessera_result& page) { lost = page.status == TESSERA_ABSENT; });
  session.get_all({&name, 1}, [&](size_t /*index*/, const tessera_result& found) {
    const auto head = is_head(found) ? collection::PagedHead::in(bytes(found.value)) : std::nullopt;
    lost = lost && head && head->names(level);
  });
  return lost;
}

}  // namespace

void PageCensus::note(Bytes key, Bytes value, uint8_t type) {
  if (is_page(key)) {
    const HiddenKeyTail tail = tail_of(key);
    const std::scoped_lock held(mutex_);
    std::vector<bool>& seen = levels_[{tail.id.low, tail.id.high}];
    seen.resize(std::max<size_t>(seen.size(), size_t{tail.number} + 1));
    pages_ += seen[tail.number] ? 0 : 1;
    seen[tail.number] = true;
  } else if (const auto head = type != TESSERA_STRING ? collection::PagedHead::in(value) : std::nullopt) {
    const std::scoped_lock held(mutex_);
    heads_[std::string(key)].assign(head->levels.begin(), head->levels.end());
  }
}

void PageCensus::refuse_lost_pages(const ClientSettings& settings) {
  std::optional<Session> session;
  std::vector<std::string> lost;
  for (const auto& [name, levels] : heads_) {
    const auto lacks_a_page = [&](const collection::Level& level) {
      const std::vector<bool>& seen = levels_[{level.id.low, level.id.high}];
      const auto missing = static_cast<uint32_t>(std::find(seen.begin(), seen.end(), false) - seen.begin());
      return missing < level.pages &&
             is_lost(session ? *session : session.emplace(settings), name, level.id, missing);
    };
    if (std::ranges::any_of(levels, lacks_a_page)) lost.push_back(name);
  }
  refuse_lost_collections(std::move(lost));
}

void refuse_lost_collections(std::vector<std::string> names) {
  if (names.empty()) return;
  std::ranges::sort(names);
  throw Failure(TESSERA_LOST,
                fmt::format("cannot read {}: these collections have lost pages. Delete each, or "
                            "restore it with --key and --overwrite",
                            names));
}

}  // namespace tessera::backup
