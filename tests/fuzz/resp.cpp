// The gateway's parser must give the same commands however its input is cut up, and commands on a key must
// keep to the store's limits whatever their arguments.
#include "base/check.h"
#include "gateway/command/command.h"
#include "gateway/parse_all.h"
#include "words/text.h"

using namespace tessera;  // NOLINT(google-build-using-namespace)

namespace {

Bytes after_one_reply(Bytes text) {
  for (int64_t due = 1; due > 0; --due) {
    const Bytes line = text.substr(0, text.find('\n') + 1);
    TESSERA_CHECK(line.ends_with("\r\n"), "a command gave no reply, or part of one");
    text.remove_prefix(line.size());
    const int64_t count = parse_integer(line.substr(1, line.size() - 3)).value_or(-1);
    if (line[0] == '*' && count > 0) due += count;
    if (line[0] != '$' || count < 0) continue;
    TESSERA_CHECK(text.substr(count, 2) == "\r\n", "a string has the wrong length");
    text.remove_prefix(count + 2);
  }
  return text;
}

void run(const gateway::Words& words, gateway::Cell& cell, OwnedArgs& owned) {
  for (const std::string& word : words) owned.add(word);
  std::string text;
  gateway::Reply reply(text, gateway::Protocol::kResp2);
  const gateway::Envelope envelope(owned.view());
  try {
    const gateway::Command& command = gateway::resolve(envelope, false);
    const Args args = envelope.words.from(1);
    TESSERA_CHECK(!envelope.id || command.keys_in(args).size() <= TESSERA_MAX_TRANSACTION_KEYS,
                  "a request id was given to more keys than a transaction holds");
    if (!command.on_each_key()) return;
    apply(command, args.from(0, command.stride(args)), cell, reply);
  } catch (const CommandError& refusal) {
    reply.error(refusal.what());
  }
  TESSERA_CHECK(after_one_reply(text).empty(), "a command gave two replies");
  TESSERA_CHECK(cell.stored().size() <= TESSERA_MAX_VALUE_BYTES, "a value outgrew the limit");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr gateway::Limits kLimits{.word_bytes = 64, .command_bytes = 256, .words = 8};
  const Bytes input(reinterpret_cast<const char*>(data), size);
  const std::vector<gateway::Words> commands = parse_all(input, size, kLimits);
  TESSERA_CHECK(parse_all(input, 1 + size % 5, kLimits) == commands, "the cuts changed the commands");

  gateway::Cell cell;
  cell.load(tessera_item{.earliest_ms = 1, .latest_ms = 1});
  std::vector<OwnedArgs> kept(commands.size());  // The cell may point into any of them.
  for (size_t i = 0; i < commands.size(); ++i) {
    const gateway::Words& words = commands[i];
    run(words, cell, kept[i]);
    if (glob_matches(words.front(), words.back())) {
      TESSERA_CHECK(words.back().starts_with(glob_prefix(words.front())), "a scan would miss a match");
    }
  }
  return 0;
}
