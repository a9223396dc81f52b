#include "client/transaction/batch.h"

#include "client/results.h"

namespace tessera {

std::unique_ptr<Submission> make_submission(Host& host, tessera_op op, Bytes key, Bytes value) {
  return std::make_unique<Submission>(op, 0, Record{.key = key, .value = value},
                                      KeyHash(key, host.cluster().geometry().hash_seed));
}

void Batch::get(Bytes key) { add(make_submission(host_, TESSERA_GET, key)); }

void Batch::write(Bytes key, Role role, const Attempt& attempt) {
  write(make_submission(host_, TESSERA_TRANSACTION, key), role, attempt);
}

void Batch::write(std::unique_ptr<Submission> request, Role role, const Attempt& attempt) {
  request->role = role;
  request->attempt = &attempt;
  add(std::move(request));
}

void Batch::add(std::unique_ptr<Submission> request) {
  request->result.tag = ended_.size();
  request->observer = this;
  request->submitted = began_;
  request->deadline = deadline_;
  ended_.emplace_back();
  ++running_;
  host_.start(std::move(request));
}

void Batch::on_end(std::unique_ptr<Submission> request) {
  const uint64_t index = request->result.tag;
  if (running_ == 1 && is_write(request->op) && request->result.status == TESSERA_OK)
    host_.patience.note_write(request->submitted, host_.env().now());
  if (request->found && ended_.size() > 1) keep_within_memory(*request);
  ended_[index] = std::move(request);
  if (--running_ == 0) all_ended_.notify();
}

// The engine bounds the records that are being fetched, but a batch keeps each until it has them all.
void Batch::keep_within_memory(Submission& get) {
  constexpr Cause kTooLarge{TESSERA_INVALID,
                            "the values of the keys are more than this client may hold at once"};
  constexpr Cause kNoRoom{TESSERA_UNAVAILABLE,
                          "other transactions hold all the memory that this client may use"};
  const uint64_t bytes = get.found->record.size();
  const uint64_t most = host_.cluster().settings().max_in_flight_bytes;
  if (bytes < kLargeAnswerBytes) return;
  wanted_bytes_ += bytes;
  if (host_.read_bytes + bytes <= most) {
    host_.read_bytes += bytes;
    read_bytes_ += bytes;
    return;
  }
  get.found.reset();
  get.answer = {};
  get.result = {.tag = get.result.tag};
  get.end(wanted_bytes_ > most ? kTooLarge : kNoRoom);
}

Task<> Batch::join() {
  while (running_ > 0) co_await all_ended_.wait();
}

bool Batch::all_applied() const {
  return std::ranges::all_of(ended_,
                             [](const auto& request) { return request->result.status == TESSERA_OK; });
}

}  // namespace tessera
