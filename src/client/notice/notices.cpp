#include "client/notice/notices.h"

#include "client/notice/watch.h"
#include "client/request.h"

namespace tessera {
namespace {

constexpr size_t kMostWaits = 1 << 18;
constexpr uint32_t kKindFlags = TESSERA_PATTERN | TESSERA_SHARDED;
static_assert(static_cast<uint32_t>(ChannelKind::kPattern) == TESSERA_PATTERN &&
              static_cast<uint32_t>(ChannelKind::kSharded) == TESSERA_SHARDED);

ChannelKind kind_in(uint32_t flags) { return static_cast<ChannelKind>(flags & kKindFlags); }

uint32_t flags_for(uint32_t op) {
  switch (op) {
    case TESSERA_WATCH:
      return 0;
    case TESSERA_PUBLISH:
      return TESSERA_SHARDED;
    case TESSERA_LISTEN:
      return kKindFlags | TESSERA_AT_ONCE;
    case TESSERA_SUBSCRIBERS:
      return kKindFlags | TESSERA_MATCHING;
    default:
      return kKindFlags;
  }
}

}  // namespace

const char* find_misuse_of_notice(const tessera_request& given) {
  if (given.request_id.size != 0 || given.condition != TESSERA_ALWAYS ||
      given.expiry != TESSERA_EXPIRY_DEFAULT || given.if_changed != 0 || given.with_values != 0)
    return "a watch or a request on a channel takes no request id, no condition and no expiry";
  if ((given.count & ~flags_for(given.op)) != 0 || (given.count & kKindFlags) == kKindFlags)
    return "the request does not take these flags";
  if (given.delta < 0 || given.delta > (is_wait(given.op) ? UINT32_MAX : 0))
    return "only a watch or a listen takes an interval, of 0 to 2^32 - 1 ms";
  if (given.op == TESSERA_PUBLISH && given.value.size > TESSERA_MAX_MESSAGE_BYTES)
    return "a message is over the limit of 4,000,000 bytes";
  if (given.op == TESSERA_LISTEN &&
      (given.value.data == nullptr || !is_position_for(kind_in(given.count), bytes(given.value))))
    return "a listen needs the position from its subscribe, or from its last listen";
  return nullptr;
}

Cause Notices::start(std::unique_ptr<Submission> request, uint32_t flags) {
  if (is_wait(request->op) && host_.waits() >= kMostWaits) return kTooMuchInFlight;
  host_.count(*request);
  dispatch(std::move(request), flags);
  return {};
}

void Notices::dispatch(std::unique_ptr<Submission> request, uint32_t flags) {
  const ChannelKind kind = kind_in(flags);
  if (request->op == TESSERA_PUBLISH || request->op == TESSERA_SUBSCRIBE)
    listeners_.note_activity(request->submitted);
  switch (request->op) {
    case TESSERA_WATCH:
      return tasks_.spawn(watch(host_, std::move(request)));
    case TESSERA_PUBLISH:
      return publisher_.publish(std::move(request), kind);
    case TESSERA_SUBSCRIBE:
      return tasks_.spawn(subscribe(std::move(request), kind));
    case TESSERA_UNSUBSCRIBE:
      return tasks_.spawn(unsubscribe(std::move(request), kind));
    case TESSERA_LISTEN:
      return tasks_.spawn(listeners_.listen(std::move(request), kind, (flags & TESSERA_AT_ONCE) != 0));
    default:
      return tasks_.spawn(count(std::move(request), kind, (flags & TESSERA_MATCHING) != 0));
  }
}

// The position comes first, so that whoever counts the subscriber and then publishes is heard.
Task<> Notices::subscribe(std::unique_ptr<Submission> request, ChannelKind kind) {
  const ChannelName channel{kind, request->key()};
  const std::vector<uint32_t> rings = rings_for(channel);
  std::vector<RingPosition> ends(rings.size());
  Cause cause;
  TaskGroup reads(host_.env);
  for (size_t i = 0; i < rings.size(); ++i)
    reads.spawn(find_end(rings[i], request->deadline, ends[i], cause));
  co_await reads.join();
  if (cause.status == TESSERA_OK) cause = co_await rosters_.join(channel, request->deadline);
  give_positions(*request, ends);
  host_.answer(std::move(request), cause);
}

Task<> Notices::find_end(uint32_t ring, Time deadline, RingPosition& end, Cause& failure) {
  const Cause cause = co_await publisher_.find_end(ring, deadline, end);
  if (cause.status == TESSERA_OK) co_return listeners_.note_end(ring, end);
  failure = cause;
}

Task<> Notices::unsubscribe(std::unique_ptr<Submission> request, ChannelKind kind) {
  const Cause cause = co_await rosters_.quit({kind, request->key()}, request->deadline);
  // The client goes on trying, and a repeat would take another subscriber off.
  host_.answer(std::move(request),
               cause.status <= TESSERA_ABSENT ? cause : Cause{TESSERA_UNKNOWN, cause.message});
}

Task<> Notices::count(std::unique_ptr<Submission> request, ChannelKind kind, bool matching) {
  Rosters::Counts counts;
  const Cause cause = co_await rosters_.count({kind, request->key()}, matching, request->deadline, counts);
  request->page = std::make_unique<ScanPage>();
  for (const auto& [name, subscribers] : counts) {
    request->result.counter += static_cast<int64_t>(subscribers);
    if (!matching) continue;
    const Buffer& copy = request->page->records.emplace_back(name.size());
    append(copy.data(), name);
    request->page->entries.push_back({{copy.data(), copy.size()}, {}, 0});
  }
  host_.answer(std::move(request), cause);
}

}  // namespace tessera
