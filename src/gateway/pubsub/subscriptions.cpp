#include "gateway/pubsub/subscriptions.h"

#include "gateway/session.h"

namespace tessera::gateway {
namespace {

// A listen cannot be called off, so this is also how long one outlives its subscription.
constexpr Duration kListenLasts = 10s;
// It outlasts the recovery from a server's death.
constexpr Duration kLongestClose = 10s;
// For how long a subscriber that reads may find the gateway without memory for its messages.
constexpr Duration kLongestWithoutRoom = 10s;
constexpr Duration kAfterRefusal = 5ms;
constexpr size_t kMostUnsentBytes = kMiB;
// With its listen, in the gateway and in the library.
constexpr size_t kBytesOfASubscription = 2 * kKiB;
constexpr size_t kBytesAroundAMessage = 64;
constexpr size_t kRequestsAtOnce = 512;

constexpr std::array<Bytes, kChannelKinds> kPrefixes{"", "p", "s"};

void begin_push(Reply& reply, size_t words) {
  if (reply.protocol() == Protocol::kResp2) return reply.array(words);
  reply.raw(words == 3 ? ">3\r\n" : ">4\r\n");
}

}  // namespace

Subscriptions::Subscriptions(Session& session, Backend& backend, Timer& wake)
    : session_(session), backend_(backend), wake_(wake), unsent_(session.memory), has_room_(backend.env()) {}

tessera_request Subscriptions::Subscription::request(Request of_name) const {
  tessera_request request = of_name;
  request.count |= kind;
  return request;
}

Task<> Subscriptions::subscribe(uint32_t kind, OwnedArgs names) {
  const Args wanted = names.view();
  std::map<Bytes, Handle> fresh;
  std::string error;
  Charge charge(session_.memory);
  if (!charge.ask(names.bytes() + (wanted.size() * kBytesOfASubscription))) error = Shortage().what();
  for (size_t i = 0; i < wanted.size() && error.empty();) {
    TaskGroup some(backend_.env());
    for (const size_t end = std::min(wanted.size(), i + kRequestsAtOnce); i < end; ++i) {
      if (by_kind_.at(kind).contains(wanted[i]) || fresh.contains(wanted[i])) continue;
      some.spawn(
          open(fresh[wanted[i]] = std::make_shared<Subscription>(kind, std::string(wanted[i])), error));
    }
    co_await some.join();
  }
  if (!error.empty()) {
    for (const auto& [name, each] : fresh) {
      if (!each->position.empty())
        backend_.spawn(withdraw(backend_, each, session_.shared.settings.timeout()));
    }
    // An error would make a library that has just reconnected forget its channels. But a full cluster would
    // not take back those that still work.
    if (!error.starts_with("ERR") && (empty() || !error.starts_with("OOM"))) co_return cut_off();
    std::string text;
    Reply(text, session_.protocol).error(error);
    co_return session_.output.append(text);
  }
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (const auto found = fresh.extract(wanted[i])) add(found.mapped());
    confirm("subscribe", kind, wanted[i]);
  }
}

Task<> Subscriptions::open(Handle subscription, std::string& error) {
  const tessera_result result =
      co_await session_.channel.ask(subscription->request(Request::subscribe(subscription->name)));
  failed(result.status) ? error = error_for(result) : subscription->position = view_of(result.value);
}

Task<> Subscriptions::unsubscribe(uint32_t kind, OwnedArgs names) {
  const auto& own = by_kind_.at(kind);
  if (names.view().empty()) {
    for (const auto& [name, each] : own) names.add(name);
  }
  const Args wanted = names.view();
  if (wanted.empty()) confirm("unsubscribe", kind, std::nullopt);
  for (size_t first = 0; first < wanted.size() && !session_.quitting; first += kRequestsAtOnce) {
    const Args some = wanted.from(first, std::min(kRequestsAtOnce, wanted.size() - first));
    TaskGroup closings(backend_.env());
    for (size_t i = 0; i < some.size(); ++i) {
      if (const auto found = own.find(some[i]); found != own.end() && found->second->owner != nullptr)
        closings.spawn(close(found->second));
    }
    co_await closings.join();
    for (size_t i = 0; i < some.size(); ++i) {
      if (const auto found = own.find(some[i]); found != own.end()) remove(*Handle(found->second));
      if (!session_.quitting) confirm("unsubscribe", kind, some[i]);
    }
  }
}

// If the client cannot be given all that came before, it is disconnected.
Task<> Subscriptions::close(Handle subscription) {
  subscription->owner = nullptr;
  const Duration timeout = session_.shared.settings.timeout();
  const Time deadline = backend_.env().now() + kLongestClose;
  for (bool has_all = false; !has_all && !session_.quitting;) {
    const tessera_result result = co_await backend_.ask(subscription->request(
        Request::listen(subscription->name, subscription->position).at_once().timeout(timeout)));
    const bool is_delivered = result.status == TESSERA_OK && deliver(*subscription, result);
    has_all = is_delivered && result.repeated != 0;
    if (has_all) break;
    if (backend_.env().now() >= deadline || (failed(result.status) && !is_temporary(result.status)))
      cut_off();
    if (!is_delivered) co_await sleep_for(backend_.env(), kAfterRefusal);
  }
  co_await withdraw(backend_, subscription, timeout);
}

Task<> Subscriptions::withdraw(Backend& backend, Handle subscription, Duration timeout) {
  const tessera_request request =
      subscription->request(Request::unsubscribe(subscription->name).timeout(timeout));
  while (is_temporary((co_await backend.ask(request)).status))
    co_await sleep_for(backend.env(), kAfterRefusal);
}

Task<> Subscriptions::relay(Backend& backend, Handle subscription) {
  std::optional<Time> lacks_room_since;
  while (Subscriptions* const owner = subscription->owner) {
    if (owner->is_backed_up()) {
      co_await owner->has_room_.wait();
      lacks_room_since.reset();
      continue;
    }
    const tessera_result result = co_await backend.ask(subscription->request(
        Request::listen(subscription->name, subscription->position).timeout(kListenLasts)));
    if (subscription->owner == nullptr) break;
    if (failed(result.status) && !is_temporary(result.status)) co_return owner->cut_off();
    if (!failed(result.status) && owner->deliver(*subscription, result)) {
      lacks_room_since.reset();
      continue;
    }
    if (!failed(result.status) && !owner->is_backed_up()) {
      const Time now = backend.env().now();
      lacks_room_since = lacks_room_since.value_or(now);
      if (now - *lacks_room_since >= kLongestWithoutRoom) co_return owner->cut_off();
    }
    co_await sleep_for(backend.env(), kAfterRefusal);
  }
}

bool Subscriptions::is_backed_up() const {
  return session_.quitting ||
         session_.output.size() >= (session_.memory.is_short() ? kScantBytes : kMostUnsentBytes);
}

// Returns false if the messages have no room. They are then asked for again.
bool Subscriptions::deliver(Subscription& subscription, const tessera_result& result) {
  const std::span messages(result.entries, result.entry_count);
  const bool has_pattern = subscription.kind == TESSERA_PATTERN;
  size_t bytes = messages.size() * (kBytesAroundAMessage + (has_pattern ? subscription.name.size() : 0));
  for (const tessera_entry& message : messages) bytes += message.key.size + message.value.size;
  if (!messages.empty() && (is_backed_up() || !unsent_.ask(unsent_.bytes() + bytes))) return false;
  subscription.position = view_of(result.value);
  if (messages.empty()) return true;

  std::string text;
  text.reserve(bytes);
  Reply reply(text, session_.protocol);
  std::string opening;
  Reply opener(opening, session_.protocol);
  begin_push(opener, has_pattern ? 4 : 3);
  opener.bulk(std::string(kPrefixes.at(subscription.kind)) + "message");
  if (has_pattern) opener.bulk(subscription.name);
  for (const tessera_entry& message : messages) {
    reply.raw(opening);
    reply.bulk(view_of(message.key));
    reply.bulk(view_of(message.value));
  }
  session_.output.take(text);
  wake_.soon();
  return true;
}

// As with Redis, the client gets what has been queued, and then the end of the connection.
void Subscriptions::cut_off() {
  if (!std::exchange(session_.quitting, true)) ++session_.shared.cut_off_subscribers;
  wake_.soon();
}

void Subscriptions::note_sent() {
  unsent_.set(0);
  if (!empty() && !is_backed_up()) has_room_.notify();
}

void Subscriptions::add(const Handle& subscription) {
  by_kind_.at(subscription->kind).emplace(subscription->name, subscription);
  ++count_;
  held_bytes_ += kBytesOfASubscription + subscription->name.size();
  session_.shared.audience.add(subscription->kind, subscription->name);
  subscription->owner = this;
  backend_.spawn(relay(backend_, subscription));
}

void Subscriptions::remove(Subscription& subscription) {
  subscription.owner = nullptr;
  has_room_.notify();
  session_.shared.audience.remove(subscription.kind, subscription.name);
  held_bytes_ -= kBytesOfASubscription + subscription.name.size();
  --count_;
  by_kind_.at(subscription.kind).erase(subscription.name);
}

void Subscriptions::clear() {
  for (auto& of_kind : by_kind_) {
    while (!of_kind.empty()) {
      const Handle each = of_kind.begin()->second;
      remove(*each);
      backend_.spawn(withdraw(backend_, each, session_.shared.settings.timeout()));
    }
  }
}

void Subscriptions::confirm(Bytes verb, uint32_t kind, std::optional<Bytes> name) {
  std::string text;
  Reply reply(text, session_.protocol);
  begin_push(reply, 3);
  reply.bulk(std::string(kPrefixes.at(kind)).append(verb));
  name ? reply.bulk(*name) : reply.null();
  const size_t sharded = by_kind_[TESSERA_SHARDED].size();
  reply.integer(static_cast<int64_t>(kind == TESSERA_SHARDED ? sharded : count_ - sharded));
  session_.output.append(text);
}

}  // namespace tessera::gateway
