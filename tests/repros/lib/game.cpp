// A game that checks every answer. It prints what went wrong as JSON.
//
//   game load COUNT          Stores that many items. Some have an expiry, and some a request id.
//   game verify COUNT        Reads them all, and repeats the puts that had an id.
//   game play COUNT NAME     Ticks 20 times a second until its input ends. It prints a line once it has
//   begun.
#include <poll.h>

#include <iostream>
#include <random>
#include <tessera/tessera.hpp>

namespace {

using tessera::Answer;
using tessera::Request;
using Clock = std::chrono::steady_clock;

constexpr int64_t kFarAheadMs = 4'000'000'000'000;
constexpr size_t kBatch = 4000;

struct Totals {
  uint64_t requests = 0;
  uint64_t failed = 0;
  uint64_t wrong = 0;
  uint64_t added = 0;
  double longest_s = 0;
  std::string first_failure;

  void note(const Answer& answer, bool is_right) {
    ++requests;
    const bool answered = answer.found() || answer.absent();
    wrong += answered && !is_right ? 1 : 0;
    if (!answered && failed++ == 0) first_failure = answer.message;
  }
};

struct Item {
  explicit Item(uint64_t n)
      : key("item:" + std::to_string(n)),
        value(key + std::string(n % 100, static_cast<char>(n))),
        expires_at_ms(n % 3 == 0 ? kFarAheadMs + static_cast<int64_t>(n) : 0),
        has_id(n % 10 == 0) {}

  Request put(std::string_view bytes) const {
    Request request = Request::put(key, bytes);
    if (expires_at_ms != 0) request.expire_at(expires_at_ms);
    return has_id ? request.request_id(key) : request;
  }
  bool is_in(const Answer& answer) const {
    return answer.value == value && answer.expires_at_ms == expires_at_ms;
  }

  std::string key;
  std::string value;
  int64_t expires_at_ms;
  bool has_id;
};

void load_or_verify(tessera::Client& client, uint64_t count, bool loads, Totals& totals) {
  for (uint64_t first = 0; first < count; first += kBatch) {
    std::vector<Item> items;
    for (uint64_t n = first; n < std::min(count, first + kBatch); ++n) items.emplace_back(n);
    std::vector<Request> puts;
    std::vector<Request> gets;
    for (const Item& item : items) {
      if (loads || item.has_id) puts.push_back(item.put(loads ? std::string_view(item.value) : "again"));
      if (!loads) gets.push_back(Request::get(item.key));
    }
    for (const Answer& answer : client.call_all(puts)) totals.note(answer, loads || answer.repeated);
    const std::vector<Answer> answers = client.call_all(gets);
    for (size_t i = 0; i < answers.size(); ++i) totals.note(answers[i], items[i].is_in(answers[i]));
  }
}

// Each tick reads items and half of this game's own keys, writes or deletes the other half, and adds to a
// counter that all games share.
class Game {
 public:
  Game(tessera::Client& client, uint64_t items, std::string name, Totals& totals)
      : client_(client), items_(items), name_(std::move(name)), totals_(totals) {}

  void tick(uint64_t number) {
    std::vector<Item> items;
    while (items.size() < 200) items.emplace_back(random_() % items_);
    const std::string id = name_ + ":" + std::to_string(number);
    const std::string purse = "gold:" + std::to_string(number % kPurses);
    std::vector<Request> requests{Request::increment(purse).request_id(id)};
    for (const Item& item : items) requests.push_back(Request::get(item.key));
    std::array<std::string, kOwnKeys> keys;
    for (size_t i = 0; i < kOwnKeys; ++i) {
      keys[i] = name_ + ":" + std::to_string(i);
      const bool writes = i % 2 == number % 2;
      if (writes) own_[i] = random_() % 4 == 0 ? "" : id + std::string(1200, 'x');
      requests.push_back(!writes           ? Request::get(keys[i])
                         : own_[i].empty() ? Request::erase(keys[i])
                                           : Request::put(keys[i], own_[i]));
    }
    const auto began = Clock::now();
    const std::vector<Answer> answers = client_.call_all(requests);
    totals_.longest_s =
        std::max(totals_.longest_s, std::chrono::duration<double>(Clock::now() - began).count());
    int64_t& gold = gold_[number % kPurses];
    totals_.note(answers[0], answers[0].repeated || answers[0].counter > gold);
    gold = std::max(gold, answers[0].counter);
    totals_.added += answers[0].found() ? 1 : 0;
    for (size_t i = 0; i < items.size(); ++i) totals_.note(answers[1 + i], items[i].is_in(answers[1 + i]));
    for (size_t i = 0; i < kOwnKeys; ++i) {
      const Answer& answer = answers[1 + items.size() + i];
      totals_.note(answer, i % 2 == number % 2 || answer.value == own_[i]);
    }
  }

 private:
  static constexpr size_t kOwnKeys = 80;
  static constexpr size_t kPurses = 16;  // One would have to remember too many request ids.

  tessera::Client& client_;
  uint64_t items_;
  std::string name_;
  Totals& totals_;
  std::mt19937_64 random_{std::random_device()()};
  std::array<std::string, kOwnKeys> own_;  // Empty while the key is absent.
  std::array<int64_t, kPurses> gold_{};
};

}  // namespace

int main(int /*argc*/, char** argv) {
  tessera::Client client;
  Totals totals;
  const std::string verb = argv[1];
  if (verb == "play") {
    Game game(client, std::stoull(argv[2]), argv[3], totals);
    game.tick(0);
    std::cout << "playing\n" << std::flush;
    pollfd input{.fd = 0, .events = POLLIN};
    for (uint64_t number = 1; ::poll(&input, 1, 50) == 0; ++number) game.tick(number);
  } else {
    load_or_verify(client, std::stoull(argv[2]), verb == "load", totals);
  }
  if (totals.failed != 0) std::cerr << "first failure: " << totals.first_failure << '\n';
  std::cout << R"({"requests":)" << totals.requests << R"(,"failed":)" << totals.failed << R"(,"wrong":)"
            << totals.wrong << R"(,"added":)" << totals.added << R"(,"longest_s":)" << totals.longest_s
            << "}\n";
}
