// The gateway's parser must give the same commands however its input is cut up, and commands on a key must
// keep to the store's limits whatever their arguments.
#include "base/check.h"
#include "gateway/command/command.h"
#include "gateway/parse_all.h"
#include "gateway/resp/text.h"
#include "gateway/script/dialect.h"

using namespace tessera;  // NOLINT(google-build-using-namespace)

namespace {

void run(const gateway::OwnedArgs& owned, gateway::Cells& cells) {
  std::string text;
  gateway::Reply reply(text, gateway::Protocol::kResp2, gateway::kMaxReplyBytes);
  try {
    const gateway::Command& command = gateway::resolve(owned.view());
    if (!command.on_cells() || std::holds_alternative<gateway::Script>(command.run)) return;
    apply(command, owned.view().from(1), cells, nullptr, reply);
  } catch (const gateway::Refusal& refusal) {
    reply.error(refusal.what());
  } catch (const gateway::Overrun&) {
    return cells.release();
  }
  TESSERA_CHECK(text.ends_with("\r\n"), "a command gave no reply");
  TESSERA_CHECK(text[0] == '$' || text[0] == '*' || text.find('\n') == text.size() - 1,
                "a command gave two replies");
}

// Decodes what a cell would store as each type, so that decoding meets bytes that the input chose.
void check_stored(gateway::Cell& cell) {
  tessera_item item{};
  if (cell.store(item) != TESSERA_WRITE) return;
  TESSERA_CHECK(item.value.size <= TESSERA_MAX_VALUE_BYTES, "a value outgrew the limit");
  const auto hash = Collection::decode(Collection::Kind::kHash, view_of(item.value));
  const auto set = Collection::decode(Collection::Kind::kSet, view_of(item.value));
  TESSERA_CHECK(item.type != TESSERA_HASH || hash, "a hash cannot be read back");
  TESSERA_CHECK(item.type != TESSERA_SET || set, "a set cannot be read back");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr gateway::Limits kLimits{.word_bytes = 64, .command_bytes = 256, .words = 8};
  const Bytes input(reinterpret_cast<const char*>(data), size);
  const std::vector<gateway::Words> commands = parse_all(input, size, kLimits);
  TESSERA_CHECK(parse_all(input, 1 + size % 5, kLimits) == commands, "the cuts changed the commands");

  TESSERA_CHECK(gateway::with_glue(input).size() >= size, "the glue lost some of a script");

  gateway::Cells cells;
  std::vector<gateway::OwnedArgs> kept(commands.size());
  // Any word may be a key, and every key starts absent.
  for (size_t i = 0; i < commands.size(); ++i) {
    for (const std::string& word : commands[i]) {
      kept[i].add(word);
      cells.declare(word);
    }
  }
  for (size_t i = 0; i < commands.size(); ++i) {
    const gateway::Words& words = commands[i];
    run(kept[i], cells);
    if (gateway::glob_matches(words.front(), words.back())) {
      TESSERA_CHECK(words.back().starts_with(gateway::glob_prefix(words.front())),
                    "a scan would miss a match");
    }
  }
  for (size_t i = 0; i < cells.size(); ++i) check_stored(cells.at(i));
  return 0;
}
