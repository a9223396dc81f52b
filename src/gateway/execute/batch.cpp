#include "gateway/execute/batch.h"

#include <boost/container/small_vector.hpp>

#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr Bytes kDeclined =
    "DECLINED not applied: an earlier sending with this id changed nothing, and that answer stands";

}  // namespace

void Batch::run_without_key(Call call, Session& session) {
  Batch batch;
  batch.reset(session, Form::kWhole);
  batch.add(call);
  batch.finish({.status = TESSERA_ABSENT});
  batch.retire(session.output);
}

void Batch::reset(Session& session, Form form) {
  session_ = &session;
  sending_ = session.starting;
  request_id_ = session.request_id;
  form_ = form;
  writes_ = false;
  calls_.clear();
  cells_.clear();
  watches_.clear();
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

bool Batch::add(Call call) {
  writes_ |= call.command->has(Command::kWrites);
  calls_.push_back(call);
  const KeyList keys = keys_of(*call.command, call.args);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (cells_.declare(keys[i]) >= kMaxAtomicKeys) return false;
  }
  return true;
}

bool Batch::add_all(const CommandList& calls) {
  // The first key remembers the request id. One that is only read may be left out of the archive.
  for (size_t i = 0; i < calls.size() && cells_.size() == 0; ++i) {
    const KeyList keys = keys_of(*calls[i].command, calls[i].args);
    if (calls[i].command->has(Command::kWrites) && !keys.empty()) cells_.declare(keys[0]);
  }
  for (size_t i = 0; i < calls.size(); ++i) {
    if (!add(calls[i])) return false;
  }
  return true;
}

bool Batch::watch(Bytes key, tessera_version version) {
  watches_.emplace_back(cells_.declare(key), version);
  return cells_.size() <= kMaxAtomicKeys;
}

Task<> Batch::execute() {
  finish(cells_.size() > 0 ? co_await session_->channel.ask(request())
                           : tessera_result{.status = TESSERA_ABSENT});
  if (lacked_memory()) session_->channel.observe_shortage();
}

tessera_request Batch::request() {
  tessera_request request = Request::get(key());
  if (cells_.size() > 1) {
    request = transaction();
  } else if (!only_reads() && !make_blind(request)) {
    request = Request::update(key(), &Batch::update, this);
  }
  if (!only_reads()) request.request_id = c_bytes(request_id_);
  op_ = request.op;
  return request;
}

// Even plain puts and deletes read their keys first. An intent carries its key's old value, and only a read
// lets the client refuse values that are too large together.
tessera_request Batch::transaction() {
  steps_.clear();
  for (size_t i = 0; i < cells_.size(); ++i) steps_.push_back(Request::get(cells_.key(i)));
  return only_reads() ? Request::transaction(steps_) : Request::transaction(steps_, &Batch::transact, this);
}

bool Batch::make_blind(tessera_request& request) const {
  // Only an update can decline a request id.
  if (form_ != Form::kOneKey || calls_[0].command->blind == nullptr || !request_id_.empty()) return false;
  try {
    return calls_[0].command->blind(calls_[0].args, session_->channel.time_ms(), request);
  } catch (const Refusal&) {
    return false;  // The command meets it again when it runs, and replies.
  }
}

tessera_action Batch::update(void* self, tessera_item* item) {
  const tessera_action action = transact(self, &item, 1);
  return action == TESSERA_WRITE ? static_cast<tessera_action>(item->action) : action;
}

tessera_action Batch::transact(void* self, tessera_item* const* items, size_t count) {
  return static_cast<Batch*>(self)->run({items, count});
}

tessera_action Batch::run(Items items) {
  const auto give_up = [&](uint32_t status, const Overrun& overrun) {
    gave_up_ = status;
    cells_.release();
    drop_replies();
    Reply(replies_, session_->protocol).error(session_->guard.error_of(sending_, overrun.what()));
    return TESSERA_KEEP;
  };
  gave_up_ = TESSERA_OK;
  changes_keys_ = false;
  if (form_ == Form::kExec) session_->scripts.begin_run();
  replies_.clear();
  for (const auto& [position, version] : watches_) {
    if (items[position]->version == version && version != tessera_version{}) continue;
    Reply(replies_, session_->protocol).null_array();
    return TESSERA_KEEP;
  }
  try {
    run_commands(items);
  } catch (const Shortage& shortage) {
    return give_up(TESSERA_UNAVAILABLE, shortage);
  } catch (const Overrun& overrun) {
    return give_up(TESSERA_INVALID, overrun);
  }
  const auto changed = std::ranges::find_if(items, [](auto* item) { return item->action != TESSERA_KEEP; });
  changes_keys_ = changed != items.end();
  if (changes_keys_) {
    if (items.size() > 1) session_->channel.note_write(cells_.key(changed - items.begin()));
    return TESSERA_WRITE;
  }
  // The caller is told that nothing has changed, so a sending that was held up must not do better.
  return writes_ && !cells_.is_undecided() ? TESSERA_DECLINE : TESSERA_KEEP;
}

void Batch::run_commands(Items items) {
  size_t loaded_bytes = 0;
  for (size_t i = 0; i < items.size(); ++i) {
    cells_.at(i).load(cells_.key(i), *items[i]);
    loaded_bytes += items[i]->value.size;
  }
  // The client counts the values of an answer itself. A write keeps its values, and writes them once more.
  cells_.begin(session_->memory, only_reads() ? 0 : 2 * loaded_bytes);
  Reply reply(replies_, session_->protocol, kMaxReplyBytes, &replies_charge_);
  if (form_ == Form::kExec) reply.array(calls_.size());
  session_->interpreter.renew_budget();
  for (const auto& [command, args] : calls_) {
    if (form_ == Form::kOneKey && std::holds_alternative<OnCell>(command->run)) {
      apply(*command, args, cells_.at(0), reply);
    } else {
      apply_whole(*command, args, cells_, *session_, reply);
    }
    cells_.check_memory();
    check_whole(reply);
  }
  if (only_reads()) return;
  for (size_t i = 0; i < items.size(); ++i) items[i]->action = cells_.at(i).store(*items[i]);
  cells_.check_memory();
}

// The answer is that of a get or of a snapshot, or else the batch has no key.
void Batch::run_on_answer(const tessera_result& result) {
  const int64_t now_ms = session_->channel.time_ms();
  boost::container::small_vector<tessera_item, 1> items(cells_.size());
  boost::container::small_vector<tessera_item*, 1> pointers;
  for (tessera_item& item : items) {
    const tessera_result got = items.size() > 1 ? tessera_step_result(&result, pointers.size()) : result;
    item = {.present = got.status == TESSERA_OK ? 1 : 0,
            .value = got.value,
            .expires_at_ms = got.expires_at_ms,
            .latest_ms = now_ms};
    pointers.push_back(&item);
  }
  run({pointers.data(), pointers.size()});
}

// A full cluster takes a lone delete where it may have no slot for an intent.
bool Batch::may_go_by_key() const {
  const Join join = calls_[0].command->join;
  return op_ == TESSERA_TRANSACTION && join != Join::kNone && request_id_.empty() && gave_up_ == TESSERA_OK &&
         (status_ == TESSERA_INVALID || (status_ == TESSERA_FULL && join != Join::kOk));
}

void Batch::finish(const tessera_result& result) {
  status_ = result.status;
  // A transaction names a step unless it was its function that refused. The last run may then be an old one.
  const bool declined = result.status == TESSERA_CONFLICT && (changes_keys_ || result.entry_count != 0);
  repeated_ = declined || (result.status == TESSERA_OK && !only_reads() && result.repeated != 0);
  Reply reply(replies_, session_->protocol);
  if (failed(result.status)) {
    gave_up_ = TESSERA_OK;
    replies_.clear();
    reply.error(session_->guard.error_of(sending_, error_for(result)));
  } else if (only_reads() || cells_.size() == 0) {
    run_on_answer(result);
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
  cells_.release();
  if (gave_up_ != TESSERA_OK) status_ = gave_up_;
}

}  // namespace tessera::gateway
