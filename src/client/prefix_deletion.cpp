#include "client/prefix_deletion.h"

#include "base/check.h"
#include "client/counter.h"
#include "client/request.h"
#include "client/transaction/role.h"

namespace tessera {
namespace {

tessera_action erase_part_or_value(void* context, tessera_item* item) {
  return item->reserved_type == TESSERA_STRING && erase_part(context, item) == TESSERA_WRITE ? TESSERA_WRITE
                                                                                             : TESSERA_REMOVE;
}

}  // namespace

Task<> delete_page(Engine& engine, Cluster& cluster, std::unique_ptr<Submission> request) {
  const auto& entries = request->page->entries;
  const RequestBudget::Breadth breadth(engine.budget(), 1 + entries.size());
  Countdown countdown{entries.size(), Signal(cluster.env())};
  std::vector<Errand> errands(entries.size(), {&countdown});
  std::string emptied_part;  // Each plan copies it at once.
  for (size_t i = 0; i < entries.size(); ++i) {
    const Bytes key = bytes(entries[i].key);
    const bool may_have_tags = is_named_like_a_part(key) && !TESSERA_MUTANT(prefix_drops_tags);
    std::unique_ptr<Submission> write = engine.make_errand(may_have_tags ? TESSERA_UPDATE : TESSERA_DELETE,
                                                           key, request->deadline, errands[i]);
    if (may_have_tags) {
      write->update = erase_part_or_value;
      write->update_context = &emptied_part;
      write->keeps_expiry = write->only_empties = write->is_own = true;
    }
    engine.start(std::move(write));
  }
  if (countdown.left > 0) co_await countdown.zero.wait();
  Cause cause;
  request->result = {.tag = request->result.tag, .message = ""};
  for (const Errand& errand : errands) {
    request->result.counter += errand.cause.status == TESSERA_OK ? 1 : 0;
    if (errand.cause.status > TESSERA_ABSENT) cause = {TESSERA_UNKNOWN, errand.cause.message};
  }
  engine.finish(*request.release(), cause, false);
}

}  // namespace tessera
