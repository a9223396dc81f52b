#include "gateway/execute/errand.h"

namespace tessera::gateway {

void Errand::send(const tessera_request& request, Backend& backend, WriteTable& table) {
  request_ = request;
  table_ = &table;
  deadline = backend.env().now() + (request.timeout_ms * 1ms);
  batch_.leave_thread();
  backend.courier().send(*this, std::hash<Bytes>()(batch_.key()));
}

tessera_request Errand::request(Account& memory) {
  batch_.enter_thread(memory);
  return request_;
}

// Only the client that has left a write in doubt can settle it.
void Errand::on_written(const tessera_result& result, Backend& writer) {
  if (result.status == TESSERA_UNKNOWN) writer.settle(batch_.key(), *table_);
  batch_.leave_thread();
}

void Errand::on_end(const tessera_result& result) {
  batch_.return_to_session();
  waiter_.on_result(result);
}

}  // namespace tessera::gateway
