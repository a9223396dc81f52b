#include "gateway/pipeline.h"

namespace tessera::gateway {
namespace {

constexpr size_t kMaxOperations = 256;
constexpr size_t kWindowBytes = 8 * kMiB;
// A value's size is not known until it arrives, so reads are admitted by the size of recent ones. The least
// that is assumed caps them at 128 at a time.
constexpr size_t kLeastExpectedBytes = 64 * kKiB;
constexpr size_t kFirstExpectedBytes = 256 * kKiB;

constexpr size_t kMaxSpareOperations = 4096;
constexpr size_t kMaxSpareBytes = 4 * kKiB;

}  // namespace

// One command on one key.
struct Pipeline::Operation final : Waiter {
  Pipeline* pipeline = nullptr;
  const Command* command = nullptr;
  Protocol protocol = Protocol::kResp2;
  uint32_t op = TESSERA_GET;
  uint64_t key_hash = 0;
  uint64_t arrival = 0;
  Time submitted_at;
  Operation* follower = nullptr;  // The next read that shares this one's answer.
  bool last = false;              // Of its command.
  bool done = false;
  uint64_t asked_at = 0;      // When it last went to the store, on the pipeline's clock.
  uint64_t answered_at = 0;   // When it first got the answer that it has.
  tessera_version version{};  // Of that answer, if it has one.
  uint32_t status = TESSERA_OK;
  size_t held_bytes = 0;
  OwnedArgs args;
  Cell cell;
  std::string reply;  // Or the error's text, if it failed.

  bool fetches() const { return op == TESSERA_GET || op == TESSERA_UPDATE; }

  void on_result(const tessera_result& result) override {
    pipeline->session_.channel.observe(result, submitted_at);
    for (Operation* each = this; each != nullptr; each = each->follower) pipeline->finish(*each, result);
  }

  void run_on_cell() {
    reply.clear();
    Reply writer(reply, protocol);
    apply(*command, args.view(), cell, writer);
  }

  static tessera_action update(void* context, tessera_item* item) {
    auto& self = *static_cast<Operation*>(context);
    self.cell.load(*item);
    self.run_on_cell();
    return self.cell.store(*item);
  }

  // Finished operations, kept for the memory of their strings.
  static inline thread_local std::vector<std::unique_ptr<Operation>> spare;

  static std::unique_ptr<Operation> take() {
    if (spare.empty()) return std::make_unique<Operation>();
    std::unique_ptr<Operation> operation = std::move(spare.back());
    spare.pop_back();
    return operation;
  }

  static void give_back(std::unique_ptr<Operation> operation) {
    const size_t bytes = operation->held_bytes + operation->reply.capacity() + operation->cell.owned_bytes();
    if (bytes <= kMaxSpareBytes && spare.size() < kMaxSpareOperations) spare.push_back(std::move(operation));
  }
};

namespace {

tessera_request request_for(const Command& command, Args args) {
  tessera_request request{.op = TESSERA_GET, .key = c_bytes(args[0])};
  if (command.read != nullptr) return request;
  try {
    if (command.blind != nullptr && command.blind(args, request)) return request;
  } catch (const Refusal&) {  // NOLINT(bugprone-empty-catch): the update meets it again, and replies.
  }
  request.op = TESSERA_UPDATE;
  return request;
}

}  // namespace

Pipeline::Pipeline(Session& session, Timer& wake)
    : session_(session), wake_(wake), expected_value_bytes_(kFirstExpectedBytes) {}

Pipeline::~Pipeline() = default;

bool Pipeline::start(const Command& command, Args args) {
  const size_t stride = command.stride(args);
  if (next_arg_ == 0 && !session_.shared.settings.unordered) {
    if (!queue_.empty() && !may_overlap(command, args)) return false;
    reading_ = command.read != nullptr;
    written_key_ = !reading_ && stride == args.size() ? std::optional<Bytes>(args[0]) : std::nullopt;
  }
  for (; next_arg_ < args.size(); next_arg_ += stride) {
    if (!has_room() || !start_key(command, args.from(next_arg_, stride), next_arg_ + stride == args.size())) {
      return false;
    }
  }
  next_arg_ = 0;
  return true;
}

bool Pipeline::may_overlap(const Command& command, Args args) const {
  if (command.read != nullptr) return reading_;
  return written_key_ == args[0] && command.stride(args) == args.size();
}

bool Pipeline::has_room() const {
  if (queue_.empty()) return true;
  return queue_.size() < kMaxOperations && !session_.shared.short_of_memory() &&
         held_bytes_ + fetching_ * expected_value_bytes_ < kWindowBytes;
}

Pipeline::Operation* Pipeline::running_on(uint64_t key_hash) const {
  const auto latest = std::find_if(queue_.rbegin(), queue_.rend(), [&](const auto& each) {
    return each->key_hash == key_hash && !each->done;
  });
  return latest == queue_.rend() ? nullptr : latest->get();
}

bool Pipeline::start_key(const Command& command, Args args, bool last) {
  // The client keeps the order of writes to one key, and no other. A read may share an earlier read's
  // answer only if it had arrived before that one began, or it could miss a write acknowledged in between.
  const bool unordered = session_.shared.settings.unordered;
  const uint64_t key_hash = unordered ? std::hash<Bytes>()(args[0]) : 0;
  Operation* const earlier = unordered && running_near(key_hash) > 0 ? running_on(key_hash) : nullptr;
  const bool follows = earlier != nullptr && command.read != nullptr && earlier->op == TESSERA_GET &&
                       earlier->arrival == arrival_ && earlier->args.view()[0] == args[0];
  if (earlier != nullptr && !follows && (command.read != nullptr || earlier->op == TESSERA_GET)) return false;

  std::unique_ptr<Operation> operation = Operation::take();
  tessera_request request = request_for(command, args);
  operation->pipeline = this;
  operation->command = &command;
  operation->protocol = session_.protocol;
  operation->op = request.op;
  operation->key_hash = key_hash;
  operation->arrival = arrival_;
  operation->follower = nullptr;
  operation->last = last;
  operation->version = {};
  operation->args.assign(operation->fetches() ? args : Args());
  operation->held_bytes = operation->args.bytes() + request.value.size;
  request.if_changed = request.op == TESSERA_GET && !unordered && !queue_.empty() ? 1 : 0;
  if (request.op == TESSERA_UPDATE) {
    request.update = &Operation::update;
    request.update_context = operation.get();
  }

  const tessera_status status = follows ? TESSERA_OK : session_.channel.submit(request, *operation);
  if (status == TESSERA_BUSY) {
    session_.channel.await_room(wake_);
    return false;
  }
  if (follows) earlier->follower = operation.get();
  note_running(*operation);
  held_bytes_ += operation->held_bytes;
  if (status != TESSERA_OK) finish(*operation, session_.channel.refusal());
  queue_.push_back(std::move(operation));
  return true;
}

void Pipeline::note_running(Operation& operation) {
  operation.done = false;
  operation.submitted_at = woken_at_;
  operation.asked_at = clock_;
  ++running_;
  ++running_near(operation.key_hash);
  fetching_ += operation.fetches() ? 1 : 0;
}

void Pipeline::finish(Operation& operation, const tessera_result& result) {
  const bool confirmed = operation.version != tessera_version{} && operation.version == result.version;
  if (!confirmed) operation.answered_at = ++clock_;
  operation.version = result.version;
  if (failed(result.status)) {
    operation.reply = error_for(result);
  } else if (operation.op == TESSERA_GET && !confirmed) {
    operation.cell.load(result);
    operation.run_on_cell();
  } else if (!operation.fetches()) {
    operation.reply.clear();
    Reply reply(operation.reply, operation.protocol);
    operation.op == TESSERA_PUT ? reply.ok() : reply.integer(result.status == TESSERA_OK ? 1 : 0);
  }
  operation.status = result.status;
  operation.done = true;
  --running_;
  --running_near(operation.key_hash);
  if (operation.fetches()) {
    --fetching_;
    expected_value_bytes_ = std::max({kLeastExpectedBytes, expected_value_bytes_ - expected_value_bytes_ / 8,
                                      result.value.size, operation.reply.size()});
  }
  operation.held_bytes += operation.reply.size();
  held_bytes_ += operation.reply.size();
  wake_.soon();
}

// Whether the answer of the first operation in the queue is final. A read's is if it was asked for, or
// asked for again, after all earlier commands had theirs: the key then held that value no earlier than
// they took effect.
bool Pipeline::settle(Operation& operation) {
  if (!operation.done) return false;
  const bool too_early = operation.op == TESSERA_GET && operation.asked_at < settled_before_;
  if (too_early && !failed(operation.status) && !session_.shared.settings.unordered) return false;
  settled_at_ = std::max(settled_at_, operation.answered_at);
  if (operation.last) settled_before_ = settled_at_;
  ++settled_lately_;
  return true;
}

// A read that finds its version again keeps the moment of its first answer, so one such round settles a
// whole run of them. One that gets a new answer wastes the round for all behind it. So a round ends at an
// answer that has no version, and does not reach much further than the last one got.
void Pipeline::read_again() {
  size_t reach = std::exchange(rereading_, true) ? 2 * settled_lately_ + 1 : kMaxOperations;
  settled_lately_ = 0;
  for (const std::unique_ptr<Operation>& operation : queue_) {
    if (!failed(operation->status)) {
      if (operation->version == tessera_version{}) reach = 1;
      tessera_request request = Request::get(operation->args.view()[0]).if_changed(operation->version);
      if (!session_.channel.submit_again(request, *operation)) {
        if (!wake_.armed()) wake_.after(Channel::kRetryAfter);
        return;
      }
      operation->held_bytes -= operation->reply.size();
      held_bytes_ -= operation->reply.size();
      note_running(*operation);
    }
    if (reach > 1) {
      --reach;
    } else if (operation->last) {
      return;
    }
  }
}

void Pipeline::retire(Buffer& out) {
  woken_at_ = session_.channel.env().now();
  for (; !queue_.empty() && settle(*queue_.front()); queue_.pop_front()) {
    const Operation& operation = *queue_.front();
    if (operation.command->join == Join::kNone && !failed(operation.status)) {
      out.append(operation.reply);
    } else {
      join(operation, out);
    }
    held_bytes_ -= operation.held_bytes;
    retired_arrival_ = operation.arrival;
    Operation::give_back(std::move(queue_.front()));
  }
  if (queue_.empty()) {
    rereading_ = false;
  } else if (running_ == 0) {
    read_again();
  }
}

void Pipeline::join(const Operation& operation, Buffer& out) {
  const Command& command = *operation.command;
  ++joined_.keys;
  joined_.present += operation.status == TESSERA_OK ? 1 : 0;
  joined_.changed |= command.write != nullptr && outcome_of(operation.status) != Outcome::kNotApplied;
  if (failed(operation.status)) {
    joined_.error = operation.reply;
  } else if (command.join == Join::kArray && joined_.error.empty()) {
    joined_.elements += operation.reply;
    if (joined_.elements.size() > kMaxReplyBytes) joined_.error = kReplyTooLarge;
  }
  if (!operation.last) return;

  const Joined whole = std::exchange(joined_, {});
  std::string head;
  Reply reply(head, operation.protocol);
  if (!whole.error.empty()) {
    reply.error(whole.changed && whole.keys > 1 ? partly_applied(whole.error) : whole.error);
  } else if (command.join == Join::kArray) {
    reply.array(whole.keys);
  } else if (command.join == Join::kCount) {
    reply.integer(whole.present);
  } else {
    reply.ok();
  }
  out.append(head);
  if (whole.error.empty()) out.append(whole.elements);
}

bool Pipeline::in_mid_batch() const { return !queue_.empty() && queue_.front()->arrival == retired_arrival_; }

}  // namespace tessera::gateway
