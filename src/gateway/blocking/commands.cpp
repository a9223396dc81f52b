#include "gateway/blocking/commands.h"

#include <array>

#include "words/text.h"

namespace tessera::gateway {
namespace {

using collection::KeyPlaces;

std::optional<Duration> timeout_argument(Bytes word) {
  constexpr long double kCentury = 100.0L * 365 * 24 * 3600;
  const std::optional<long double> seconds = parse_float(word);
  if (!seconds) throw Refusal("ERR timeout is not a float or out of range");
  if (*seconds < 0) throw Refusal("ERR timeout is negative");
  if (*seconds * 1000 > INT64_MAX) throw Refusal("ERR timeout is out of range");
  if (*seconds == 0 || *seconds > kCentury) return std::nullopt;
  return std::chrono::ceil<Duration>(std::chrono::duration<long double>(*seconds));
}

const collection::Command& named(Bytes name) { return *find_command(name)->shared; }

// Turns the reply of an LMPOP or a ZMPOP of one element into one array.
class FlatSink final : public collection::Sink {
 public:
  FlatSink(collection::Sink& to, size_t words) : to_(to), words_(words) {}

  void ok() override { to_.ok(); }
  void null() override { to_.null(); }
  void null_array() override { to_.null_array(); }
  void integer(int64_t value) override { to_.integer(value); }
  void score(double value) override { to_.score(value); }
  void bulk(Bytes value) override { to_.bulk(value); }
  void array(size_t /*count*/) override {
    if (words_ != 0) to_.array(std::exchange(words_, 0));
  }
  void set(size_t /*count*/) override {}
  void map(size_t /*pairs*/) override {}
  void pairs(size_t /*count*/) override {}
  void pair() override {}

 private:
  collection::Sink& to_;
  size_t words_;
};

Args without_last(Args args) { return args.from(0, args.size() - 1); }

template <tessera_type Type, bool First>
void pop_one(const collection::Call& call) {
  constexpr bool kOfList = Type == TESSERA_LIST;
  timeout_argument(call.args[call.args.size() - 1]);
  OwnedArgs words;
  words.add(std::to_string(call.keys.size()));
  words.add(without_last(call.args));
  words.add(kOfList ? (First ? "left" : "right") : (First ? "min" : "max"));
  FlatSink flat(call.reply, kOfList ? 2 : 3);
  named(kOfList ? "lmpop" : "zmpop").run({words.view(), call.keys, flat, call.random});
}

template <tessera_type Type>
void pop_many(const collection::Call& call) {
  timeout_argument(call.args[0]);
  named(Type == TESSERA_LIST ? "lmpop" : "zmpop")
      .run({call.args.from(1), call.keys, call.reply, call.random});
}

void move(const collection::Call& call) {
  timeout_argument(call.args[call.args.size() - 1]);
  named(call.args.size() == 3 ? "rpoplpush" : "lmove")
      .run({without_last(call.args), call.keys, call.reply, call.random});
}

KeyPlaces all_but_last(Args args) { return {0, args.size() - 1}; }
KeyPlaces first_two(Args /*args*/) { return {0, 2}; }
KeyPlaces counted(Args args) { return {2, named("lmpop").find_keys(args.from(1)).count}; }

constexpr auto kPops = collection::Command::Effect::kAccumulates;
constexpr auto kShared = std::to_array<collection::Command>({
    {"blpop", -3, pop_one<TESSERA_LIST, true>, kPops, all_but_last},
    {"brpop", -3, pop_one<TESSERA_LIST, false>, kPops, all_but_last},
    {"blmpop", -5, pop_many<TESSERA_LIST>, kPops, counted},
    {"blmove", 6, move, kPops, first_two},
    {"brpoplpush", 4, move, kPops, first_two},
    {"bzpopmin", -3, pop_one<TESSERA_SORTED_SET, true>, kPops, all_but_last},
    {"bzpopmax", -3, pop_one<TESSERA_SORTED_SET, false>, kPops, all_but_last},
    {"bzmpop", -5, pop_many<TESSERA_SORTED_SET>, kPops, counted},
});

constexpr auto kCommands = [] {
  std::array<Command, kShared.size()> commands{};
  for (size_t i = 0; i < commands.size(); ++i) {
    commands[i] = {.name = kShared[i].name,
                   .arity = kShared[i].arity,
                   .run = OnCells{},
                   .flags = Command::kWrites | Command::kClaims | Command::kAccumulates,
                   .shared = &kShared[i]};
  }
  return commands;
}();

}  // namespace

std::span<const Command> blocking_commands() { return kCommands; }

bool blocks(const Command& command) {
  return std::less_equal()(kCommands.data(), &command) && std::less_equal()(&command, &kCommands.back());
}

Wish::Wish(const Command& command, Args its_args)
    : args(its_args), type(command.name.starts_with("bz") ? TESSERA_SORTED_SET : TESSERA_LIST) {
  const KeyPlaces keys = command.shared->find_keys(args);
  first_source_ = keys.first;
  sources = args.from(keys.first, command.shared->run == move ? 1 : keys.count);
  timeout = timeout_argument(args[keys.first == 0 ? args.size() - 1 : 0]);
}

OwnedArgs Wish::for_first_source() const {
  OwnedArgs words;
  if (first_source_ > 0) {
    words.add(args[0]);
    words.add("1");
  }
  words.add(sources[0]);
  words.add(args.from(first_source_ + sources.size()));
  return words;
}

}  // namespace tessera::gateway
