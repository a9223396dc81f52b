// The gateway's parser must give the same commands however its input is cut up, and commands on a key must
// keep to the store's limits whatever their arguments.
#include "base/check.h"
#include "gateway/command/command.h"
#include "gateway/parse_all.h"
#include "gateway/resp/text.h"

using namespace tessera;  // NOLINT(google-build-using-namespace)

namespace {

bool is_one_reply(Bytes text) {
  for (int64_t awaited = 1; awaited > 0; --awaited) {
    const size_t end = text.find("\r\n");
    if (end == Bytes::npos || text.find('\n') != end + 1) return false;
    const char type = text[0];
    const int64_t count = type == '*' || type == '$' ? std::stoll(std::string(text.substr(1, end))) : -1;
    text.remove_prefix(end + 2);
    if (count < 0) continue;
    if (type == '*') {
      awaited += count;
    } else {
      if (std::cmp_less(text.size(), count) || !text.substr(count).starts_with("\r\n")) return false;
      text.remove_prefix(count + 2);
    }
  }
  return text.empty();
}

void run(const gateway::Words& words, gateway::Cell& cell, gateway::OwnedArgs& owned) {
  for (const std::string& word : words) owned.add(word);
  std::string text;
  gateway::Reply reply(text, gateway::Protocol::kResp2);
  const gateway::Envelope envelope(owned.view());
  try {
    const gateway::Command& command = gateway::resolve(envelope, false);
    const gateway::Args args = envelope.words.from(1);
    if (!std::holds_alternative<gateway::OnCell>(command.run)) return;
    apply(command, args.from(0, command.stride(args)), cell, reply);
  } catch (const gateway::Refusal& refusal) {
    reply.error(refusal.what());
  }
  TESSERA_CHECK(is_one_reply(text), "a command did not give exactly one reply");
  TESSERA_CHECK(!cell.holds(ValueType::kString) || cell.value().size() <= TESSERA_MAX_VALUE_BYTES,
                "a value outgrew the limit");
}

// Another client may have stored anything as a hash or a set.
void decode(ValueType type, Bytes body) {
  const std::optional<Collection> collection = Collection::decode(type, body);
  if (!collection) return;
  for (const auto& [name, value] : *collection)
    TESSERA_CHECK(collection->find(name) == value, "an entry is out of place");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr gateway::Limits kLimits{.word_bytes = 64, .command_bytes = 256, .words = 8};
  const Bytes input(reinterpret_cast<const char*>(data), size);
  const std::vector<gateway::Words> commands = parse_all(input, size, kLimits);
  TESSERA_CHECK(parse_all(input, 1 + size % 5, kLimits) == commands, "the cuts changed the commands");

  for (const ValueType type : {ValueType::kHash, ValueType::kSet}) decode(type, input);

  gateway::Cell cell;
  cell.load("k", tessera_item{.earliest_ms = 1, .latest_ms = 1});
  std::vector<gateway::OwnedArgs> kept(commands.size());  // The cell may point into any of them.
  for (size_t i = 0; i < commands.size(); ++i) {
    const gateway::Words& words = commands[i];
    run(words, cell, kept[i]);
    if (gateway::glob_matches(words.front(), words.back())) {
      TESSERA_CHECK(words.back().starts_with(gateway::glob_prefix(words.front())),
                    "a scan would miss a match");
    }
  }
  return 0;
}
