#include "follower/records.h"

#include "format/guard.h"

namespace tessera::backup {
namespace {

static_assert(sizeof(RequestId) == kIdBytes && sizeof(TransactionId) == kIdBytes);

Item item_of(const KeyContents& contents) {
  return {contents.present ? State::kPresent : State::kAbsent, contents.type, contents.expires_at_ms,
          contents.value};
}

}  // namespace

void add_record(BlockBuilder& block, SlotIndex slot, const Record& record) {
  const Guard guard = guard_of(record);
  Entry entry{record.key, item_of(contents_of(record, guard)), slot, record.version, record.request_ids};
  if (guard.intent && guard.intent->changes)
    entry.intent = {guard.intent->id.word, item_of(guard.intent->next)};
  std::string decisions;
  for (const Decision& decision : guard.decisions) decisions.append(bytes_of(decision.id));
  entry.decisions = decisions;
  block.add(entry);
}

}  // namespace tessera::backup
