// The commands on sets.
#include <array>

#include "collection/common.h"

namespace tessera::collection {
namespace {

size_t add_members(Holder& key, Args members) {
  const Entries set = key.open(TESSERA_SET);
  const EntryList names = sorted(listed(members));
  const Findings old = set.find(names);
  Editor editor(set);
  for (size_t i = 0; i < names.size(); ++i) {
    if (!old[i]) editor.put({names[i]}, std::nullopt);
  }
  key.store(editor);
  return std::ranges::count(old, false, &std::optional<Bytes>::has_value);
}

void remove_members(Holder& key, const Entries& set, const EntryList& members) {
  if (members.size() == set.size()) return remove_span(key, set, {0, set.size()});
  Editor editor(set);
  for (const Bytes member : members) editor.remove(member);
  key.store(editor);
}

void sadd(const Call& call) { call.reply.count(add_members(call.key(), call.args.from(1))); }
void srem(const Call& call) { remove_names(call, TESSERA_SET); }

void spop(const Call& call) {
  const std::optional<size_t> count = pop_count(call.args);
  const Entries set = call.key().open(TESSERA_SET);
  const EntryList members = set.pick(draw(count.value_or(1), set.size(), call.random));
  remove_members(call.key(), set, members);
  if (!count && set.empty()) return call.reply.null();
  if (count) call.reply.set(members.size());
  for (const Bytes member : members) call.reply.bulk(member);
}

void smove(const Call& call) {
  const Entries source = call.key().open(TESSERA_SET);
  if (!source.empty()) call.target().open(TESSERA_SET);
  const std::optional<Bytes> member = source.find(call.args[2]);
  if (member && call.args[0] != call.args[1]) {
    remove_members(call.key(), source, {*member});
    add_members(call.target(), call.args.from(2));
  }
  call.reply.integer(member ? 1 : 0);
}

template <bool Several>
void test_members(const Call& call) {
  const Findings found = call.key().open(TESSERA_SET).find(listed(call.args.from(1)));
  if (Several) call.reply.array(found.size());
  for (const std::optional<Bytes>& member : found) call.reply.integer(member ? 1 : 0);
}

// ---- Several sets ----

using Members = EntryList;  // Each once, in any order.
using Combine = Members (*)(std::span<const Holder> keys);

Members unite(std::span<const Holder> keys) {
  Members all = keys.front().open(TESSERA_SET).all();
  for (const Holder& key : keys.subspan(1)) {
    std::ranges::copy(key.open(TESSERA_SET).all(), std::back_inserter(all));
    all = sorted(std::move(all));
  }
  return all;
}

// The members of one set that are in all the others, or those of the first that are in no other.
template <bool InOthers>
Members sift(std::span<const Holder> keys) {
  const auto size_of = [](const Holder& key) { return key.open(TESSERA_SET).size(); };
  const Holder& sifted = InOthers ? *std::ranges::min_element(keys, {}, size_of) : keys.front();
  Members left = sifted.open(TESSERA_SET).all();
  for (const Holder& key : keys) {
    if (&key == &sifted) continue;
    const Findings found = key.open(TESSERA_SET).find(left);
    size_t kept = 0;
    for (size_t i = 0; i < left.size(); ++i) {
      if (found[i].has_value() == InOthers) left[kept++] = left[i];
    }
    left.resize(kept);
  }
  return left;
}

template <Combine Make>
void combine(const Call& call) {
  const Members members = Make(call.keys);
  call.reply.set(members.size());
  for (const Bytes member : members) call.reply.bulk(member);
}

template <Combine Make>
void combine_and_store(const Call& call) {
  const Members members = sorted(Make(call.keys.first(call.keys.size() - 1)));
  WholeHead head;
  for (const Bytes member : members) head.add({member});
  call.target().overwrite(TESSERA_SET, head);
  call.reply.count(members.size());
}

void sintercard(const Call& call) {
  const size_t limit = limit_of_count(call.args.from(1 + call.keys.size()));
  call.reply.count(std::min(sift<true>(call.keys).size(), limit));
}

KeyPlaces all_arguments(Args args) { return {0, args.size()}; }
KeyPlaces target_and_sources(Args args) { return {1, args.size() - 1, true}; }

KeyPlaces counted_keys(Args args) {
  const size_t count = at_least(1, args[0], "ERR numkeys should be greater than 0");
  if (count >= args.size()) throw Refusal("ERR Number of keys can't be greater than number of args");
  return {1, count};
}

constexpr Showing kShowing{TESSERA_SET};

constexpr auto kCommands = std::to_array<Command>({
    {"sadd", -3, sadd, kWrites},
    {"srem", -3, srem, kWrites},
    {"spop", -2, spop, kAccumulates},
    {"smove", 4, smove, kWrites, first_two},
    {"sismember", 3, test_members<false>},
    {"smismember", -3, test_members<true>},
    {"scard", 2, count_entries<TESSERA_SET>},
    {"smembers", 2, combine<unite>},
    {"srandmember", -2, [](const Call& call) { reply_at_random(call, kShowing); }},
    {"sscan", -3, [](const Call& call) { scan(call, kShowing); }},
    {"sunion", -2, combine<unite>, kReads, all_arguments},
    {"sinter", -2, combine<sift<true>>, kReads, all_arguments},
    {"sdiff", -2, combine<sift<false>>, kReads, all_arguments},
    {"sintercard", -3, sintercard, kReads, counted_keys},
    // The target may be one of the sources.
    {"sunionstore", -3, combine_and_store<unite>, kAccumulates, target_and_sources},
    {"sinterstore", -3, combine_and_store<sift<true>>, kAccumulates, target_and_sources},
    {"sdiffstore", -3, combine_and_store<sift<false>>, kAccumulates, target_and_sources},
});

}  // namespace

std::span<const Command> set_commands() { return kCommands; }

}  // namespace tessera::collection
