// Watches of keys, and channels.
#include <deque>

#include "client/request.h"
#include "format/ring.h"
#include "sim/splits.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

// The key of a ring takes a kilobyte, and its value up to 25.
constexpr Stage::Cast kRoomy{.fold_age_ms = 100,
                             .open_chunk_ms = 300,
                             .slots = 1024,
                             .log_bytes = 512 * kKiB,
                             .max_value_bytes = 32 * kKiB,
                             .extent_bytes = 64 * kKiB,
                             .region_bytes = 16 * kMiB,
                             .most_splits = 1};

struct Outcome {
  uint32_t status = TESSERA_OK;
  bool repeated = false;
  std::string value;
  tessera_version version{};
  int64_t counter = 0;
  std::vector<std::string> messages;

  explicit Outcome(const tessera_result& result)
      : status(result.status),
        repeated(result.repeated != 0),
        value(bytes(result.value)),
        version(result.version),
        counter(result.counter) {
    for (const tessera_entry& entry : std::span(result.entries, result.entry_count))
      messages.emplace_back(bytes(entry.value));
  }
};

tessera_request asking(tessera_op op, Bytes name, Bytes value = {}, uint32_t flags = 0,
                       Duration timeout = 30s) {
  tessera_request request = step(op, name, value);
  request.count = flags;
  request.timeout_ms = timeout / 1ms;
  return request;
}

using Awaited = std::shared_ptr<std::optional<Outcome>>;

Awaited start(ClientProcess& client, const tessera_request& request) {
  auto outcome = std::make_shared<std::optional<Outcome>>();
  client.submit_raw(request, [outcome](const tessera_result& result) { outcome->emplace(result); });
  return outcome;
}

Outcome finish(Stage& stage, const Awaited& outcome) {
  stage.await("a request has ended", [&] { return outcome->has_value(); });
  return outcome->value();
}

Outcome call(Stage& stage, ClientProcess& client, const tessera_request& request) {
  return finish(stage, start(client, request));
}

void publish(Stage& stage, ClientProcess& client, Bytes message) {
  expect(call(stage, client, asking(TESSERA_PUBLISH, "news", message)).status == TESSERA_OK,
         "it is published");
}

std::string subscribe(Stage& stage, ClientProcess& client, Bytes name = "news", uint32_t flags = 0) {
  const Outcome subscribed = call(stage, client, asking(TESSERA_SUBSCRIBE, name, {}, flags));
  expect(subscribed.status == TESSERA_OK, "it has subscribed");
  return subscribed.value;
}

Outcome listen_at_once(Stage& stage, ClientProcess& client, Bytes position) {
  return call(stage, client, asking(TESSERA_LISTEN, "news", position, TESSERA_AT_ONCE));
}

void cut_off(Stage& stage, const ClientProcess& client, bool is_cut_off) {
  for (const ServerProcess& server : stage.servers)
    is_cut_off ? stage.hold(client, server) : stage.release(client, server);
}

// The actors' requests outlast a story, so their clients end with them.
class Actor {
 public:
  Actor(const Actor&) = delete;

  ClientProcess& client;

 protected:
  Actor(Stage& stage, std::optional<Duration> tick) : client(stage.open_client({}, tick)) {}
  ~Actor() { client.kill(); }
};

// ---- Watches ----

class Watcher : public Actor {
 public:
  explicit Watcher(Stage& stage, std::optional<Duration> tick = {}) : Actor(stage, tick) { watch(); }

  std::vector<std::string> seen;  // An absence is empty.

 private:
  void watch() {
    tessera_request request = asking(TESSERA_WATCH, "score", {}, 0, 700ms);
    request.version = version_;
    client.submit_raw(request, [this](const tessera_result& result) {
      if (result.status <= TESSERA_ABSENT && result.repeated == 0) {
        seen.emplace_back(bytes(result.value));
        version_ = result.version;
      }
      watch();
    });
  }

  tessera_version version_{};
};

void a_watcher_ends_with_the_latest_value(Stage& stage) {
  std::deque<Watcher> watchers;
  watchers.emplace_back(stage);
  watchers.emplace_back(stage, 16ms);
  ClientProcess& writer = stage.client("first");
  int number = 100;
  const auto until_all_see = [&](const std::string& value) {
    for (const Watcher& each : watchers)
      stage.await(
          "a watcher has the latest value", [&] { return !each.seen.empty() && each.seen.back() == value; },
          10s);
  };
  const auto write_some = [&] {
    for (int i = 0; i < 20; ++i) {
      stage.put(writer, "score", std::to_string(++number));
      stage.world.run_for(3ms);
    }
    until_all_see(std::to_string(number));
  };
  until_all_see("");
  write_some();
  stage.remove(writer, "score");
  until_all_see("");
  stage.home().crash();
  write_some();
  stage.await_whole();
  ask_for_shards(stage, 2);
  write_some();
  until_split(stage, 2);
  const std::string last = std::to_string(++number);
  stage.finish(stage.start(
      writer,
      {.op = TESSERA_PUT, .key = "score", .value = last, .expiry = TESSERA_EXPIRY_AFTER, .expiry_ms = 1500}));
  until_all_see(last);
  until_all_see("");
  for (Watcher& each : watchers) {
    std::erase(each.seen, "");
    expect(std::ranges::is_sorted(each.seen), "no value went back");
  }
}

void a_watch_hears_a_transaction_whose_client_died(Stage& stage) {
  Trader trader(stage);
  ClientProcess& watcher = stage.client();
  const Steps steps = trader.prepare();
  tessera_request watch = asking(TESSERA_WATCH, "other");
  watch.version = call(stage, watcher, watch).version;
  const Awaited change = start(watcher, watch);
  stage.world.run_for(100ms);
  expect(!change->has_value(), "it waits");
  trader.commit_and_die(steps);
  expect(finish(stage, change).value == "new", "it has the committed value");
}

void a_watch_does_not_call_silence_unchanged(Stage& stage) {
  ClientProcess& watcher = stage.client("score");
  tessera_request watch = asking(TESSERA_WATCH, "score", {}, 0, 2s);
  watch.version = call(stage, watcher, watch).version;
  expect(call(stage, watcher, watch).repeated, "an unchanged key ends it at its deadline");
  const Awaited blind = start(watcher, watch);
  stage.world.run_for(100ms);
  cut_off(stage, watcher, true);
  expect(finish(stage, blind).status == TESSERA_UNAVAILABLE, "it says that it has not heard");
  cut_off(stage, watcher, false);
}

void watches_ride_on_a_ticks_messages(Stage& stage) {
  ClientProcess& game = stage.client("score");
  const auto messages_of_ticks = [&] {
    const uint64_t before = game.stats().messages;
    for (int tick = 0; tick < 100; ++tick) {
      for (int i = 0; i < 20; ++i) start(game, asking(TESSERA_GET, "score"));
      stage.world.run_for(16ms);
    }
    return game.stats().messages - before;
  };
  stage.until_folded();
  tessera_request watch = asking(TESSERA_WATCH, "score");
  watch.version = call(stage, game, watch).version;
  const uint64_t alone = messages_of_ticks();
  const Awaited change = start(game, watch);
  const uint64_t watching = messages_of_ticks();
  expect(watching <= alone + 20, fmt::format("{} messages are about the {} without it", watching, alone));
  stage.put(stage.client(), "score", "new");
  expect(finish(stage, change).value == "new", "it was looking");
}

// ---- Channels ----

// What has been published, by the message's number.
struct Sent {
  std::string channel;
  std::string message;
  const void* sender;
  uint64_t began;
  uint64_t ended = UINT64_MAX;
  uint32_t status = TESSERA_UNKNOWN;
};

class Sender : public Actor {
 public:
  Sender(Stage& stage, std::deque<Sent>& record, Duration timeout)
      : Actor(stage, {}), stage_(stage), record_(record), timeout_(timeout) {}

  void send(uint64_t dice) {
    if (client.in_flight() > 20) return;
    const std::string padding(dice % 5 == 0 ? 600 : dice % 7, '.');
    Sent& sent = record_.emplace_back(dice % 3 == 0 ? "sport" : "news",
                                      std::to_string(record_.size()) + padding, this, stage_.ledger.tick());
    client.submit_raw(asking(TESSERA_PUBLISH, sent.channel, sent.message, 0, timeout_),
                      [this, &sent](const tessera_result& result) {
                        sent.status = result.status;
                        if (result.status == TESSERA_OK) sent.ended = stage_.ledger.tick();
                      });
  }

 private:
  Stage& stage_;
  std::deque<Sent>& record_;
  Duration timeout_;
};

class Subscriber : public Actor {
 public:
  Subscriber(Stage& stage, std::string name, uint32_t flags, std::optional<Duration> tick = {})
      : Actor(stage, tick),
        name_(std::move(name)),
        flags_(flags),
        position_(subscribe(stage, client, name_, flags)) {
    listen();
  }

  std::vector<std::string> messages;
  bool has_missed_some = false;

 private:
  void listen() {
    client.submit_raw(asking(TESSERA_LISTEN, name_, position_, flags_, 900ms),
                      [this](const tessera_result& result) {
                        const Outcome outcome(result);
                        has_missed_some = outcome.status == TESSERA_LOST;
                        if (outcome.status == TESSERA_OK) position_ = outcome.value;
                        messages.insert(messages.end(), outcome.messages.begin(), outcome.messages.end());
                        if (!has_missed_some) listen();
                      });
  }

  std::string name_;
  uint32_t flags_;
  std::string position_;
};

// Returns the numbers of the channel's messages, as they arrived.
std::vector<size_t> check_arrivals(const Subscriber& subscriber, const std::deque<Sent>& record,
                                   Bytes channel) {
  expect(!subscriber.has_missed_some, "it has kept up");
  std::vector<size_t> numbers;
  std::map<const void*, size_t> latest;
  uint64_t last_began = 0;
  for (const std::string& message : subscriber.messages) {
    const size_t number = std::stoul(message);
    const Sent& sent = record.at(number);
    if (sent.channel != channel) continue;
    expect(message == sent.message, "a message is whole");
    expect(sent.status == TESSERA_OK || sent.status == TESSERA_UNKNOWN, "a refused message never arrives");
    expect(std::exchange(latest[sent.sender], number + 1) <= number,
           "a sender's messages come once, in order");
    last_began = std::max(last_began, sent.began);
    expect(sent.ended > last_began, "a message comes before those that began after its answer");
    numbers.push_back(number);
  }
  const std::set<size_t> arrived(numbers.begin(), numbers.end());
  for (size_t number = 0; number < record.size(); ++number) {
    const Sent& sent = record[number];
    expect(sent.channel != channel || sent.status != TESSERA_OK || arrived.contains(number),
           "no message is lost");
  }
  return numbers;
}

void messages_outlast_faults(Stage& stage) {
  std::deque<Sent> record;
  Subscriber quick(stage, "news", 0);
  Subscriber ticking(stage, "news", 0, 16ms);
  Subscriber of_all(stage, "*s*", TESSERA_PATTERN);
  std::deque<Sender> senders;
  for (const Duration timeout : {30s + 0ms, 30s + 0ms, 30ms}) senders.emplace_back(stage, record, timeout);
  Random dice(stage.view().geometry().cluster_id);
  const auto send_some = [&](int count) {
    for (int i = 0; i < count; ++i) {
      senders[dice.below(senders.size())].send(dice.next());
      stage.world.run_for(dice.below(4) * 700us);
    }
  };
  send_some(60);
  stage.home().crash();
  send_some(100);
  stage.await_whole();
  cut_off(stage, quick.client, true);
  send_some(150);
  cut_off(stage, quick.client, false);
  ask_for_shards(stage, 2);
  send_some(100);
  until_split(stage, 2);
  stage.await("all is published", [&] {
    return std::ranges::all_of(senders, [](const Sender& each) { return each.client.in_flight() == 0; });
  });
  stage.world.run_for(4s);
  for (const Sent& sent : record)
    expect(sent.status == TESSERA_OK || sent.sender == &senders[2], "a patient sender learns the outcome");
  const std::vector<size_t> order = check_arrivals(quick, record, "news");
  expect(order.size() == quick.messages.size(), "it has no other channel's messages");
  expect(order == check_arrivals(ticking, record, "news") && order == check_arrivals(of_all, record, "news"),
         "all subscribers have the same order");
  check_arrivals(of_all, record, "sport");
}

// The sender falls silent after so many of its messages. Meanwhile the home dies, and others move the ring
// on.
void publish_across_a_failover(Stage& stage, int messages_sent) {
  ClientProcess& sender = stage.client();
  ClientProcess& other = stage.client();
  const std::string position = subscribe(stage, other);
  publish(stage, sender, "first");
  const uint64_t before = sender.stats().messages;
  const Awaited in_doubt = start(sender, asking(TESSERA_PUBLISH, "news", "in doubt"));
  stage.await("it has sent",
              [&] { return sender.stats().messages >= before + messages_sent || in_doubt->has_value(); });
  for (const ServerProcess& server : stage.servers) stage.hold(server, sender);
  stage.world.run_for(5ms);
  stage.home().crash();
  stage.until_failover();
  for (uint64_t i = 0; i < 2 * kEntriesInAPage; ++i) publish(stage, other, "later");
  stage.until_folded();
  for (const ServerProcess& server : stage.servers) stage.release(server, sender);
  expect(finish(stage, in_doubt).status == TESSERA_OK, "the ring tells what became of it");
  expect(std::ranges::count(listen_at_once(stage, other, position).messages, "in doubt") == 1,
         "it arrives once");
}

void a_publish_in_doubt_arrives_once(Stage& stage) {
  stage.must_reach("publish in doubt was applied");
  for (int messages_sent = 1; messages_sent <= 5; ++messages_sent) {
    Stage other = stage.sibling(messages_sent);
    publish_across_a_failover(other, messages_sent);
  }
}

void a_refused_publish_never_arrives(Stage& stage) {
  ClientProcess& sender = stage.client();
  const std::string position = subscribe(stage, sender);
  cut_off(stage, sender, true);
  const Awaited hasty = start(sender, asking(TESSERA_PUBLISH, "news", "hasty", 0, 50ms));
  const Awaited patient = start(sender, asking(TESSERA_PUBLISH, "news", "patient"));
  expect(finish(stage, hasty).status == TESSERA_UNAVAILABLE, "it ends at its own deadline");
  cut_off(stage, sender, false);
  expect(finish(stage, patient).status == TESSERA_OK, "the rest of its batch goes on");
  expect(listen_at_once(stage, sender, position).messages == std::vector<std::string>{"patient"},
         "only that arrives");
}

void senders_of_one_message_keep_the_ring_short(Stage& stage) {
  ClientProcess& reader = stage.client();
  const std::string position = subscribe(stage, reader);
  ClientProcess& sender = stage.client();
  std::vector<std::string> sent;
  while (sent.size() < 100) {
    publish(stage, sender, sent.emplace_back(std::to_string(sent.size()) + std::string(450, '.')));
    sender.leave();
    sender.start();
    stage.await("it has opened", [&] { return sender.is_open(); });
  }
  expect(listen_at_once(stage, reader, position).messages == sent, "all of them arrive");
}

template <size_t Messages, size_t MessageBytes>
void a_subscriber_that_falls_behind_is_told(Stage& stage) {
  ClientProcess& sender = stage.client();
  ClientProcess& reader = stage.client();
  const std::string position = subscribe(stage, reader);
  for (size_t i = 0; i < Messages; ++i) publish(stage, sender, std::string(MessageBytes, 'm'));
  expect(listen_at_once(stage, reader, position).messages.size() == Messages, "it may be late");
  stage.world.run_for(31s);
  publish(stage, sender, "latest");
  expect(call(stage, reader, asking(TESSERA_LISTEN, "news", position)).status == TESSERA_LOST,
         "but not so late");
}

// The name of a channel in that ring.
std::string channel_in(uint32_t ring) {
  std::string name = "match:";
  while (ring_of(name) != ring) name += 'x';
  return name;
}

// Each listen finds a message in one ring at once, while another ring has lost one.
template <uint32_t Flags>
void a_busy_ring_hides_no_loss(Stage& stage) {
  ClientProcess& sender = stage.client();
  ClientProcess& reader = stage.client();
  const auto send = [&](uint32_t ring, Bytes message) {
    const std::string channel = channel_in(ring);
    expect(call(stage, sender, asking(TESSERA_PUBLISH, channel, message)).status == TESSERA_OK,
           "it is published");
  };
  std::string position = subscribe(stage, reader, "match:*", TESSERA_PATTERN);
  send(0, std::string(1000, 'm'));
  stage.world.run_for(31s);
  for (int listens = 0;; ++listens) {
    expect(listens < 4, "the subscriber is told of its loss");
    send(1, "goal");
    const Outcome heard =
        call(stage, reader, asking(TESSERA_LISTEN, "match:*", position, TESSERA_PATTERN | Flags));
    if (heard.status == TESSERA_LOST) return;
    position = heard.value;
    stage.world.run_for(100ms);
  }
}

// Another listener of the same client keeps one ring's messages at hand.
void a_busy_ring_hides_no_other(Stage& stage) {
  ClientProcess& sender = stage.client();
  ClientProcess& reader = stage.client();
  const std::string busy = channel_in(1);
  std::string of_all = subscribe(stage, reader, "match:*", TESSERA_PATTERN);
  std::string of_busy = subscribe(stage, reader, busy);
  call(stage, sender, asking(TESSERA_PUBLISH, channel_in(0), "goal"));
  for (int listens = 0;; ++listens) {
    expect(listens < 4, "the other ring's message arrives");
    call(stage, sender, asking(TESSERA_PUBLISH, busy, "tick"));
    of_busy = call(stage, reader, asking(TESSERA_LISTEN, busy, of_busy)).value;
    const Outcome heard = call(stage, reader, asking(TESSERA_LISTEN, "match:*", of_all, TESSERA_PATTERN));
    if (std::ranges::count(heard.messages, "goal") == 1) return;
    of_all = heard.value;
    stage.world.run_for(100ms);
  }
}

void a_result_has_one_limit_for_all_rings(Stage& stage) {
  constexpr size_t kEach = 24;
  const std::string message(16 * kKiB, 'm');
  ClientProcess& client = stage.client();
  std::string position = subscribe(stage, client, "match:*", TESSERA_PATTERN);
  for (uint32_t ring = 0; ring < kRings; ++ring) {
    const std::string channel = channel_in(ring);
    for (size_t i = 0; i < kEach; ++i)
      expect(call(stage, client, asking(TESSERA_PUBLISH, channel, message)).status == TESSERA_OK,
             "it is published");
  }
  for (size_t due = kRings * kEach; due > 0;) {
    const Outcome heard = call(stage, client, asking(TESSERA_LISTEN, "match:*", position, TESSERA_PATTERN));
    const size_t count = heard.messages.size();
    expect(count > 0 && count <= due, "each message comes once");
    expect((count - 1) * message.size() < 4 * kMiB, "a result ends with the entry that fills it");
    due -= count;
    position = heard.value;
  }
}

void a_listen_at_once_passes_other_channels(Stage& stage) {
  ClientProcess& client = stage.client();
  const std::string position = subscribe(stage, client);
  const std::string of_all = subscribe(stage, client, "match:*", TESSERA_PATTERN);
  const std::string other = channel_in(ring_of("news"));
  const std::string message(16 * kKiB, 'm');
  for (size_t bytes = 0; bytes < 6 * kMiB; bytes += message.size())
    expect(call(stage, client, asking(TESSERA_PUBLISH, other, message)).status == TESSERA_OK,
           "it is published");
  publish(stage, client, "ours");
  expect(listen_at_once(stage, client, position).messages.size() == 1, "it finds what was waiting");
  const Outcome all =
      call(stage, client, asking(TESSERA_LISTEN, "match:*", of_all, TESSERA_PATTERN | TESSERA_AT_ONCE));
  expect(all.messages.size() * message.size() > 3 * kMiB, "one ring may fill a pattern's result");
}

void a_lost_ring_is_not_taken_for_its_successor(Stage& stage) {
  ClientProcess& sender = stage.client();
  ClientProcess& reader = stage.client();
  const std::string position = subscribe(stage, reader);
  publish(stage, sender, "unheard");
  const std::string key = ring_key(ring_of("news"));
  expect(call(stage, sender, allow_hidden(step(TESSERA_DELETE, key))).status == TESSERA_OK,
         "the ring has gone");
  expect(listen_at_once(stage, reader, position).status == TESSERA_LOST, "an absent ring is lost");
  for (int i = 0; i < 3; ++i) publish(stage, sender, "next life");
  expect(call(stage, reader, asking(TESSERA_LISTEN, "news", position)).status == TESSERA_LOST,
         "so is a new one");
}

void an_accepted_loss_ends_subscriptions(Stage& stage) {
  Subscriber subscriber(stage, "news", 0);
  ClientProcess& sender = stage.client();
  publish(stage, sender, "before");
  stage.await("it has arrived", [&] { return subscriber.messages.size() == 1; });
  ServerProcess& standby = stage.standby();
  stage.home().kill();
  standby.kill();
  stage.give_up_what_is_lost();
  stage.await("the subscriber is told", [&] { return subscriber.has_missed_some; });
  const std::string position = subscribe(stage, sender);
  publish(stage, sender, "after");
  expect(listen_at_once(stage, sender, position).messages == std::vector<std::string>{"after"},
         "the channel works again");
  stage.await("both subscribers count", [&, asked = Awaited()]() mutable {
    if (asked && asked->has_value() && asked->value().counter == 2) return true;
    if (!asked || asked->has_value()) asked = start(sender, asking(TESSERA_SUBSCRIBERS, "news"));
    return false;
  });
}

void channels_wait_for_the_upgrade(Stage& stage) {
  ClientProcess& client = stage.client("score");
  const std::string large(1000, 'm');
  for (const tessera_request& request :
       {asking(TESSERA_SUBSCRIBE, "news"), asking(TESSERA_PUBLISH, "news", "small"),
        asking(TESSERA_PUBLISH, "news", large)})
    expect(call(stage, client, request).status == TESSERA_INVALID, "it is refused at level 4");
  expect(call(stage, client, asking(TESSERA_WATCH, "score")).status == TESSERA_OK, "a watch needs no level");
  stage.edit([](Spec& spec) { spec.level = kCollectionsLevel; });
  stage.await("the level is raised",
              [&] { return stage.view().level() == kCollectionsLevel && stage.view().active; });
  stage.world.run_for(1ms);
  const std::string position = subscribe(stage, client);
  publish(stage, client, "first");
  expect(listen_at_once(stage, client, position).messages == std::vector<std::string>{"first"},
         "only that arrives");
}

void only_living_subscribers_count(Stage& stage) {
  ClientProcess& asker = stage.client();
  ClientProcess& doomed = stage.client();
  ClientProcess& silent = stage.client();
  const auto count = [&] { return call(stage, asker, asking(TESSERA_SUBSCRIBERS, "news")).counter; };
  for (ClientProcess* each : {&doomed, &silent, &silent, &silent}) subscribe(stage, *each);
  subscribe(stage, asker, "news", TESSERA_SHARDED);
  expect(count() == 4, "each counts once it has its answer");
  call(stage, silent, asking(TESSERA_UNSUBSCRIBE, "news"));
  expect(count() == 3, "and no longer once it has left");
  stage.home().crash();
  stage.world.run_for(6s);
  expect(count() == 3, "a failover changes nothing");
  doomed.kill();
  cut_off(stage, silent, true);
  stage.world.run_for(5200ms);
  expect(count() == 0, "the dead and the silent do not count");
  cut_off(stage, silent, false);
  stage.world.run_for(4s);
  expect(count() == 2, "a client that comes back counts again");
  const std::string key = roster_key(roster_of("news"));
  const std::string roster = call(stage, asker, allow_hidden(step(TESSERA_GET, key))).value;
  expect(RosterLine::decode_all(roster).value().size() == 2, "the lines of the dead have gone");
}

}  // namespace

std::vector<Story> notice_stories() {
  Stage::Cast splits = kQuickFolding;
  splits.most_splits = 1;
  splits.region_bytes = 2 * kMiB;
  Stage::Cast old = kRoomy;
  old.level = kLowestServedLevel;
  return {
      {"ChannelsWaitForTheUpgrade", channels_wait_for_the_upgrade, old},
      {"AWatcherEndsWithTheLatestValue", a_watcher_ends_with_the_latest_value, splits},
      {"AWatchHearsATransactionWhoseClientDied", a_watch_hears_a_transaction_whose_client_died},
      {"AWatchDoesNotCallSilenceUnchanged", a_watch_does_not_call_silence_unchanged},
      {"WatchesRideOnATicksMessages", watches_ride_on_a_ticks_messages},
      {"MessagesOutlastFaults", messages_outlast_faults, kRoomy},
      {"APublishInDoubtArrivesOnce",
       a_publish_in_doubt_arrives_once,
       kRoomy,
       {"publish_is_repeated_blindly"}},
      {"ARefusedPublishNeverArrives", a_refused_publish_never_arrives, kRoomy, {"refused_publish_lands"}},
      {"SendersOfOneMessageKeepTheRingShort", senders_of_one_message_keep_the_ring_short, kRoomy},
      {"ASubscriberBehindThePagesIsTold", a_subscriber_that_falls_behind_is_told<40, 10>, kRoomy},
      {"ASubscriberBehindABodyIsTold",
       a_subscriber_that_falls_behind_is_told<1, 1000>,
       kRoomy,
       {"gone_body_is_empty"}},
      {"ABusyRingHidesNoLoss", a_busy_ring_hides_no_loss<0>, kRoomy, {"follower_starts_anywhere"}},
      {"ABusyRingHidesNoLossAtOnce", a_busy_ring_hides_no_loss<TESSERA_AT_ONCE>, kRoomy},
      {"ABusyRingHidesNoOther", a_busy_ring_hides_no_other, kRoomy, {"only_seats_are_followed"}},
      {"AResultHasOneLimitForAllRings", a_result_has_one_limit_for_all_rings, kRoomy},
      {"AListenAtOncePassesOtherChannels", a_listen_at_once_passes_other_channels, kRoomy},
      {"ALostRingIsNotTakenForItsSuccessor",
       a_lost_ring_is_not_taken_for_its_successor,
       kRoomy,
       {"follower_ignores_life"}},
      {"AnAcceptedLossEndsSubscriptions", an_accepted_loss_ends_subscriptions, kRoomy},
      {"OnlyLivingSubscribersCount",
       only_living_subscribers_count,
       kRoomy,
       {"the_dead_are_counted", "lapsed_pulse_goes_unnoticed"}},
  };
}

}  // namespace tessera::sim
