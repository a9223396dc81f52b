#include "remote/headcount.h"

#include "format/directory.h"

namespace tessera {
namespace {

constexpr Duration kBetweenLooks = 1s;
constexpr Duration kRide = 200ms;
constexpr Duration kLongestCount = 2 * (kBetweenLooks + kRide);

// Marks those that it counts, so that none answers twice.
uint64_t count_own(Env& env, uint64_t incarnation, uint64_t caller) {
  uint64_t count = 0;
  for (Env::Connection& each : env.connections) {
    if (each.incarnation == incarnation && each.number < caller)
      count += std::exchange(each.counted_for, caller) != caller ? 1 : 0;
  }
  return count;
}

Task<> answer(Env& env, std::shared_ptr<Link> link) {
  JoinedWord seen;
  Round look(kRide);
  look.read(*link, kJoinedAt, mutable_bytes_of(seen));
  if (!co_await look) co_return;
  const uint64_t caller = seen.caller;
  const uint64_t count = count_own(env, link->welcome().incarnation, caller);
  for (bool added = count == 0; !added && seen.caller == caller;) {
    JoinedWord raised = seen;
    raised.counted += count;
    Word found;
    Round round;
    round.cas(*link, kJoinedAt, as_word(seen), as_word(raised), found);
    if (!co_await round) break;
    added = found == as_word(seen);
    seen = std::bit_cast<JoinedWord>(found);
  }
}

}  // namespace

Task<> answer_headcounts(Env& env, OpenLinks open_links, std::function<bool()> awaits_upgrade) {
  for (;;) {
    co_await sleep_for(env, kBetweenLooks);
    if (!awaits_upgrade()) co_return;
    TaskGroup answers(env);
    for (std::shared_ptr<Link>& link : open_links()) answers.spawn(answer(env, std::move(link)));
    co_await answers.join();
  }
}

Task<> answer_headcounts(Peers& peers, std::function<bool()> awaits_upgrade) {
  const auto open_links = [&peers] {
    std::vector<std::shared_ptr<Link>> links;
    peers.for_each([&](Peer& peer) {
      if (peer.current() != nullptr && peer.current()->open()) links.push_back(peer.shared_link());
    });
    return links;
  };
  return answer_headcounts(peers.sender().env, open_links, std::move(awaits_upgrade));
}

Task<std::optional<uint64_t>> count_strangers(Env& env, Link& link) {
  JoinedWord word;
  Round opening;
  opening.read(link, kJoinedAt, mutable_bytes_of(word));
  if (!co_await opening) co_return std::nullopt;
  if (word.at_ms == 0) co_return 0;  // No shard has ever used it, and the first needs the word to be zero.
  const wire::Welcome& welcome = link.welcome();
  const uint64_t others = welcome.load.connections - 1;
  word = {.at_ms = word.at_ms,
          .counted = count_own(env, welcome.incarnation, welcome.connection),
          .caller = welcome.connection};
  link.write(kJoinedAt, bytes_of(word));
  uint64_t counted = 0;
  // Another command may begin a count of its own, which ends this one.
  for (const Time end = env.now() + kLongestCount; counted < others && env.now() < end;) {
    co_await sleep_for(env, 20ms);
    Round round;
    round.read(link, kJoinedAt, mutable_bytes_of(word));
    if (!co_await round) co_return std::nullopt;
    if (word.caller == welcome.connection) counted = word.counted;
  }
  co_return others - std::min(others, counted);
}

}  // namespace tessera
