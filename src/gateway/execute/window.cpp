#include "gateway/execute/window.h"

#include "format/own_pages.h"
#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMaxOperations = 256;
constexpr size_t kWindowBytes = 8 * kMiB;
// A value's size is not known until it arrives, so reads are admitted by the size of recent ones. The least
// that is assumed caps them at 128 at a time.
constexpr size_t kLeastExpectedBytes = 64 * kKiB;

// Finished operations, kept for the memory of their strings.
class Spares {
 public:
  std::unique_ptr<Operation> take() {
    if (spares_.empty()) return std::make_unique<Operation>();
    std::unique_ptr<Operation> operation = std::move(spares_.back());
    spares_.pop_back();
    return operation;
  }

  void give_back(std::unique_ptr<Operation> operation) {
    const size_t bytes = operation->args.bytes() + operation->batch.reply_capacity();
    if (bytes <= 4 * kKiB && spares_.size() < 4096) spares_.push_back(std::move(operation));
  }

 private:
  std::vector<std::unique_ptr<Operation>> spares_;
};

thread_local Spares spares;

bool fits_a_transaction(const Command& command, Args args) {
  return command.keys_in(args).size() <= TESSERA_MAX_TRANSACTION_KEYS &&
         args.total_bytes() <= Batch::kMaxTransactionBytes;
}

}  // namespace

void Operation::on_result(const tessera_result& result) {
  window->session_.channel.observe(result, submitted_at);
  bool behind_put_off = false;  // Reads of one key keep their order.
  for (Operation* each = this; each != nullptr; each = std::exchange(each->follower, nullptr)) {
    window->finish(*each, result, behind_put_off ? 0 : window->room_for_answer(*each));
    if (each->batch.lacked_pages() && !behind_put_off) return window->fetch_pages(*each);
    behind_put_off = behind_put_off || (each->batch.lacked_memory() && window->may_put_off(*each));
    if (behind_put_off) {
      window->put_off(*each);
    } else if (each->batch.lacked_memory()) {
      window->session_.channel.observe_shortage();
    }
  }
}

Window::Window(Session& session, Timer& wake)
    : session_(session),
      wake_(wake),
      order_(session.shared.settings.unordered ? make_key_order() : make_redis_order()),
      joined_(session.memory) {}

bool Window::has_room() const {
  if (queue_.empty()) return true;
  return queue_.size() < kMaxOperations && put_off_ == 0 && !session_.memory.is_short() &&
         command_bytes_ + reply_bytes_ + fetching_ * expected_value_bytes_ < kWindowBytes;
}

const char* Window::refusal(const Command& command, Args args) const {
  if (command.join != Join::kOk || session_.shared.settings.unordered || fits_a_transaction(command, args))
    return nullptr;
  return "ERR not applied: an MSET takes effect at one instant, so it has at most 128 keys and 8 MiB; send a "
         "pipeline of SETs";
}

bool Window::is_whole(const Command& command, Args args) const {
  const size_t keys = command.keys_in(args).size();
  if (keys <= 1 || command.join == Join::kNone || !session_.request_id.empty()) return keys > 1;
  return fits_a_transaction(command, args);
}

bool Window::start(const Command& command, Args args) {
  const bool is_taken =
      is_whole(command, args) ? start_whole(command, args) : start_key_by_key(command, args);
  if (is_taken) whole_.reset();
  return is_taken;
}

bool Window::start_whole(const Command& command, Args args) {
  if (!whole_ && !queue_.empty()) return false;
  if (!whole_) whole_ = std::make_unique<Whole>(Call{&command, args}, session_, wake_);
  if (!whole_->solo.advance()) {
    if (!whole_->solo.has_begun()) whole_.reset();
    return false;
  }
  if (whole_->batch.may_go_key_by_key()) return start_key_by_key(command, args);
  whole_->batch.retire(session_.output);
  return true;
}

bool Window::start_key_by_key(const Command& command, Args args) {
  if (next_arg_ == 0 && !queue_.empty() && !order_->may_overlap(command, args, queue_)) return false;
  // An earlier EVAL loads its script only when its key has arrived.
  if (!queue_.empty() && lacks_script(command, args, session_)) return false;
  const size_t stride = command.stride(args);
  // A read that has failed needs no more values. Its last key still goes, and ends its reply.
  if (next_arg_ > 0 && joined_.has_failed() && !command.has(Command::kWrites) &&
      std::ranges::none_of(queue_, [](const auto& each) { return each->last; }))
    next_arg_ = args.size() - stride;
  for (; next_arg_ < args.size(); next_arg_ += stride) {
    if (!has_room()) {
      session_.ledger.leave_place();  // Its client may never read the replies that take the room.
      return false;
    }
    if (!start_key(command, args.from(next_arg_, stride), next_arg_ + stride == args.size())) return false;
  }
  next_arg_ = 0;
  return true;
}

bool Window::start_key(const Command& command, Args args, bool last) {
  std::unique_ptr<Operation> operation = spares.take();
  operation->window = this;
  operation->command = &command;
  operation->last = last;
  operation->whole = last && next_arg_ == 0;
  operation->args.assign(args);
  operation->batch.reset(session_, Batch::Form::kOneKey, {&command, operation->args.view()});
  operation->arrival = arrival_;
  operation->follower = nullptr;
  tessera_request request = operation->batch.request();
  operation->fetches = request.op == TESSERA_GET || request.op == TESSERA_UPDATE;

  const auto [may_start, leader] = choose_thread(*operation, request)
                                       ? order_->admit(*operation, request, queue_)
                                       : Order::Admission{false};
  tessera_status status = TESSERA_OK;
  const Footprint& footprint = operation->batch.footprint();
  if (may_start && leader == nullptr)
    status = session_.channel.submit(request, *operation, &footprint,
                                     operation->is_errand ? &operation->errand : nullptr);
  if (status == TESSERA_BUSY) session_.channel.await_room(wake_);
  if (!may_start || status == TESSERA_BUSY) {
    spares.give_back(std::move(operation));
    return false;
  }
  if (leader != nullptr) leader->follower = operation.get();
  if (footprint.writes()) operation->flight = session_.ledger.follow();
  operation->reply_bytes = 0;
  writes_ += next_arg_ == 0 && operation->batch.is_guarded() ? 1 : 0;
  command_bytes_ += operation->args.bytes();
  note_running(*operation);
  if (status != TESSERA_OK) finish(*operation, session_.channel.refusal());
  queue_.push_back(std::move(operation));
  return true;
}

// Returns false if it has to wait. Only one thread's client keeps a key's writes in order, so those that
// overlap go the same way. Plain puts do not fight over a key.
bool Window::choose_thread(Operation& operation, const tessera_request& request) const {
  const bool may_travel = operation.whole && operation.batch.may_travel();
  if (running_ > 0) {
    operation.is_errand = queue_.back()->is_errand;
    return may_travel || !operation.is_errand;
  }
  operation.is_errand = may_travel && request.op == TESSERA_UPDATE && session_.rivalry.is_contended() &&
                        !session_.shared.settings.unordered && !session_.memory.is_short() &&
                        !session_.channel.owns(operation.batch.key());
  return true;
}

bool Window::read_again(Operation& operation) {
  if (running_ > 0 && fetching_ * expected_value_bytes_ >= kWindowBytes) return false;
  tessera_request request = Request::get(operation.batch.key()).if_changed(operation.version);
  const tessera_status status = session_.channel.submit(request, operation);
  if (status == TESSERA_BUSY) {
    session_.channel.await_room(wake_);
    return false;
  }
  put_off_ -= std::exchange(operation.put_off, false) ? 1 : 0;
  note_running(operation);
  if (status != TESSERA_OK) finish(operation, session_.channel.refusal());
  return true;
}

void Window::note_running(Operation& operation) {
  operation.done = false;
  operation.submitted_at = woken_at_;
  ++running_;
  fetching_ += operation.fetches ? 1 : 0;
  order_->on_sent(operation);
}

void Window::finish(Operation& operation, const tessera_result& result, size_t room) {
  if (order_->on_result(operation, result)) operation.batch.finish(result, room);
  if (operation.batch.writes()) {
    if (running_ == 1 && !failed(result.status))
      session_.shared.runs.note_single_write(session_.channel.env().now() - operation.submitted_at);
    operation.flight.reset();
  }
  operation.done = true;
  --running_;
  const size_t reply_bytes = operation.batch.replies().size();
  if (operation.fetches) {
    --fetching_;
    expected_value_bytes_ =
        std::max({kLeastExpectedBytes, expected_value_bytes_ / 2, result.value.size, reply_bytes});
  }
  reply_bytes_ += reply_bytes - std::exchange(operation.reply_bytes, reply_bytes);
  wake_.soon();
}

// The reads that share its answer go on waiting with it.
void Window::fetch_pages(Operation& operation) {
  const auto rehearse_all = [](void* first, tessera_item* item) {
    for (auto* each = static_cast<Operation*>(first); each != nullptr; each = each->follower)
      each->batch.rehearse(*item);
    return TESSERA_KEEP;
  };
  tessera_request request = rehearsal_of(c_bytes(operation.batch.key()), rehearse_all, &operation);
  const Time submitted_at = operation.submitted_at;
  const Duration left = submitted_at + session_.shared.settings.timeout() - session_.channel.env().now();
  request.timeout_ms = std::max<int64_t>(left / 1ms, 1);
  operation.version = {};
  note_running(operation);
  operation.submitted_at = submitted_at;
  if (left <= 0ns || session_.channel.backend().submit(request, operation) != TESSERA_OK)
    operation.on_result(
        {.status = TESSERA_UNAVAILABLE, .message = "the collection's pages were not fetched in time"});
}

bool Window::may_put_off(const Operation& operation) const {
  return !operation.batch.writes() && &operation != queue_.front().get();
}

// Values that are far larger than expected must not take the memory of replies that are due before them. Nor
// may they take the time to be copied, because one fetch can answer hundreds of reads.
size_t Window::room_for_answer(const Operation& operation) const {
  if (!may_put_off(operation)) return kMaxReplyBytes;
  if (session_.memory.is_short()) return kScantBytes;
  const size_t of_others = reply_bytes_ - operation.reply_bytes;
  return 2 * kWindowBytes - std::min(of_others, 2 * kWindowBytes - kScantBytes);
}

void Window::put_off(Operation& operation) {
  operation.batch.drop_replies();
  reply_bytes_ -= std::exchange(operation.reply_bytes, 0);
  operation.version = {};
  operation.put_off = true;
  ++put_off_;
}

void Window::retire(Output& out) {
  woken_at_ = session_.channel.env().now();
  for (; !queue_.empty(); queue_.pop_front()) {
    if (out.size() >= kOutputBytes || !session_.outbox.empty()) return;
    Operation& operation = *queue_.front();
    if (operation.put_off) {
      if (out.size() < kScantBytes || !session_.memory.is_short()) read_again(operation);
      return;
    }
    if (!operation.done || !order_->settle(operation)) break;
    if (operation.command->join != Join::kNone && !operation.batch.repeated()) {
      joined_.add(*operation.command, operation.batch);
      if (operation.last) joined_.retire(*operation.command, out);
    } else {
      operation.batch.retire(out);
    }
    writes_ -= operation.last && operation.batch.is_guarded() ? 1 : 0;
    command_bytes_ -= operation.args.bytes();
    reply_bytes_ -= operation.reply_bytes;
    retired_arrival_ = operation.arrival;
    spares.give_back(std::move(queue_.front()));
  }
  if (running_ == 0) order_->on_idle(queue_, *this);
}

}  // namespace tessera::gateway
