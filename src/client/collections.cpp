#include "client/collections.h"

#include "client/engine/engine.h"
#include "client/pages/pages.h"
#include "client/transaction/transactions.h"
#include "client/write/plan.h"
#include "collection/packed.h"

namespace tessera {
namespace {

Task<Cause> rehearse(Submission& request, const Reading& found, Pages& pages, Cause& verdict) {
  const auto call_function = [&] {
    tessera_item item = item_of(found.contents, found.version, {});
    request.update(request.update_context, &item);
  };
  const Cause cause = co_await pages.run_on_snapshot(call_function, request.deadline);
  verdict = found.contents.present ? Cause{} : kAbsent;
  request.page->reply = found.contents.value;
  request.result.counter = found.contents.type;
  co_return cause;
}

}  // namespace

CommandEffect run_command(const Submission& request, const KeyContents& contents, Pages& pages) {
  collection::Holder holder(contents.present, contents.type, contents.value, {&pages.cache(), request.key()});
  if (const char* refusal =
          collection::run_packed(request.key(), request.value(), holder, request.delta, reply_of(request)))
    return {{TESSERA_INVALID, refusal}};
  if (!holder.change) return {};
  return {{}, true, static_cast<uint8_t>(holder.change->type), std::move(holder.change->head)};
}

Task<Cause> read_contents(const Submission& request, const KeyContents& contents, Pages& pages, Time deadline,
                          Cause& verdict) {
  return pages.run_on_snapshot([&] { verdict = run_command(request, contents, pages).cause; }, deadline);
}

Task<> read_collection(Engine& engine, std::unique_ptr<Submission> request) {
  const std::array key{request->key()};
  Cause cause{kLacksPages};
  Cause verdict;
  for (Readings readings; cause.status == kLacksPages;) {
    co_await engine.transactions().resolver().read_all(key, {request->deadline}, readings);
    const Reading& found = readings.front();
    cause = found.cause;
    if (cause.status != TESSERA_OK) break;
    cause = co_await (request->update != nullptr ? rehearse(*request, found, engine.pages(), verdict)
                                                 : read_contents(*request, found.contents, engine.pages(),
                                                                 request->deadline, verdict));
    request->result.version = found.version;
    request->result.expires_at_ms = found.contents.present ? found.contents.expires_at_ms : 0;
  }
  engine.finish(*request.release(), cause.status == TESSERA_OK ? verdict : cause, false);
}

}  // namespace tessera
