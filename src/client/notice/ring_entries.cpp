#include "client/notice/ring_entries.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/glob.h"

namespace tessera {
namespace {

// A client that polls once a tick takes several ticks for each reading, and must still outrun the ring.
constexpr uint64_t kPagesAtOnce = 32;
constexpr uint64_t kBytesAtOnce = kMiB;

Buffer copy_of(Bytes bytes) {
  Buffer copy(bytes.size());
  append(copy.data(), bytes);
  return copy;
}

}  // namespace

Cause take_run(const Glance& glance, OwnedRun& run) {
  if (glance.cause.status != TESSERA_OK) return glance.cause;
  std::optional<RingRun> stored = RingRun::decode(glance.contents.value);
  if (!glance.contents.present || !stored) return kRingLost;
  run = {std::move(*stored), {glance.owner}};
  return {};
}

Task<Cause> read_entries(NoticeHost& host, const OwnedRun& head, uint64_t from, OwnedRun& run) {
  run = {{head.life, from, {}}, head.owners};
  const auto add = [&run](const RingRun& more) {
    const std::span fresh = std::span(more.entries).subspan(run.next() - more.first);
    run.entries.insert(run.entries.end(), fresh.begin(), fresh.end());
  };
  std::vector<std::string> keys;
  for (uint64_t page = from / kEntriesInAPage;
       page < head.first / kEntriesInAPage && keys.size() < kPagesAtOnce; ++page)
    keys.push_back(page_key(head.life, page));
  const std::vector<Glance> pages = co_await host.read_all(keys);
  for (const Glance& glance : pages) {
    OwnedRun page;
    const Cause cause =
        glance.cause.status == TESSERA_OK && !glance.contents.present ? kOvertaken : take_run(glance, page);
    if (cause.status != TESSERA_OK) co_return run.entries.empty() ? cause : Cause{};
    if (page.first > run.next() || page.next() <= run.next()) co_return kRingLost;
    add(page);
    run.owners.push_back(glance.owner);
  }
  if (run.next() >= head.first) add(head);
  co_return Cause{};
}

Task<Cause> read_deliveries(NoticeHost& host, const OwnedRun& head, uint64_t from,
                            std::vector<Delivery>& deliveries) {
  OwnedRun run;
  if (const Cause cause = co_await read_entries(host, head, from, run); cause.status != TESSERA_OK)
    co_return cause;
  std::vector<std::string> keys;
  size_t count = 0;
  for (uint64_t bytes = 0; count < run.entries.size() && bytes < kBytesAtOnce; ++count) {
    bytes += run.entries[count].body_bytes;
    if (!run.entries[count].is_inline()) keys.push_back(body_key(run.entries[count].id));
  }
  const std::vector<Glance> bodies = co_await host.read_all(keys);
  auto next_body = bodies.begin();
  for (const RingEntry& entry : std::span(run.entries).first(count)) {
    Cause cause;
    Buffer owner;
    Bytes body;
    if (entry.is_inline()) {
      owner = copy_of(entry.body);  // Or else each entry would keep another copy of the whole ring.
      body = owner.bytes();
    } else {
      const Glance& glance = *next_body++;
      const bool is_gone = glance.cause.status == TESSERA_OK && !glance.contents.present;
      cause = is_gone && !TESSERA_MUTANT(gone_body_is_empty) ? kOvertaken : glance.cause;
      owner = glance.owner;
      body = glance.contents.value;
    }
    std::optional<std::vector<ChannelMessage>> messages = ChannelMessage::decode_all(body);
    if (!messages) cause = kRingLost;
    if (!messages || cause.status != TESSERA_OK) co_return deliveries.empty() ? cause : Cause{};
    deliveries.emplace_back(std::move(owner), entry.body_bytes, std::move(*messages));
  }
  co_return Cause{};
}

void Harvest::add(const ChannelMessage& message) {
  const Bytes name = message.channel.name;
  page->entries.push_back({{name.data(), name.size()}, {message.payload.data(), message.payload.size()}, 0});
}

void Harvest::hold(const Buffer& owner, uint64_t bytes) {
  const size_t messages = page->entries.size() - std::exchange(held_messages_, page->entries.size());
  if (messages == 0) return;
  page->records.push_back(owner);
  bytes_ += bytes + (messages * sizeof(tessera_entry));
}

void Delivery::collect(ChannelName wanted, Harvest& harvest) {
  constexpr size_t kFewMessages = 16;
  if (wanted.kind == ChannelKind::kPattern) {
    for (const ChannelMessage& message : messages_) {
      if (message.channel.kind == ChannelKind::kPlain && glob_matches(wanted.name, message.channel.name))
        harvest.add(message);
    }
  } else if (messages_.size() <= kFewMessages) {
    for (const ChannelMessage& message : messages_) {
      if (message.channel == wanted) harvest.add(message);
    }
  } else {
    // With a listener for each message, a search by each would take quadratic time.
    const auto channel_at = [this](uint32_t index) { return messages_[index].channel; };
    if (by_channel_.empty()) {
      by_channel_.resize(messages_.size());
      std::iota(by_channel_.begin(), by_channel_.end(), 0);
      if (!std::ranges::is_sorted(by_channel_, {}, channel_at))
        std::ranges::sort(by_channel_, {},
                          [&](uint32_t index) { return std::pair(channel_at(index), index); });
    }
    for (const uint32_t index : std::ranges::equal_range(by_channel_, wanted, {}, channel_at))
      harvest.add(messages_[index]);
  }
  harvest.hold(owner_, bytes_);
}

}  // namespace tessera
