#include "gateway/blocking/lines.h"

#include <bit>

#include "gateway/resp/reply.h"

namespace tessera::gateway {
namespace {

// A watch cannot be called off, nor can its interval be changed.
constexpr Duration kWatchLasts = 1s;
constexpr Duration kAfterRefusal = 5ms;

// As with channels, it grows with the silence. Watches with equal intervals share their messages.
Duration interval_after(Duration silence) {
  return static_cast<int64_t>(std::bit_floor(std::clamp<uint64_t>(silence / 1s, 1, 16))) * 1ms;
}

}  // namespace

PopLines::Member::Member(PopLines& lines, Args keys, tessera_type type, Signal& called)
    : places_(keys.size()), type_(type), called_(called) {
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto [line, is_new] = lines.lines_.try_emplace(std::string(keys[i]), lines.backend_.env());
    places_[i].member = this;
    places_[i].line = &line->second;
    line->second.places.push_back(places_[i]);
    if (is_new) lines.tasks_.spawn(lines.serve(line));
  }
}

void PopLines::Member::report(Luck luck) {
  if (!call_) return;
  Line& line = *places_[*call_].line;
  call_.reset();
  line.luck = luck;
  line.reported.notify();
}

Task<> PopLines::serve(Lines::iterator line) {
  Env& env = backend_.env();
  Time changed_at = env.now();
  co_await sleep_for(env, 0ns);
  for (tessera_version seen{}; !line->second.places.empty();) {
    const tessera_result result = co_await backend_.ask(
        Request::watch(line->first, seen).every(interval_after(env.now() - changed_at)).timeout(kWatchLasts));
    const auto type = static_cast<tessera_type>(result.counter);
    if (failed(result.status)) {
      // The waiters' own pops then tell them why.
      if (!is_temporary(result.status)) co_await call_waiters(line->second, std::nullopt);
      co_await sleep_for(env, kAfterRefusal);
    } else if (result.repeated == 0) {
      seen = result.version;
      changed_at = env.now();
      if (result.status != TESSERA_OK || (type != TESSERA_LIST && type != TESSERA_SORTED_SET)) continue;
      co_await call_waiters(line->second, type);
      // Elements may be left, for a waiter that is busy with another key or is about to join.
      seen = {};
      if (line->second.luck == Luck::kUntried) co_await sleep_for(env, kAfterRefusal);
    }
  }
  lines_.erase(line);
}

Task<> PopLines::call_waiters(Line& line, std::optional<tessera_type> type) {
  for (line.luck = Luck::kUntried; line.luck != Luck::kFoundNone;) {
    const auto next = std::ranges::find_if(line.places, [type](const Member::Place& place) {
      return type.value_or(place.member->type_) == place.member->type_;
    });
    // One that another line has called keeps its place, since it may come back with nothing.
    if (next == line.places.end() || next->member->call_) break;
    Member& member = *next->member;
    member.call_ = &*next - member.places_.data();
    member.called_.notify();
    co_await line.reported.wait();
  }
}

}  // namespace tessera::gateway
