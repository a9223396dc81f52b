#include "gateway/execute/batch.h"

#include "format/own_pages.h"
#include "gateway/blocking/commands.h"
#include "gateway/command/collections.h"
#include "gateway/command/digest.h"
#include "gateway/session.h"

namespace tessera::gateway {
namespace {

constexpr Bytes kDeclined =
    "DECLINED not applied: an earlier sending with this id changed nothing, and that answer stands";
constexpr const char* kPopAfterClose =
    "ERR not applied: a blocking pop takes nothing once its client has closed its side of the connection";
constexpr const char* kNoKeyForId =
    "ERR not applied: to publish with ONCE, the commands need a key that they may write, which holds the id";

// The library counts none of what a function writes. It copies that into steps and intents, and reads and
// writes those again to tidy up, which goes on beside the connection's next transaction.
constexpr size_t kCopiesOfATransaction = 4;

size_t value_bytes(Cells::Items items) {
  size_t bytes = 0;
  for (const tessera_item* item : items) bytes += item->value.size;
  return bytes;
}

tessera_item item_of(const tessera_result& answer, int64_t now_ms) {
  tessera_item item{};
  item.present = answer.status == TESSERA_OK || is_head(answer) ? 1 : 0;
  item.reserved_type = static_cast<uint32_t>(answer.counter);
  item.value = answer.value;
  item.expires_at_ms = answer.expires_at_ms;
  item.latest_ms = now_ms;
  return item;
}

}  // namespace

void Batch::run_without_key(Call call, Session& session) {
  Batch batch;
  batch.reset(session, Form::kWhole, call);
  batch.finish({});
  batch.retire(session.output);
}

void Batch::reset(Session& session, Form form, Call call) {
  footprint_.clear();
  footprint_.add(call);
  begin(session, form);
}

void Batch::reset(Session& session, const Footprint& footprint, Form form) {
  footprint_ = footprint;
  begin(session, form);
}

void Batch::begin(Session& session, Form form) {
  session_ = &session;
  sending_ = session.starting;
  request_id_ = session.request_id;
  footprint_.identify(request_id_);
  form_ = form;
  cells_.clear();
  // The first key remembers the request id, and one that is only read may be left out of the archive.
  if (!request_id_.empty() && footprint_.first_written_key()) cells_.declare(*footprint_.first_written_key());
  footprint_.for_each_key([this](Bytes key) { cells_.declare(key); });
  way_ = Way::kRead;
  room_ = kMaxReplyBytes;
  is_aborted_ = lacked_pages_ = false;
  draws_ = collection_context.seeds.next();
  changed_key_.reset();
  gave_up_ = status_ = TESSERA_OK;
  replies_.clear();
  return_to_session();
}

void Batch::leave_thread() {
  cells_.release();
  replies_charge_ = {};
}

void Batch::enter_thread(Account& memory) {
  memory_ = &memory;
  replies_charge_ = Charge(memory);
  if (!replies_.empty()) replies_charge_.set(replies_.capacity());
}

void Batch::return_to_session() { enter_thread(session_->memory); }

void Batch::retire(Output& out) {
  if (posts_.empty()) {
    out.take(replies_);
  } else {
    session_->outbox.add(posts_.take(), std::exchange(replies_, {}));
  }
  replies_charge_ = {};
}

void Batch::drop_replies() {
  posts_.keep_first(0);
  std::exchange(replies_, {});
  replies_charge_.set(0);
}

tessera_request Batch::request() {
  tessera_request request = Request::get(key());
  std::span steps(&request, 1);
  if (key_count() > 1) {
    steps_.clear();
    for (size_t i = 0; i < key_count(); ++i) steps_.push_back(Request::get(key(i)));
    steps = steps_;
    request = {.op = TESSERA_TRANSACTION, .steps = steps.data(), .step_count = steps.size()};
  }
  if (lacked_pages_ && key_count() == 1) {
    const auto rehearse_it = [](void* self, tessera_item* item) {
      static_cast<Batch*>(self)->rehearse(*item);
      return TESSERA_KEEP;
    };
    return rehearsal_of(request.key, rehearse_it, this);
  }
  if (!writes() && footprint_.watched_keys().empty() && !lacked_pages_) return request;
  repeats_in_vain_ = session_->ledger.may_repeat_in_vain(footprint_);
  if (!lacked_pages_ && make_blind(steps)) {
    way_ = Way::kBlind;
    is_put_ = request.op == TESSERA_PUT;
    footprint_.note_blind();
    return request;
  }
  way_ = Way::kFunction;
  if (key_count() > 1) {
    for (size_t i = 0; i < key_count(); ++i) steps[i] = Request::get(key(i));
    request.transaction = &Batch::transact;
    request.update_context = this;
  } else {
    request = Request::update(key(), &Batch::update, this);
  }
  request.request_id = c_bytes(request_id_);
  if (!request_id_.empty()) request.cursor = digest_of(footprint_);
  return allow_hidden(request);
}

bool Batch::make_blind(std::span<tessera_request> steps) const {
  // Only a function can decline a request id, or check a watch.
  if (!request_id_.empty() || !footprint_.watched_keys().empty()) return false;
  if (repeats_in_vain_) return false;  // It is refused when it runs.
  int64_t now_ms = 0;
  for (const auto& [call, keys] : footprint_.parts()) {
    const auto& [command, args] = call;
    if (command->blind == nullptr) return false;
    const size_t stride = command->stride(args);
    if (now_ms == 0) now_ms = session_->channel.time_ms();
    for (size_t i = 0; i < keys.size(); ++i) {
      tessera_request& step = steps[cells_.index_of(keys[i])];
      const uint32_t earlier = std::exchange(step, Request::get(keys[i])).op;
      try {
        if (!command->blind(args.from(i * stride, stride), now_ms, step)) return false;
      } catch (const CommandError&) {
        return false;  // The command meets it again when it runs, and replies.
      }
      // Neither a put nor a delete does the work of both.
      if (earlier != TESSERA_GET && earlier != step.op) return false;
    }
  }
  return true;
}

tessera_action Batch::update(void* self, tessera_item* item) {
  const tessera_action action = transact(self, &item, 1);
  if (action != TESSERA_WRITE) return action;
  if (item->action == TESSERA_KEEP) item->reserved_type |= kSpendsItsId;
  return static_cast<tessera_action>(item->action);
}

tessera_action Batch::transact(void* self, tessera_item* const* items, size_t count) {
  return static_cast<Batch*>(self)->run({items, count});
}

// The one place that turns what commands throw into outcomes. A Refusal has become its command's reply.
tessera_action Batch::run(Cells::Items items) {
  // If the caller is told that nothing has changed, a sending that was held up must not do better.
  const tessera_action unchanged = writes() ? TESSERA_DECLINE : TESSERA_KEEP;
  const auto give_up = [&](uint32_t status, const CommandError& error) {
    gave_up_ = status;
    changed_key_.reset();
    if (!is_on_one_cell()) session_->batch_time_ms.reset();
    cells_.release();
    drop_replies();
    replies_ = error.what();
    return status == TESSERA_INVALID ? unchanged : TESSERA_KEEP;
  };
  gave_up_ = TESSERA_OK;
  changed_key_.reset();
  if (form_ == Form::kExec) session_->scripts.begin_run();
  replies_.clear();
  posts_.keep_first(0);
  is_aborted_ = has_lost_watch(items);
  if (is_aborted_) {
    Reply(replies_, session_->protocol).null_array();
    return TESSERA_KEEP;
  }
  if (way_ == Way::kFunction && repeats_in_vain_)
    return give_up(TESSERA_INVALID, Overrun(Unsynced::kNoRepeat));
  try {
    run_commands(items);
    if (way_ == Way::kFunction) store(items);
    if (publishes_once() && (!writes() || key_count() == 0)) throw Overrun(kNoKeyForId);
    if (pops_for_nobody()) throw Overrun(kPopAfterClose);
  } catch (const Shortage& shortage) {
    return give_up(TESSERA_UNAVAILABLE, shortage);
  } catch (const NotYet& not_yet) {
    return give_up(TESSERA_BUSY, not_yet);
  } catch (const Overrun& overrun) {
    return give_up(TESSERA_INVALID, overrun);
  }
  if (!has_effect()) return unchanged;
  if (awaits_its_fate()) items.front()->reserved_type |= kAwaitsItsFate;
  return TESSERA_WRITE;
}

bool Batch::has_lost_watch(Cells::Items items) const {
  const Args keys = footprint_.watched_keys();
  for (size_t i = 0; i < keys.size(); ++i) {
    const tessera_version version = items[cells_.index_of(keys[i])]->version;
    if (version != footprint_.watched_versions()[i] || version == tessera_version{}) return true;
  }
  return false;
}

bool Batch::is_blocking_pop() const {
  return form_ == Form::kWhole && blocks(*footprint_.parts()[0].call.command);
}

// After UNKNOWN nobody could send its messages, or hand over what it has taken. A repeat has no reply.
bool Batch::awaits_its_fate() const {
  const auto may_take = [](const Footprint::Part& part) {
    return part.call.command->has(Command::kClaims) || part.call.command->is_script();
  };
  return !posts_.empty() || is_blocking_pop() ||
         (!request_id_.empty() && std::ranges::any_of(footprint_.parts(), may_take));
}

// A try can wait out a failover, and a client that has gone looks like one that has only ended its sending.
// The socket is asked after the keys were read, so what is taken was there before the close.
bool Batch::pops_for_nobody() const {
  return changed_key_ && is_blocking_pop() && session_->guard.client_has_closed();
}

void Batch::run_commands(Cells::Items items) {
  // The client counts the values of an answer itself. A write keeps its values, and writes them once more.
  cells_.load(items, *memory_, way_ == Way::kFunction ? 2 * value_bytes(items) : 0);
  // The replies to a write that has been applied must not fail. They are smaller than its commands.
  Reply reply(replies_, session_->protocol, room_, way_ == Way::kBlind ? nullptr : &replies_charge_);
  collection_context.draws = Random(draws_);
  const auto check_limits = [&] {
    if (way_ != Way::kBlind) cells_.check_memory();
    if (reply.overflowed() && room_ < kMaxReplyBytes) throw Shortage();
    check_whole(reply);
  };
  if (is_on_one_cell()) {
    const Call& call = footprint_.parts()[0].call;
    apply(*call.command, call.args, cells_.at(0), reply);
    return check_limits();
  }
  if (form_ == Form::kExec) reply.array(footprint_.parts().size());
  session_->batch_time_ms = items.empty() ? session_->now_ms() : items[0]->latest_ms;
  session_->batch_posts = &posts_;
  session_->interpreter.renew_budget();
  bool has_missed = false;
  for (const auto& [call, keys] : footprint_.parts()) {
    try {
      apply_whole(call, cells_, *session_, reply);
    } catch (const collection::Miss&) {
      has_missed = true;  // The others go on, so that one fetch brings the pages of them all.
    }
    check_limits();
  }
  if (has_missed) throw collection::Miss();
  session_->batch_time_ms.reset();
}

void Batch::store(Cells::Items items) {
  size_t bytes = value_bytes(items);
  for (size_t i = 0; i < items.size(); ++i) {
    items[i]->action = cells_.at(i).store(*items[i]);
    if (items[i]->action != TESSERA_KEEP) changed_key_ = key(i);
    if (items[i]->action == TESSERA_WRITE) bytes += items[i]->value.size;
  }
  if (!changed_key_ || items.size() == 1) return;
  if (bytes > kMaxTransactionBytes) throw Overrun(std::string("ERR ") + kTooLarge);
  cells_.check_memory(kCopiesOfATransaction * bytes);
}

void Batch::run_on_answer(const tessera_result& result) {
  const int64_t now_ms = way_ == Way::kBlind ? 0 : session_->now_ms();
  collection_context.pages->begin_run();
  if (key_count() == 1) {
    tessera_item item = item_of(result, now_ms);
    run(std::array{&item});
  } else {
    std::vector<tessera_item> items(key_count());
    std::vector<tessera_item*> pointers(key_count());
    for (size_t i = 0; i < key_count(); ++i)
      pointers[i] = &(items[i] = item_of(tessera_step_result(&result, i), now_ms));
    run(pointers);
  }
  lacked_pages_ = way_ == Way::kRead && collection_context.pages->has_missed();
  if (!lacked_pages_) return;
  // This stands if its owner does not ask again.
  gave_up_ = TESSERA_BUSY;
  drop_replies();
  replies_ = "UNAVAILABLE not applied: the collection's pages were not at hand";
}

void Batch::rehearse(tessera_item& item) {
  item.latest_ms = session_->now_ms();
  run(std::array{&item});
  drop_replies();
  cells_.release();
}

// A transaction takes room even to delete or to hold a key, and a full cluster must serve deletes and reads.
bool Batch::may_go_key_by_key() const {
  if (form_ != Form::kWhole || key_count() == 1 || !request_id_.empty() || gave_up_ != TESSERA_OK)
    return false;
  const Join join = footprint_.parts()[0].call.command->join;
  if (join == Join::kNone || session_->ledger.may_repeat_in_vain(footprint_)) return false;
  if (join == Join::kOk) return status_ == TESSERA_INVALID && session_->shared.settings.unordered;
  return status_ == TESSERA_INVALID || status_ == TESSERA_FULL;
}

void Batch::finish(const tessera_result& result, size_t room) {
  room_ = room;
  lacked_pages_ = false;
  // A spent id may stand for the caller's own order, which a WAITAOF must then cover.
  const bool stands =
      result.status == TESSERA_SPENT ||
      (!failed(result.status) && (result.status == TESSERA_OK || (gave_up_ == TESSERA_OK && !is_aborted_)));
  session_->ledger.finish(footprint_, {.status = result.status,
                                       .loss_mark = stands ? result.cursor : 0,
                                       .changed_key = key_count() > 1 ? changed_key_ : std::nullopt});
  status_ = result.status == TESSERA_UNKNOWN && !writes() ? TESSERA_UNAVAILABLE : result.status;
  // A transaction names a step unless it was its function that refused. The last run may then be an old one.
  const bool declined = status_ == TESSERA_CONFLICT && (has_effect() || result.entry_count != 0);
  repeated_ = declined || (status_ == TESSERA_OK && way_ == Way::kFunction && result.repeated != 0);
  Reply reply(replies_, session_->protocol);
  if (failed(status_) || repeated_) posts_.keep_first(0);
  if (failed(status_)) {
    gave_up_ = TESSERA_OK;
    replies_.clear();
    std::string error = error_for({.status = status_, .message = result.message});
    if (status_ == TESSERA_INVALID && form_ == Form::kWhole &&
        footprint_.parts()[0].call.command->join == Join::kOk)
      error += "; to set the keys one by one, send a pipeline of SETs";
    session_->guard.reply_with_error(sending_, error, reply);
  } else if (repeated_) {
    // The commands may have run on some value, but the run that counts was that of an earlier sending.
    gave_up_ = TESSERA_OK;
    replies_.clear();
    declined ? reply.error(kDeclined) : reply.status("REPEATED");
  } else if (way_ == Way::kBlind && form_ == Form::kOneKey) {  // It saves reading the command again.
    is_put_ ? reply.ok() : reply.integer(status_ == TESSERA_OK ? 1 : 0);
  } else if (way_ != Way::kFunction) {
    run_on_answer(result);
  }
  cells_.release();
  if (gave_up_ == TESSERA_OK) return;
  status_ = gave_up_;
  session_->guard.reply_with_error(sending_, std::exchange(replies_, {}), reply);
}

}  // namespace tessera::gateway
