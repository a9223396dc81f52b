// The commands on sets. An entry is a member, and they are sorted.
#include <array>

#include "collection/common.h"

namespace tessera::collection {
namespace {

Bytes member_of(Bytes entry) { return entry; }
bool contains(Run run, Bytes member) { return find_name(run, member_of, member).found; }

size_t add_members(Holder& key, Args members) {
  const Run run = key.open(TESSERA_SET);
  Editor editor(run);
  size_t added = 0;
  for (const Bytes member : sorted(members)) {
    const auto [position, found] = find_name(run, member_of, member);
    if (!found) editor.insert(position, {member});
    added += found ? 0 : 1;
  }
  if (added > 0) key.store(TESSERA_SET, std::move(editor));
  return added;
}

void remove_at(Holder& key, Run run, std::span<const size_t> positions) {
  Editor editor(run);
  for (const size_t position : positions) editor.drop({position, position + 1});
  if (!positions.empty()) key.store(TESSERA_SET, std::move(editor));
}

void sadd(const Call& call) { call.reply.count(add_members(call.key(), call.args.from(1))); }
void srem(const Call& call) { remove_names(call, TESSERA_SET, member_of); }

void spop(const Call& call) {
  const std::optional<size_t> count = pop_count(call.args);
  const Run run = call.key().open(TESSERA_SET);
  const std::vector<size_t> positions = draw(count.value_or(1), run.size(), call.random);
  remove_at(call.key(), run, positions);
  if (!count && run.empty()) return call.reply.null();
  if (count) call.reply.set(positions.size());
  for (const size_t position : positions) call.reply.bulk(run[position]);
}

void smove(const Call& call) {
  const Run source = call.key().open(TESSERA_SET);
  if (!source.empty()) call.target().open(TESSERA_SET);
  const auto [position, found] = find_name(source, member_of, call.args[2]);
  if (found && call.args[0] != call.args[1]) {
    remove_at(call.key(), source, {&position, 1});
    add_members(call.target(), call.args.from(2));
  }
  call.reply.integer(found ? 1 : 0);
}

template <bool Several>
void test_members(const Call& call) {
  const Run run = call.key().open(TESSERA_SET);
  if (Several) call.reply.array(call.args.size() - 1);
  for (size_t i = 1; i < call.args.size(); ++i) call.reply.integer(contains(run, call.args[i]) ? 1 : 0);
}

// ---- Several sets ----

using Members = std::vector<Bytes>;  // Sorted.
using Combine = Members (*)(std::span<const Holder> keys);

Members members_of(const Holder& key) {
  const Run run = key.open(TESSERA_SET);
  Members members(run.size());
  for (size_t position = 0; position < run.size(); ++position) members[position] = run[position];
  return members;
}

Members unite(std::span<const Holder> keys) {
  Members all = members_of(keys.front());
  for (const Holder& key : keys.subspan(1))
    std::ranges::set_union(std::exchange(all, {}), members_of(key), std::back_inserter(all));
  return all;
}

// The members of the first that are in all the others, or in none.
template <bool InOthers>
Members sift(std::span<const Holder> keys) {
  Members left = members_of(keys.front());
  for (const Holder& key : keys.subspan(1)) {
    const Run other = key.open(TESSERA_SET);
    std::erase_if(left, [&](Bytes member) { return contains(other, member) != InOthers; });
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
  const Members members = Make(call.keys.first(call.keys.size() - 1));
  Editor editor;
  for (const Bytes member : members) editor.insert(0, {member});
  call.target().overwrite(TESSERA_SET, std::move(editor));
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

constexpr Showing kShowing{TESSERA_SET, member_of};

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
