#include "gateway/execute/batch.h"

#include "gateway/session.h"

namespace tessera::gateway {
namespace {

// A run whose replies take more than this is better made in parts.
constexpr size_t kMaxRunBytes = 8 * kMiB;
// About what a key in flight takes here and in the store's client, beyond its bytes.
constexpr size_t kBytesOfAKey = 3 * kKiB;

}  // namespace

void Batch::reset(Session& session, Form form) {
  session_ = &session;
  form_ = form;
  writes_ = should_split_ = false;
  calls_.clear();
  watches_.clear();
  cells_.truncate(0);
  found_keys_.clear();
  missing_key_.reset();
  gave_up_ = status_ = TESSERA_OK;
  replies_.clear();
  replies_charge_ = Charge(session.memory);
}

void Batch::retire(Output& out) {
  out.take(replies_);
  replies_charge_ = {};
}

bool Batch::add(Call call) {
  const size_t before = cells_.size();
  const KeyList keys = keys_of(*call.command, call.args);
  for (size_t i = 0; i < keys.size(); ++i) {
    cells_.declare(keys[i]);
    if (!cells_.fits_a_transaction()) {
      cells_.truncate(before);
      return false;
    }
  }
  writes_ |= call.command->has(Command::kWrites);
  calls_.push_back(call);
  return true;
}

bool Batch::watch(Bytes key, tessera_version version) {
  cells_.declare(key);
  watches_.emplace_back(cells_.position(key), version);
  return cells_.fits_a_transaction();
}

// A script shows which keys it needs only by running. Each try that misses one applies nothing.
Task<> Batch::execute() {
  const Time deadline = session_->channel.env().now() + session_->shared.settings.timeout();
  for (co_await try_once(); missing_key_ && form_ != Form::kRun; co_await try_once()) {
    cells_.declare(found_keys_.emplace_back(*std::exchange(missing_key_, {})));
    if (found_keys_.size() > kMaxMissingKeys || !cells_.fits_a_transaction()) break;
    if (session_->channel.env().now() >= deadline)
      co_return fail({.status = TESSERA_UNAVAILABLE, .message = "the script's keys took too long to read"});
  }
}

Task<> Batch::try_once() {
  if (cells_.size() == 0) {
    op_ = TESSERA_TRANSACTION;
    run({});
    co_return finish({.status = TESSERA_OK});
  }
  Channel& channel = session_->channel;
  Charge copies(session_->memory);
  if (!copies.ask(bytes_in_client())) {
    op_ = TESSERA_TRANSACTION;
    gave_up_ = TESSERA_UNAVAILABLE;
    replies_ = kNoMemory;
    co_return finish({.status = TESSERA_OK});
  }
  const tessera_request wanted = request();
  if (wanted.one_try == 0 || op_ != TESSERA_PUT || channel.refuses())
    co_return finish(co_await channel.ask(wanted));
  const Time began = channel.env().now();
  const tessera_result result = co_await session_->put_writer.commit(steps_);
  channel.observe(result, began);
  finish(result);
}

// The store's client copies each word into its request, and again into a record.
size_t Batch::bytes_in_client() const {
  size_t bytes = cells_.size() * kBytesOfAKey;
  for (const Call& call : calls_) bytes += 2 * call.args.total_bytes();
  return bytes;
}

tessera_request Batch::request() {
  steps_.clear();
  for (size_t i = 0; i < cells_.size(); ++i) steps_.push_back(Request::get(cells_.key(i)));
  const bool blind = writes_ && form_ != Form::kExec && make_steps_blind();
  tessera_request request = steps_[0];
  if (steps_.size() > 1) {
    request = {.op = TESSERA_TRANSACTION,
               .update_context = this,
               .one_try = form_ == Form::kRun ? 1U : 0U,
               .steps = steps_.data(),
               .step_count = steps_.size(),
               .transaction = blind ? nullptr : &Batch::transact};
  } else if (!blind && (writes_ || !watches_.empty())) {
    request = Request::update(cells_.key(0), &Batch::update, this);
  }
  op_ = blind ? steps_[0].op : request.op;
  return request;
}

// A lone delete, or any number of plain puts, need not read their keys, and so cannot find them changed.
bool Batch::make_steps_blind() {
  if (!std::ranges::all_of(calls_, [](const Call& call) { return call.command->blind != nullptr; }))
    return false;
  const int64_t now_ms = session_->channel.time_ms();
  bool blind = true;
  try {
    for (const auto& [command, args] : calls_) {
      const size_t words = command->keys == Keys::kPairs ? 2 : args.size();
      for (size_t i = 0; i < args.size() && blind; i += words) {
        tessera_request& step = steps_[cells_.position(args[i])];
        blind = command->blind(args.from(i, words), now_ms, step) && (step.op == TESSERA_PUT || size() == 1);
      }
    }
  } catch (const Refusal&) {
    blind = false;  // The command meets it again when it runs, and replies.
  }
  for (size_t i = 0; i < steps_.size() && !blind; ++i) steps_[i] = Request::get(cells_.key(i));
  return blind;
}

tessera_action Batch::update(void* self, tessera_item* item) {
  const bool commit = static_cast<Batch*>(self)->run({&item, 1}) == TESSERA_WRITE;
  return commit ? static_cast<tessera_action>(std::exchange(item->action, TESSERA_KEEP)) : TESSERA_KEEP;
}

tessera_action Batch::transact(void* self, tessera_item* const* items, size_t count) {
  // It commits even if nothing has changed, so that TESSERA_CONFLICT for a run always means a rival.
  auto& batch = *static_cast<Batch*>(self);
  const tessera_action action = batch.run({items, count});
  return batch.form_ == Form::kRun && batch.gave_up_ == TESSERA_OK ? TESSERA_WRITE : action;
}

tessera_action Batch::run(std::span<tessera_item* const> items) {
  const auto give_up = [&](uint32_t status, Bytes cause) {
    gave_up_ = status;
    std::string(cause).swap(replies_);
    replies_charge_.set(0);
    cells_.release();
    return TESSERA_KEEP;
  };
  gave_up_ = TESSERA_OK;
  missing_key_.reset();
  replies_.clear();
  for (const auto& [position, version] : watches_) {
    if (items[position]->version != version || version == tessera_version{}) {
      Reply(replies_, session_->protocol).null_array();
      return TESSERA_KEEP;
    }
  }
  try {
    run_commands(items);
  } catch (const MissingKey& missing) {
    missing_key_ = missing.key;
    return give_up(TESSERA_INVALID, missing.what());
  } catch (const Shortage&) {
    return give_up(TESSERA_UNAVAILABLE, kNoMemory);
  } catch (const Overrun& overrun) {
    return give_up(TESSERA_INVALID, overrun.what());
  }
  tessera_action action = TESSERA_KEEP;
  for (size_t i = 0; i < items.size(); ++i) {
    items[i]->action = cells_.at(i).store(*items[i]);
    if (items[i]->action != TESSERA_KEEP) action = TESSERA_WRITE;
  }
  return action;
}

void Batch::run_commands(std::span<tessera_item* const> items) {
  const int64_t now_ms = session_->channel.time_ms();
  size_t loaded_bytes = 0;
  for (size_t i = 0; i < items.size(); ++i) {
    cells_.at(i).load(*items[i], now_ms);
    loaded_bytes += items[i]->value.size;
  }
  // The client counts a get's value itself. Anything else keeps its values, and reads or writes them once
  // more.
  cells_.charge(session_->memory, op_ == TESSERA_GET ? 0 : 2 * loaded_bytes);
  session_->interpreter.renew_budget();
  Reply reply(replies_, session_->protocol, form_ == Form::kRun ? kMaxRunBytes : kMaxReplyBytes,
              &replies_charge_);
  if (form_ == Form::kExec) reply.array(calls_.size());
  for (const auto& [command, args] : calls_) {
    apply(*command, args, cells_, session_, reply);
    check_whole(reply);
  }
}

void Batch::finish(const tessera_result& result) {
  status_ = TESSERA_OK;
  const bool contested = form_ == Form::kRun && cells_.size() > 1 && result.status == TESSERA_CONFLICT;
  if (failed(result.status) || contested) {
    missing_key_.reset();
    return fail(result);
  }
  if (op_ == TESSERA_GET) {
    tessera_item item{.present = result.status == TESSERA_OK ? 1 : 0,
                      .value = result.value,
                      .expires_at_ms = result.expires_at_ms,
                      .type = result.type};
    update(this, &item);
  } else if (op_ == TESSERA_PUT) {
    for (size_t i = 0; i < size(); ++i) Reply(replies_, session_->protocol).ok();
  } else if (op_ == TESSERA_DELETE) {
    Reply(replies_, session_->protocol).integer(result.status == TESSERA_OK ? 1 : 0);
  }
  cells_.release();
  if (gave_up_ == TESSERA_OK) return;
  if (form_ == Form::kRun) return fail({.status = TESSERA_CONFLICT});
  const std::string cause = replies_.starts_with("ERR ") ? replies_.substr(4) : replies_;
  const tessera_result refusal{.status = gave_up_, .message = cause.c_str()};
  session_->channel.observe(refusal, session_->channel.env().now());
  fail(refusal);
}

void Batch::fail(const tessera_result& result) {
  status_ = result.status;
  cells_.release();
  replies_.clear();
  const bool unknown = result.status == TESSERA_UNKNOWN;
  // One key may be the cause, as when a full cluster refuses a put and would take a delete.
  should_split_ = form_ == Form::kRun && !unknown && !is_temporary(result.status);
  if (should_split_) return;
  Reply reply(replies_, session_->protocol);
  const std::string error = error_for(result);
  if (form_ != Form::kRun) return reply.error(error);
  for (const Call& call : calls_) {
    reply.error(unknown && !call.command->has(Command::kWrites)
                    ? "UNAVAILABLE it ran beside a write whose outcome is unknown"
                    : error);
  }
}

}  // namespace tessera::gateway
