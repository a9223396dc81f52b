#include "gateway/execute/batch.h"

#include "gateway/resp/text.h"
#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr Bytes kDeclined =
    "DECLINED not applied: an earlier sending with this id changed nothing, and that answer stands";

bool builds_on_the_value(const Call& call) {
  for (size_t i = 2; call.command->name == "set" && i < call.args.size(); ++i) {
    for (const Bytes option : {"ifeq", "ifne", "nx", "get"}) {
      if (is(call.args[i], option)) return true;
    }
  }
  const bool only_reads = call.command->key_of(call.args) && !call.command->has(Command::kWrites);
  return only_reads || call.command->has(Command::kAccumulates) || call.command->has(Command::kClaims);
}

}  // namespace

void Batch::run_without_key(Call call, Session& session) {
  Batch batch;
  batch.reset(session, Form::kLone);
  batch.add(call);
  batch.finish({.status = TESSERA_ABSENT});
  batch.retire(session.output);
}

void Batch::reset(Session& session, Form form) {
  session_ = &session;
  sending_ = session.starting;
  request_id_ = session.request_id;
  form_ = form;
  writes_ = is_aborted_ = false;
  calls_.clear();
  key_.reset();
  watched_.reset();
  gave_up_ = status_ = TESSERA_OK;
  replies_.clear();
  replies_charge_ = Charge(session.memory);
}

void Batch::retire(Output& out) {
  out.take(replies_);
  replies_charge_ = {};
}

void Batch::drop_replies() {
  std::exchange(replies_, {});
  replies_charge_.set(0);
}

void Batch::add(Call call) {
  if (const std::optional<Bytes> key = call.command->key_of(call.args)) key_ = key;
  writes_ |= call.command->has(Command::kWrites);
  calls_.push_back(call);
}

void Batch::watch(Bytes key, tessera_version version) {
  key_ = key;
  watched_ = version;
}

Task<> Batch::execute() {
  op_ = TESSERA_GET;
  finish(key_ ? co_await session_->channel.ask(request()) : tessera_result{.status = TESSERA_ABSENT});
  if (lacked_memory()) session_->channel.observe_shortage();
}

tessera_request Batch::request() {
  tessera_request request = Request::get(*key_);
  if ((writes_ || watched_) && !make_blind(request)) request = Request::update(*key_, &Batch::update, this);
  if (request.op != TESSERA_GET) request.request_id = c_bytes(request_id_);
  op_ = request.op;
  return request;
}

bool Batch::make_blind(tessera_request& request) const {
  // Only an update can decline a request id.
  if (form_ != Form::kLone || calls_[0].command->blind == nullptr || !request_id_.empty()) return false;
  if (may_repeat_in_vain()) return false;  // It is refused when it runs.
  try {
    return calls_[0].command->blind(calls_[0].args, session_->channel.time_ms(), request);
  } catch (const Refusal&) {
    return false;  // The command meets it again when it runs, and replies.
  }
}

tessera_action Batch::update(void* self, tessera_item* item) { return static_cast<Batch*>(self)->run(*item); }

tessera_action Batch::run(tessera_item& item) {
  const auto give_up = [&](uint32_t status, const Overrun& overrun) {
    gave_up_ = status;
    session_->batch_time_ms.reset();
    release_cell();
    drop_replies();
    Reply reply(replies_, session_->protocol);
    session_->guard.reply_with_error(sending_, overrun.what(), reply);
    return TESSERA_KEEP;
  };
  gave_up_ = TESSERA_OK;
  changes_key_ = false;
  if (form_ == Form::kExec) session_->scripts.begin_run();
  replies_.clear();
  is_aborted_ = watched_ && (item.version != *watched_ || item.version == tessera_version{});
  if (is_aborted_) {
    Reply(replies_, session_->protocol).null_array();
    return TESSERA_KEEP;
  }
  if (may_repeat_in_vain()) return give_up(TESSERA_INVALID, Overrun(Unsynced::kNoRepeat));
  try {
    run_commands(item);
  } catch (const Shortage& shortage) {
    return give_up(TESSERA_UNAVAILABLE, shortage);
  } catch (const Overrun& overrun) {
    return give_up(TESSERA_INVALID, overrun);
  }
  const tessera_action action = cell_.store(item);
  changes_key_ = action != TESSERA_KEEP;
  // The caller is told that nothing has changed, so a sending that was held up must not do better.
  return !changes_key_ && writes_ && !cell_.is_undecided() ? TESSERA_DECLINE : action;
}

void Batch::run_commands(const tessera_item& item) {
  cell_.load(item);
  session_->batch_time_ms = cell_.now_ms();
  cell_charge_ = Charge(session_->memory);
  // The client counts a get's value itself. An update keeps its value, and writes it once more.
  const size_t loaded_bytes = op_ == TESSERA_GET ? 0 : 2 * item.value.size;
  Reply reply(replies_, session_->protocol, kMaxReplyBytes, &replies_charge_);
  if (form_ == Form::kExec) reply.array(calls_.size());
  session_->interpreter.renew_budget();
  for (const auto& [command, args] : calls_) {
    if (form_ == Form::kLone && command->on_keys()) {
      apply(*command, args, cell_, reply);
    } else {
      apply_whole(*command, args, cell_, *session_, reply);
    }
    if (!cell_charge_.ask(loaded_bytes + cell_.held_bytes())) throw Shortage();
    check_whole(reply);
  }
  session_->batch_time_ms.reset();
}

void Batch::release_cell() {
  std::exchange(cell_, {});  // An assignment would leave the string its memory.
  cell_charge_ = {};
}

// A plain write that replaces the value stands for any earlier one. Others are repeated only by the same
// request id, or else by the same commands. One that accumulates may come again in any words, because those
// can depend on the value that its client has read, or on whether the gateway knows its script.
Unsynced::Write Batch::as_unsynced(uint64_t loss_mark) const {
  if (request_id_.empty() && (watched_ || std::ranges::any_of(calls_, builds_on_the_value)))
    return Unsynced::Write::accumulating(key(), loss_mark);
  auto write = Unsynced::Write::of(key(), request_id_, loss_mark);
  if (op_ != TESSERA_UPDATE || !request_id_.empty()) return write;
  for (const auto& [command, args] : calls_) {
    write.name_by(command->name);
    for (size_t i = 0; i < args.size(); ++i) write.name_by(args[i]);
  }
  return write;
}

// A caller that repeated it until a WAITAOF succeeds would apply it without end.
bool Batch::may_repeat_in_vain() const {
  if (!(writes_ || watched_) || !key_ || !session_->unsynced.has_told()) return false;
  const Unsynced::Write write = as_unsynced(0);
  return write.accumulates && session_->unsynced.may_be_repeated(write.name);
}

void Batch::finish(const tessera_result& result) {
  if (result.cursor != 0 && !failed(result.status) && gave_up_ == TESSERA_OK &&
      (!is_aborted_ || result.status == TESSERA_OK))
    session_->unsynced.add(as_unsynced(result.cursor));
  if (result.status == TESSERA_UNKNOWN) session_->channel.observe_unknown(key());
  status_ = result.status;
  const bool declined = result.status == TESSERA_CONFLICT && changes_key_;
  repeated_ = declined || (result.status == TESSERA_OK && op_ != TESSERA_GET && result.repeated != 0);
  Reply reply(replies_, session_->protocol);
  if (failed(result.status)) {
    gave_up_ = TESSERA_OK;
    replies_.clear();
    session_->guard.reply_with_error(sending_, error_for(result), reply);
  } else if (op_ == TESSERA_GET) {
    tessera_item item{.present = result.status == TESSERA_OK ? 1 : 0,
                      .value = result.value,
                      .expires_at_ms = result.expires_at_ms,
                      .latest_ms = session_->now_ms()};
    run(item);
  } else if (repeated_) {
    // The commands may have run on some value, but nobody knows whether that run is the one that was stored.
    gave_up_ = TESSERA_OK;
    replies_.clear();
    declined ? reply.error(kDeclined) : reply.status("REPEATED");
  } else if (op_ == TESSERA_PUT) {
    reply.ok();
  } else if (op_ == TESSERA_DELETE) {
    reply.integer(result.status == TESSERA_OK ? 1 : 0);
  }
  release_cell();
  if (gave_up_ != TESSERA_OK) status_ = gave_up_;
}

}  // namespace tessera::gateway
