#include "client/notice/listeners.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/check.h"

namespace tessera {
namespace {

// It also keeps a result with entries from passing for that of a transaction. See step_report.h.
constexpr Bytes kPositionMark = "p";
constexpr size_t kMostCatchingUp = 2 * kRings;

}  // namespace

std::vector<uint32_t> rings_for(ChannelName channel) {
  if (channel.kind != ChannelKind::kPattern) return {ring_of(channel.name)};
  std::vector<uint32_t> all;
  while (all.size() < kRings) all.push_back(all.size());
  return all;
}

void give_positions(Submission& request, std::span<const RingPosition> positions) {
  const Buffer value(kPositionMark.size() + positions.size_bytes());
  append(append(value.data(), kPositionMark), bytes_in(positions));
  if (!request.page) request.page = std::make_unique<ScanPage>();
  request.page->records.push_back(value);
  request.result.value = {value.data(), value.size()};
}

bool is_position_for(ChannelKind kind, Bytes position) {
  const size_t rings = kind == ChannelKind::kPattern ? kRings : 1;
  return position.starts_with(kPositionMark) &&
         position.size() == kPositionMark.size() + (rings * sizeof(RingPosition));
}

class Listeners::Listener {
 public:
  Listener(Listeners& all, std::unique_ptr<Submission> request, ChannelKind kind, bool at_once)
      : all_(all), host_(all.host_), request_(std::move(request)), name_(request_->data), at_once_(at_once) {
    const ChannelName channel{kind, request_->key()};
    const char* position = request_->value().data() + kPositionMark.size();
    for (const uint32_t ring : rings_for(channel)) {
      places_.push_back(
          {&all.follower_of(ring),
           {channel, interval_of(*request_), load<RingPosition>(position), [this] { wake(); }}});
      position += sizeof(RingPosition);
    }
    deadline_.at(request_->deadline);
  }

  Task<> run() {
    // A few rings can fill a result, so no ring always comes first.
    const size_t first = places_.size() > 1 ? host_.new_id() / 2 : 0;
    while (request_) {
      TaskGroup reads(host_.env);
      bool is_seated = true;
      for (size_t i = 0; i < places_.size(); ++i) {
        Place& place = places_[(first + i) % places_.size()];
        if (!at_once_ && place.follower->serve(place.seat, harvest_)) continue;
        is_seated = false;
        reads.spawn(catch_up_in_turn(place));
      }
      co_await reads.join();
      if (!request_) break;
      if (at_once_) co_return failure_.status == TESSERA_OK || !harvest_.empty() ? answer() : end(failure_);
      if (!harvest_.empty()) {
        // If one ring always has messages at hand, nobody sits, and the others would never be read.
        if (places_.size() > 1 && !TESSERA_MUTANT(only_seats_are_followed)) {
          for (const Place& place : places_) place.follower->look_beyond(place.seat);
        }
        co_return answer();
      }
      if (!is_seated) continue;
      for (Place& place : places_) place.follower->sit(place.seat);
      co_await woken_.wait();
    }
  }

 private:
  struct Place {
    Follower* follower;
    Follower::Seat seat;
    bool has_reached_end = false;  // As it was after the request began.
  };

  void wake() {
    for (Place& place : places_) place.follower->leave(place.seat);
    woken_.notify();
  }

  Task<> catch_up_in_turn(Place& place) {
    if (all_.catching_up_ == kMostCatchingUp) {
      Signal turn(host_.env);
      all_.line_.push_back(&turn);
      co_await turn.wait();
    } else {
      ++all_.catching_up_;
    }
    const Cause cause = request_ ? co_await catch_up(place) : Cause{};
    if (cause.status == TESSERA_UNAVAILABLE) {
      failure_ = cause;
    } else if (cause.status != TESSERA_OK && request_) {
      end(cause);  // The other rings' messages would hide it.
    }
    if (all_.line_.empty()) {
      --all_.catching_up_;
    } else {
      all_.line_.front()->notify();
      all_.line_.pop_front();
    }
  }

  Task<Cause> catch_up(Place& place) {
    TESSERA_PROBE("listener read the ring for itself");
    RingPosition& at = place.seat.position;
    OwnedRun head;
    if (const Cause cause = take_run(co_await host_.read(place.follower->key()), head);
        cause.status != TESSERA_OK)
      co_return cause;
    if ((head.life != at.life && !TESSERA_MUTANT(follower_ignores_life)) || head.next() < at.number)
      co_return kRingLost;
    while (at.number < head.next() && request_ && !harvest_.is_full()) {
      std::vector<Delivery> deliveries;
      if (const Cause cause = co_await read_deliveries(host_, head, at.number, deliveries);
          cause.status != TESSERA_OK)
        co_return cause;
      for (Delivery& delivery : deliveries) {
        if (!request_ || harvest_.is_full()) break;
        delivery.collect(place.seat.channel, harvest_);
        ++at.number;
      }
      if (!at_once_) break;
    }
    place.seat.is_in_doubt = false;
    place.has_reached_end = at.number == head.next();
    if (place.has_reached_end) place.follower->note_end(at);
    co_return Cause{};
  }

  std::vector<RingPosition> positions() const {
    std::vector<RingPosition> all;
    all.reserve(places_.size());
    for (const Place& place : places_) all.push_back(place.seat.position);
    return all;
  }

  // A failure would lose how far the listener has come, and a busy ring may soon drop where it began.
  void give_up() {
    wake();
    const Time lately = request_->deadline - NoticeHost::kLately;
    const bool has_heard = !at_once_ && std::ranges::all_of(places_, [&](const Place& place) {
      return place.follower->has_heard_since(lately);
    });
    const bool has_moved = bytes_in(positions()) != request_->value().substr(kPositionMark.size());
    has_heard || has_moved ? answer() : end(failure_.status != TESSERA_OK ? failure_ : kNoAnswer);
  }

  void answer() {
    if (!harvest_.empty()) all_.note_activity(host_.env.now());
    request_->page = std::move(harvest_.page);
    give_positions(*request_, positions());
    request_->result.repeated = at_once_ && std::ranges::all_of(places_, &Place::has_reached_end) ? 1 : 0;
    end({});
  }

  void end(Cause cause) {
    deadline_.cancel();
    host_.answer(std::move(request_), cause);
  }

  Listeners& all_;
  NoticeHost& host_;
  std::unique_ptr<Submission> request_;  // Null once it has ended. Its gets may go on.
  const Buffer name_;                    // The seats point into it.
  const bool at_once_;
  boost::container::small_vector<Place, 1> places_;
  Harvest harvest_;
  Cause failure_;  // A passing one.
  Signal woken_{host_.env};
  Timer deadline_{host_.env, [this] { give_up(); }};
};

Follower& Listeners::follower_of(uint32_t ring) {
  std::optional<Follower>& follower = followers_.at(ring);
  return follower ? *follower : follower.emplace(host_, pace_, ring);
}

Task<> Listeners::listen(std::unique_ptr<Submission> request, ChannelKind kind, bool at_once) {
  Listener listener(*this, std::move(request), kind, at_once);
  co_await listener.run();
}

}  // namespace tessera
