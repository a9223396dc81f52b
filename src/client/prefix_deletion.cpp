#include "client/prefix_deletion.h"

#include "client/request.h"
#include "client/transaction/role.h"

namespace tessera {

Task<> delete_page(Engine& engine, Cluster& cluster, std::unique_ptr<Submission> request) {
  const auto& entries = request->page->entries;
  const RequestBudget::Breadth breadth(engine.budget(), 1 + entries.size());
  Countdown countdown{entries.size(), Signal(cluster.env())};
  std::vector<Errand> errands(entries.size(), {&countdown});
  for (size_t i = 0; i < entries.size(); ++i)
    engine.start(engine.make_errand(TESSERA_DELETE, bytes(entries[i].key), request->deadline, errands[i]));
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
