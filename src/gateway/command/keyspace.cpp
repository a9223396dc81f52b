// The commands that walk the keys.
#include <algorithm>
#include <array>
#include <charconv>
#include <deque>
#include <unordered_map>
#include <unordered_set>

#include "client/read/scan.h"
#include "gateway/session.h"
#include "words/text.h"

namespace tessera::gateway {
namespace {

// COUNT is a hint. Honouring the usual 10 would take thousands of calls to cross even an empty index.
constexpr uint32_t kLeastPageKeys = 256;
constexpr uint32_t kMaxPageKeys = 4096;
constexpr uint32_t kWalkedPageKeys = 1024;
constexpr size_t kBytesPerListedKey = 64;  // In a hash set.

std::span<const tessera_entry> entries(const tessera_result& page) {
  return {page.entries, page.entry_count};
}

// The elements of an array of keys, each once. A scan repeats those that move within their shard.
class Matches {
 public:
  explicit Matches(Session& session)
      : session_(session), charge_(session.memory), listed_charge_(session.memory) {}

  // Returns false if they have become too many.
  bool add(const tessera_result& page, Bytes pattern, std::optional<uint8_t> type = {}) {
    if (std::exchange(shard_, page.counter) != page.counter) std::exchange(listed_, {});
    Charge charge(session_.memory);
    std::string& text = pages_.emplace_back();
    Reply reply(text, Protocol::kResp2, kMaxReplyBytes - std::min(bytes_, kMaxReplyBytes), &charge);
    std::unordered_map<Bytes, size_t> ends;  // Where each new key ends in the text.
    for (const tessera_entry& entry : entries(page)) {
      const Bytes key = view_of(entry.key);
      if (type && view_of(page.value).at(&entry - page.entries) != static_cast<char>(*type)) continue;
      if (!glob_matches(pattern, key) || listed_.contains(key) || ends.contains(key)) continue;
      reply.bulk(key);
      ends.emplace(key, text.size() - 2);
    }
    if (reply.overflowed()) {
      error_ = reply.lacked_memory() ? Shortage().what() : kReplyTooLarge;
    } else if (!listed_charge_.ask((listed_.size() + ends.size()) * kBytesPerListedKey)) {
      error_ = Shortage().what();
    }
    if (!error_.empty()) return false;
    for (const auto& [key, end] : ends) listed_.insert(Bytes(text).substr(end - key.size(), key.size()));
    count_ += ends.size();
    bytes_ += text.size();
    charge_.set(charge_.bytes() + charge.bytes());
    return true;
  }

  // Sends the array behind the start of the reply, or else an error.
  void send(Reply& reply, std::string start = {}) {
    if (!error_.empty()) return reply.error(error_);
    Reply(start, Protocol::kResp2).array(count_);
    session_.output.take(start);
    for (std::string& page : pages_) session_.output.take(page);
  }

 private:
  Session& session_;
  Charge charge_;
  Charge listed_charge_;
  std::deque<std::string> pages_;
  int64_t shard_ = 0;
  std::unordered_set<Bytes> listed_;  // Of that shard. They point into the pages.
  std::string error_;
  size_t bytes_ = 0;
  size_t count_ = 0;
};

// Pages through the user's keys, leaving out some that lack a prefix.
class Walk {
 public:
  // One that only reads ends early when the connection does. Each retry of a client that times out would
  // otherwise leave one more running.
  enum class Use : uint8_t { kReads, kWrites };

  Walk(Session& session, Bytes prefix, Use use = Use::kReads)
      : session_(session), prefix_(session.rights.narrow(prefix)), use_(use) {}

  // False at the end, or when there is an error().
  Task<bool> next() {
    if (page_ && page_->cursor == 0) co_return false;
    if (use_ == Use::kReads && session_.ending) {
      error_ = error_for({.status = TESSERA_UNAVAILABLE, .message = "the connection is ending"});
      co_return false;
    }
    page_ = co_await session_.channel.ask(
        Request::scan(prefix_, page_ ? page_->cursor : 0).count(kWalkedPageKeys));
    if (failed(page_->status)) error_ = error_for(*page_);
    co_return !failed(page_->status);
  }
  const tessera_result& page() const { return *page_; }
  const std::string& error() const { return error_; }

 private:
  Session& session_;
  Bytes prefix_;
  Use use_;
  std::optional<tessera_result> page_;
  std::string error_;
};

struct ScanOptions {
  uint64_t cursor = 0;
  uint32_t count = kLeastPageKeys;
  std::string pattern = "*";
  std::optional<uint8_t> type;
};

Task<> scan_page(ScanOptions options, Session& session, Reply& reply) {
  // Types lie behind the values.
  const tessera_result page = co_await session.channel.ask(
      allow_hidden(Request::scan(session.rights.narrow(glob_prefix(options.pattern)), options.cursor)
                       .count(options.count)
                       .with_values(options.type.has_value())));
  if (failed(page.status)) {
    reply.error(error_for(page));
    co_return;
  }
  Matches matches(session);
  matches.add(page, options.pattern, options.type);
  std::string start = "*2\r\n";
  Reply(start, Protocol::kResp2).bulk(std::to_string(page.cursor));
  matches.send(reply, std::move(start));
}

uint8_t type_argument(Bytes name) {
  if (is(name, "stream")) return UINT8_MAX;
  for (uint8_t type = TESSERA_STRING; type <= TESSERA_LIST; ++type) {
    if (is(name, collection::name_of_type(type))) return type;
  }
  throw Refusal("ERR unknown type name '" + excerpt(name) + "'");
}

Task<> scan(Args args, Session& session, Reply& reply) {
  ScanOptions options;
  const Bytes cursor = args[0];
  const auto [stop, error] = std::from_chars(cursor.data(), cursor.data() + cursor.size(), options.cursor);
  if (error != std::errc{} || stop != cursor.data() + cursor.size()) throw Refusal("ERR invalid cursor");
  if (args.size() % 2 == 0) throw Refusal(kSyntaxError);
  for (size_t i = 1; i < args.size(); i += 2) {
    if (is(args[i], "match")) {
      options.pattern = pattern_argument(args[i + 1]);
    } else if (is(args[i], "count") && integer_argument(args[i + 1]) > 0) {
      options.count = std::clamp<int64_t>(integer_argument(args[i + 1]), kLeastPageKeys, kMaxPageKeys);
    } else if (is(args[i], "type")) {
      options.type = type_argument(args[i + 1]);
    } else {
      throw Refusal(kSyntaxError);
    }
  }
  return scan_page(std::move(options), session, reply);
}

Task<> list_keys(std::string pattern, Session& session, Reply& reply) {
  Walk walk(session, glob_prefix(pattern));
  Matches matches(session);
  while (co_await walk.next() && matches.add(walk.page(), pattern)) continue;
  walk.error().empty() ? matches.send(reply) : reply.error(walk.error());
}

Task<> keys(Args args, Session& session, Reply& reply) {
  return list_keys(std::string(pattern_argument(args[0])), session, reply);
}

Task<> dbsize(Args /*args*/, Session& session, Reply& reply) {
  Walk walk(session, {});
  size_t count = 0;
  size_t before_shard = 0;
  size_t before_table = 0;
  uint64_t asked = 0;
  for (int64_t shard = 0; co_await walk.next(); asked = walk.page().cursor) {
    const tessera_result& page = walk.page();
    if (std::exchange(shard, page.counter) != page.counter) before_shard = count;
    if (page.repeated != 0) count = before_table = before_shard;
    if (begins_a_table(page.version.number))
      count = before_table = begins_a_table(asked) ? count : before_table;
    count += page.entry_count;
  }
  if (walk.error().empty()) {
    reply.integer(static_cast<int64_t>(count));
  } else {
    reply.error(walk.error());
  }
}

struct Erased {
  bool any = false;
  bool goes_on = true;
  std::string error;
  uint64_t loss_mark = UINT64_MAX;  // The lowest, of the archived keys.
};

Task<> erase(OwnedArgs key, Session& session, Erased& erased) {
  static const Command* const kDelete = find_command("del");
  const Footprint footprint({kDelete, key.view()});
  Ledger::Flight flight;
  const tessera_result result =
      co_await session.channel.ask(Request::erase(key.view()[0]), &footprint, &flight);
  // Only a whole flush stands for one that a loss has undone, so the loss mark waits for its end.
  session.ledger.finish(footprint, {.status = result.status});
  erased.any |= outcome_of(result.status) != Outcome::kNotApplied;
  if (failed(result.status)) erased.error = error_for(result);
  erased.goes_on &= !failed(result.status) || Channel::was_overtaken(result);
  if (result.cursor != 0) erased.loss_mark = std::min(erased.loss_mark, result.cursor);
}

Task<> erase_all(Session& session, Reply& reply) {
  Env& env = session.channel.env();
  session.ledger.begin_flush(session.rights.prefix);
  Walk walk(session, {}, Walk::Use::kWrites);
  Erased erased;
  while (erased.goes_on && co_await walk.next()) {
    TaskGroup deletes(session.channel.env());
    for (const tessera_entry& entry : entries(walk.page())) {
      OwnedArgs key;
      key.add(view_of(entry.key));
      deletes.spawn(erase(std::move(key), session, erased));
    }
    co_await deletes.join();
  }
  const std::string& error = erased.error.empty() ? walk.error() : erased.error;
  const Time deadline = env.now() + (error.empty() ? session.shared.settings.timeout() : 0ns);
  while (!session.ledger.have_earlier_flushes_ended()) {
    if (env.now() >= deadline)
      co_return reply.error("UNKNOWN an earlier flush has not ended, and may go on to delete keys");
    co_await sleep_for(env, Channel::kRetryAfter);
  }
  if (error.empty()) {
    if (erased.loss_mark != UINT64_MAX) session.ledger.finish_flush(erased.loss_mark);
    reply.ok();
  } else {
    session.guard.reply_with_error(session.starting, erased.any ? partly_applied(error) : error, reply);
  }
}

Task<> flush(Args args, Session& session, Reply& reply) {
  if (!session.shared.settings.allow_flush)
    throw Refusal("ERR a flush deletes every key of the cluster, so it needs a gateway with --allow-flush");
  if (args.size() > 1 || (args.size() == 1 && !is(args[0], "sync") && !is(args[0], "async"))) {
    throw Refusal(kSyntaxError);
  }
  return erase_all(session, reply);
}

Task<> await_disks(uint32_t timeout_ms, Session& session, Reply& reply) {
  tessera_request request = session.ledger.sync_request();
  request.timeout_ms = timeout_ms;
  const tessera_result result = co_await session.channel.ask(request);
  if (!session.ledger.finish_sync(result))
    co_return reply.error(
        "ERR WAITAOF cannot be used, because a key that was written is not archived, or no key is");
  if (result.cursor != 0) {
    co_return reply.error(
        "UNKNOWN a loss has been accepted that may have undone the writes; repeat them all, or repeat yours "
        "on a new connection");
  }
  reply.array(2);
  reply.integer(std::min<int64_t>(result.counter, 1));
  reply.integer(std::max<int64_t>(result.counter - 1, 0));
}

Task<> waitaof(Args args, Session& session, Reply& reply) {
  if (integer_argument(args[0]) < 0 || integer_argument(args[0]) > 1 || integer_argument(args[1]) < 0)
    throw Refusal("ERR value is out of range");
  const int64_t timeout_ms = integer_argument(args[2]);
  if (timeout_ms < 0) throw Refusal("ERR timeout is negative");
  return await_disks(timeout_ms == 0 ? UINT32_MAX : std::min<int64_t>(timeout_ms, UINT32_MAX), session,
                     reply);
}

constexpr auto kCommands = std::to_array<Command>({
    {.name = "scan", .arity = -2, .run = scan, .flags = Command::kUsesDatabase},
    {.name = "keys", .arity = 2, .run = keys, .flags = Command::kUsesDatabase},
    {.name = "dbsize", .arity = 1, .run = dbsize, .flags = Command::kUsesDatabase},
    {.name = "waitaof", .arity = 4, .run = waitaof},
    {.name = "flushdb", .arity = -1, .run = flush, .flags = Command::kUsesDatabase | Command::kWrites},
    {.name = "flushall", .arity = -1, .run = flush, .flags = Command::kUsesDatabase | Command::kWrites},
});

}  // namespace

std::span<const Command> keyspace_commands() { return kCommands; }

}  // namespace tessera::gateway
