#include "store/plan.h"

#include <algorithm>
#include <charconv>

namespace tessera {
namespace {

// Ten minutes are promised. The rest allows for clocks that disagree.
constexpr uint32_t kRememberIdsSeconds = 15 * 60;

constexpr Cause kFull{TESSERA_FULL, "the cluster's memory is full; delete keys or add servers"};

bool same(tessera_version a, tessera_version b) {
  return a.slot != 0 && a.slot == b.slot && a.number == b.number;
}

bool is_blind(const Submission& request) {
  return request.op == TESSERA_PUT && request.condition == TESSERA_ALWAYS && !request.keeps_expiry &&
         !request.has_id;
}

Buffer copy_of(Bytes bytes) {
  Buffer buffer(bytes.size());
  append(buffer.data(), bytes);
  return buffer;
}

// Only what an increment would write: no sign or zeros in front, and no spaces.
std::optional<int64_t> parse_counter(Bytes text) {
  int64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size() || std::to_string(number) != text)
    return std::nullopt;
  return number;
}

// The key's state, as the requests so far have left it.
class Planner {
 public:
  explicit Planner(const Circumstances& circumstances) : given_(circumstances) {
    if (given_.current == nullptr) return;
    const Record& record = given_.current->record;
    for (size_t at = 0; at < record.request_ids.size(); at += sizeof(RequestId)) {
      const auto id = load<RequestId>(record.request_ids.data() + at);
      if (int64_t{id.forget_at_s} * 1000 > given_.wall_ms) plan_.ids.push_back(id);
    }
    // An expired key is deleted before anyone is told that it is absent, or a slower clock could bring it
    // back.
    changed_ = record.expired(given_.wall_ms);
    if (changed_) return;
    if (!record.ghost) state_ = {true, record.value, given_.current->bytes, record.expires_at_ms};
    version_ = given_.version;
  }

  void apply(Submission& request) {
    request.wrote_last = false;
    request.result = {.tag = request.result.tag};
    const bool marks = request.op == TESSERA_MARK;
    request.end(marks ? mark(request) : is_repeat(request) ? repeat(request) : attempt(request));
    // A plain put does not read the record, which may be a mark, so its refusal names no version.
    if ((state_.present || marks) && request.result.status != TESSERA_FULL) request.result.version = version_;
    request.result.expires_at_ms = state_.expires_at_ms;
  }

  Plan finish() && {
    if (!changed_) return std::move(plan_);
    plan_.kind = Plan::Kind::kRecord;
    for (Submission* mark : marks_) mark->wrote_last = true;
    if (state_.present) {
      if (last_writer_ != nullptr) last_writer_->wrote_last = true;
      plan_.value = state_.value;
      plan_.value_owner = state_.owner;
      plan_.expires_at_ms = state_.expires_at_ms;
    } else if (!plan_.ids.empty() || !marks_.empty()) {
      plan_.ghost = true;
      for (const RequestId& id : plan_.ids)
        plan_.expires_at_ms = std::max(plan_.expires_at_ms, int64_t{id.forget_at_s} * 1000);
      for (const Submission* mark : marks_)
        plan_.expires_at_ms = std::max(plan_.expires_at_ms, mark->expires_at_ms);
    } else {
      plan_.kind = given_.current != nullptr ? Plan::Kind::kTombstone : Plan::Kind::kNothing;
    }
    return std::move(plan_);
  }

 private:
  struct State {
    bool present = false;
    Bytes value;
    Buffer owner;
    int64_t expires_at_ms = 0;
  };

  bool is_repeat(const Submission& request) const {
    return request.has_id && std::ranges::any_of(plan_.ids, [&](const RequestId& id) {
             return id.low == request.id.low && id.high == request.id.high;
           });
  }

  Cause repeat(Submission& request) const {
    request.result.repeated = 1;
    if (request.op == TESSERA_INCREMENT && state_.present)
      request.result.counter = parse_counter(state_.value).value_or(0);
    return {};
  }

  // A record that stands is left alone, so that those who mark one key do not end each other's marks.
  Cause mark(Submission& request) {
    if (version_.slot != 0) return {};
    if (!state_.present && given_.memory_full) return kFull;
    changed_ = true;
    marks_.push_back(&request);
    return {};
  }

  Cause attempt(Submission& request) {
    if (request.condition == TESSERA_IF_ABSENT && state_.present)
      return {TESSERA_CONFLICT, "the key has a value"};
    if (request.condition == TESSERA_IF_PRESENT && !state_.present)
      return {TESSERA_CONFLICT, "the key has no value"};
    if (request.condition == TESSERA_IF_VERSION && !same(request.version, version_)) {
      return {TESSERA_CONFLICT, "the key is not at that version"};
    }
    State next = state_;
    if (!request.keeps_expiry) next.expires_at_ms = request.expires_at_ms;
    if (const Cause refusal = change(request, next); refusal.status != TESSERA_OK) return refusal;
    if (next.expires_at_ms != 0 && next.expires_at_ms <= given_.wall_ms) next.present = false;
    if (next.present && request.op != TESSERA_EXPIRE && given_.memory_full) return kFull;
    if (request.has_id) {
      if (plan_.ids.size() >= given_.max_request_ids)
        return {TESSERA_BUSY, "the key already remembers as many request ids as it can"};
      plan_.ids.push_back({request.id.low, request.id.high,
                           static_cast<uint32_t>((given_.wall_ms / 1000) + kRememberIdsSeconds)});
    } else {
      plan_.repeatable = false;
    }
    state_ = next.present ? std::move(next) : State{};
    version_ = {};
    changed_ = true;
    last_writer_ = &request;
    marks_.clear();
    return {};
  }

  Cause change(Submission& request, State& next) const {
    const auto set = [&next](Buffer owner, Bytes value) {
      next = {true, value, std::move(owner), next.expires_at_ms};
      return Cause{};
    };
    const auto set_copy = [&set](Bytes value) {
      const Buffer copy = copy_of(value);
      return set(copy, copy.bytes());
    };
    switch (request.op) {
      case TESSERA_PUT:
        return set(request.data, request.value());
      case TESSERA_DELETE:
        next.present = false;
        return state_.present ? Cause{} : kAbsent;
      case TESSERA_EXPIRE:
        return state_.present ? Cause{} : kAbsent;
      case TESSERA_INCREMENT: {
        const auto number = state_.present ? parse_counter(state_.value) : 0;
        if (!number) return {TESSERA_INVALID, "the value is not a 64-bit decimal integer"};
        if (__builtin_add_overflow(*number, request.delta, &request.result.counter)) {
          return {TESSERA_INVALID, "the counter would overflow"};
        }
        return set_copy(std::to_string(request.result.counter));
      }
      default: {
        tessera_item item{state_.present ? 1 : 0,
                          {state_.value.data(), state_.value.size()},
                          state_.expires_at_ms,
                          version_};
        const tessera_action action = request.update(request.update_context, &item);
        if (action == TESSERA_REMOVE) {
          next.present = false;
          return state_.present ? Cause{} : kAbsent;
        }
        if (action != TESSERA_WRITE) return {TESSERA_CONFLICT, "the update function changed nothing"};
        if (item.value.size > given_.max_value_bytes)
          return {TESSERA_INVALID, "the new value is over the limit of 4194304 bytes"};
        if (request.keeps_expiry) next.expires_at_ms = item.expires_at_ms;
        return set_copy({item.value.data, item.value.size});
      }
    }
  }

  const Circumstances& given_;
  Plan plan_;
  State state_;
  tessera_version version_{};
  bool changed_ = false;
  Submission* last_writer_ = nullptr;
  std::vector<Submission*> marks_;  // Since that write. They get the version of the planned record.
};

}  // namespace

Plan make_plan(List<Submission>& requests, const Circumstances& circumstances) {
  Planner planner(circumstances);
  for (Submission& request : requests) planner.apply(request);
  Plan plan = std::move(planner).finish();
  // With full memory some are refused, so what is written may be only the old record's expiry.
  plan.blind = !circumstances.memory_full && all_blind(requests);
  return plan;
}

bool all_blind(const List<Submission>& requests) {
  return !requests.empty() && std::ranges::all_of(requests, is_blind);
}

bool need_record(const List<Submission>& requests, Slot slot) {
  if (requests.empty() || (slot.expires() && !all_blind(requests))) return true;
  return std::ranges::any_of(requests, [](const Submission& request) {
    return request.op != TESSERA_PUT && request.op != TESSERA_DELETE;
  });
}

bool likely_to_write(const List<Submission>& requests, Sighting seen) {
  return std::ranges::any_of(requests, [&](const Submission& request) {
    if (request.condition == TESSERA_IF_VERSION) return same(request.version, version_of(seen));
    return request.condition != TESSERA_IF_ABSENT && request.op != TESSERA_MARK;
  });
}

uint64_t likely_frame_bytes(const List<Submission>& requests, Slot slot) {
  constexpr uint64_t kOverhead = frame_bytes(kRecordHeaderBytes) + 16;
  if (requests.empty() || requests.back().op == TESSERA_DELETE) return kOverhead;
  const Submission& last = requests.back();
  return kOverhead + (last.op == TESSERA_PUT || !slot.full() ? last.data.size() : slot.length());
}

}  // namespace tessera
