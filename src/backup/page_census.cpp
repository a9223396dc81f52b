#include "backup/page_census.h"

#include <fmt/ranges.h>

#include "backup/failure.h"
#include "collection/head.h"
#include "format/archive.h"
#include "format/page_key.h"

namespace tessera::backup {

using archiver::BatchHeader;
using archiver::kLongestSilence;
using archiver::Pipe;

void PageCensus::Shard::note(const archiver::Entry& entry) {
  if (is_page(entry.key)) {
    const HiddenKeyTail tail = tail_of(entry.key);
    std::vector<bool>& present = pages[{tail.id.low, tail.id.high}];
    present.resize(std::max(present.size(), size_t{tail.number} + 1));
    present[tail.number] = !entry.absent;
    return;
  }
  if (const auto last = heads.find(entry.key); last != heads.end()) heads.erase(last);
  if (entry.absent || entry.extensions.empty()) return;
  const Guard guard = Guard::decode(entry.extensions).value_or(Guard{});
  const auto paged = guard.type != TESSERA_STRING ? collection::PagedHead::in(entry.value) : std::nullopt;
  // A transaction that has committed may have dropped its levels.
  if (!paged || (guard.intent && guard.intent->changes)) return;
  Head& head = heads[std::string(entry.key)];
  head = {std::string(entry.key), guard.pending() ? guard.expires_at_ms : entry.expires_at_ms};
  for (const collection::Level& level : paged->levels)
    head.levels.push_back({level.id.low, level.id.high, level.pages});
}

PageCensus::Count PageCensus::Shard::count() const {
  Count all;
  for (const auto& [name, head] : heads) all.heads.push_back(head);
  for (const auto& [id, present] : pages) {
    if (const uint64_t found = std::ranges::count(present, true))
      all.found.push_back({id.first, id.second, found});
  }
  return all;
}

void PageCensus::note(ShardId shard, const BatchHeader& header, Bytes payload) {
  std::unique_lock held(mutex_);
  Shard& known = shards_[shard];
  held.unlock();
  if (header.has(BatchHeader::kDecisions)) return;
  if (std::exchange(known.stream, header.stream) != header.stream) {
    known.heads.clear();
    known.pages.clear();
  }
  if (header.has(BatchHeader::kInstant)) {
    std::erase_if(known.instants, [&](const auto& each) { return each.first.first < header.number; });
    known.instants.try_emplace({header.number, header.stream}, known.count());
    return;
  }
  std::vector<archiver::Entry> entries;
  archiver::decode_entries(payload, entries);
  for (const archiver::Entry& entry : entries) {
    if (!entry.overtaken) known.note(entry);
  }
}

void PageCensus::close(std::span<const archiver::TakenShard> taken, int64_t time_ms) {
  const std::scoped_lock held(mutex_);
  for (const archiver::TakenShard& shard : taken) {
    const Count& count = shards_.at(shard.slice.shard).instants.at({shard.round, shard.stream});
    std::ranges::copy_if(count.heads, std::back_inserter(own_.heads), [&](const Head& head) {
      return head.expires_at_ms == 0 || head.expires_at_ms > time_ms;
    });
    std::ranges::copy(count.found, std::back_inserter(own_.found));
  }
}

// An empty message ends the count. Each is answered with an empty one.
Task<bool> PageCensus::report(Env& env, const Secret& secret, std::string first_part, uint32_t part) {
  own_.part = part;
  const std::string count = archive::encode(own_, kTaggedLevel);
  Pipe pipe(env, secret, Side::kCaller,
            [&](StreamEvents& events) { return env.connect(first_part, events); });
  pipe.send(bytes_of(archiver::Hello{.caller = archiver::Hello::Caller::kReportOfPart}));
  Bytes rest = count;
  for (bool has_ended = false; (co_await pipe.receive(kLongestSilence)) == Bytes();) {
    if (has_ended) co_return true;
    const Bytes piece = rest.substr(0, kMiB);
    pipe.send(piece);
    rest.remove_prefix(piece.size());
    has_ended = piece.empty();
  }
  co_return false;
}

Task<> PageCensus::hear_report(Pipe& pipe) {
  std::string bytes;
  for (bool has_ended = false; !has_ended;) {
    pipe.send(Bytes());
    const std::optional<Bytes> piece = co_await pipe.receive(kLongestSilence);
    if (!piece) co_return;
    bytes += *piece;
    has_ended = piece->empty();
  }
  std::optional<Count> count = archive::decode<Count>(bytes);
  if (!count) co_return;
  // This part may end once it has heard all, so the other must have its answer first, and hang up.
  pipe.send(Bytes());
  co_await pipe.receive(1s);
  const std::scoped_lock held(mutex_);
  heard_[count->part] = std::move(*count);
}

size_t PageCensus::parts_heard() {
  const std::scoped_lock held(mutex_);
  return heard_.size();
}

std::vector<std::string> PageCensus::find_broken() {
  const std::scoped_lock held(mutex_);
  std::vector<const Count*> counts{&own_};
  for (const auto& [part, count] : heard_) counts.push_back(&count);
  std::map<LevelId, uint64_t> found;
  for (const Count* count : counts) {
    for (const Level& level : count->found) found[{level.low, level.high}] += level.pages;
  }
  const auto lacks_pages = [&](const Level& level) { return found[{level.low, level.high}] < level.pages; };
  std::vector<std::string> names;
  for (const Count* count : counts) {
    for (const Head& head : count->heads) {
      if (std::ranges::any_of(head.levels, lacks_pages)) names.push_back(head.name);
    }
  }
  return names;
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
