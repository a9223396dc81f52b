#include "store/log_writer.h"

#include "base/check.h"
#include "store/cluster.h"

namespace tessera {
namespace {

// How long the verbs of a close or an early take wait for a message to ride on: two of a game's ticks.
constexpr Duration kRideAlong = 110ms;
constexpr uint32_t kWindowUnits = 64;

struct Run {
  uint32_t start = 0;
  uint32_t units = 0;
};

// The first free run of `wanted` units, or else the longest.
Run find_free_run(std::span<const Word> window, Word mask, uint32_t wanted) {
  Run best;
  Run run;
  for (uint32_t i = 0; i < window.size() && best.units < wanted; ++i) {
    run = window[i] == mask ? Run{run.start, run.units + 1} : Run{i + 1, 0};
    if (run.units > best.units) best = run;
  }
  return best;
}

}  // namespace

Chunk::Chunk(std::shared_ptr<Route> route, std::vector<std::shared_ptr<Link>> links, uint32_t first_unit,
             uint32_t units, uint64_t unit_bytes, uint64_t nonce)
    : route_(std::move(route)),
      links_(std::move(links)),
      first_unit_(first_unit),
      units_(units),
      unit_bytes_(unit_bytes),
      nonce_(nonce) {}

void Chunk::for_each_entry(auto visit) const {
  for (size_t i = 0; i < links_.size(); ++i) {
    const Site& site = route_->sites[i];
    for (uint32_t unit = 0; unit < units_; ++unit) {
      visit(*links_[i], route_->layout.locate(site.copy, CopyLayout::chunk_entry(first_unit_ + unit)),
            site.mask, ChunkEntry::opened(nonce_, unit == 0 ? units_ : 0, links_[i]->welcome().connection));
    }
  }
}

void Chunk::close() {
  if (std::exchange(closed_, true)) return;
  for_each_entry([&](Link& link, uint64_t address, Word mask, ChunkEntry open) {
    link.cas(address, open.word() ^ mask, open.closed(used_).word() ^ mask);
  });
  // Others may be waiting for as much room as this.
  const bool large = size() > unit_bytes_ * kWindowUnits / 2;
  for (const auto& link : links_) large ? link->flush() : link->flush_within(kRideAlong);
}

void Chunk::take(Round& round, std::vector<Word>& before) const {
  before.resize(links_.size() * units_);
  size_t next = 0;
  for_each_entry([&](Link& link, uint64_t address, Word mask, ChunkEntry open) {
    round.cas(link, address, mask, open.word() ^ mask, before[next++]);
  });
}

bool Chunk::was_free(const std::vector<Word>& before) const {
  for (size_t i = 0; i < before.size(); ++i) {
    if (before[i] != route_->sites[i / units_].mask) return false;
  }
  return true;
}

uint64_t Chunk::append(Round& round, MutableBytes frame) {
  TESSERA_CHECK(frame.size() <= room(), "a frame would overrun its chunk");
  RecordCodec::mark_frame(frame, nonce_, used_);
  const uint64_t address = (first_unit_ * unit_bytes_) + used_;
  used_ += frame.size();
  // A long frame goes to the home at once too, from where it lies, and not by way of a copy.
  const bool waits = frame.size() < 32 * kKiB;
  for (size_t i = 0; i < links_.size(); ++i) {
    route_->layout.for_each_part(route_->sites[i].copy, route_->layout.log(address), frame.size(),
                                 [&](uint64_t at, uint64_t offset, uint64_t length) {
                                   const Bytes part(frame.data() + offset, length);
                                   i == 0 && waits ? links_[i]->write(at, part)
                                                   : round.write(*links_[i], at, part);
                                 });
  }
  return address + kFrameMarkBytes;
}

bool Chunk::broken() const {
  return closed_ || std::ranges::any_of(links_, [](const auto& link) { return link->failed(); });
}

LogWriter::LogWriter(Env& env, Shard& shard)
    : env_(env), shard_(shard), taken_(env), expiry_(env, [this] { on_expiry(); }) {}

Duration LogWriter::lifetime() const { return shard_.view().spec.tuning.open_chunk_ms * 1ms / 3; }

void LogWriter::leave() {
  leave_chunks();
  if (const auto chunk = being_taken_.lock()) chunk->close();
}

void LogWriter::leave_chunks() {
  current_ = next_ = nullptr;
  expiry_.cancel();
}

bool LogWriter::has_room(const std::shared_ptr<Route>& route, uint64_t bytes) {
  if (route != shard_.route()) return false;
  if (current_ && current_->broken()) leave_chunks();
  if (!current_) return false;
  // Only a writer that is filling its chunk briskly holds a second: slow ones are many.
  if (!next_ && !taking_ && current_->room() < current_->size() / 2 &&
      env_.now() - current_taken_at_ < lifetime() / 3) {
    tasks_.spawn(take(route, true));
  }
  return current_->room() >= bytes || (next_ && next_->room() >= bytes);
}

void LogWriter::prepare(const std::shared_ptr<Route>& route) {
  if (!current_ && !taking_) tasks_.spawn(take(route, false));
}

std::shared_ptr<Chunk> LogWriter::chunk_for(uint64_t bytes) {
  if (current_->room() < bytes) {
    if (env_.now() - current_taken_at_ < lifetime() / 4)
      usual_bytes_ = std::max(usual_bytes_, current_->size() * 2);
    use_next();
  }
  // A chunk that has no room for another frame like this one is better folded than kept.
  std::shared_ptr<Chunk> chunk = current_;
  if (bytes >= shard_.geometry().log_unit_bytes && chunk->room() < 2 * bytes) use_next();
  return chunk;
}

void LogWriter::on_expiry() {
  usual_bytes_ = (current_->size() - current_->room()) / 2;
  use_next();
}

void LogWriter::use_next() {
  current_ = std::move(next_);
  current_taken_at_ = next_taken_at_;
  current_ ? expiry_.at(current_taken_at_ + lifetime()) : expiry_.cancel();
}

Task<LogWriter::Room> LogWriter::make_room(std::shared_ptr<Route> route, uint64_t bytes) {
  while (route == shard_.route() && !has_room(route, bytes)) {
    largest_wait_ = std::max(largest_wait_, bytes);
    waiting_bytes_ += bytes;
    if (!taking_) {
      tasks_.spawn(take(route, false));
    } else {
      for (const Site& site : route->sites) site.peer->link().flush();
    }
    co_await taken_.wait();
    if (last_take_ != Room::kYes && !has_room(route, bytes)) co_return last_take_;
  }
  co_return route == shard_.route() ? Room::kYes : Room::kTrouble;
}

Task<> LogWriter::take(std::shared_ptr<Route> route, bool ahead) {
  taking_ = true;
  co_await sleep_for(env_, 0ns);  // The rest of the batch may add to what is wanted.
  last_take_ = co_await try_take(route, ahead);
  // Other writers may have the part of the table that was tried, so try elsewhere before giving up.
  for (int tries = 0; last_take_ == Room::kLogFull && waiting_bytes_ > 0 && tries < 4; ++tries) {
    last_take_ = co_await try_take(route, false);
  }
  largest_wait_ = waiting_bytes_ = 0;
  taking_ = false;
  taken_.notify();
}

Task<LogWriter::Room> LogWriter::try_take(std::shared_ptr<Route> route, bool ahead) {
  const Geometry& geometry = shard_.geometry();
  Random& random = shard_.cluster().random();
  const auto units_for = [&](uint64_t bytes) {
    return static_cast<uint32_t>(std::max<uint64_t>(divide_up(bytes, geometry.log_unit_bytes), 1));
  };
  const auto patience = [&] { return ahead && waiting_bytes_ == 0 ? kRideAlong : Duration::zero(); };

  // Small chunks keep out of the last quarter, so that the largest record can always find a run.
  const uint32_t usual_most = units_for(geometry.log_bytes / 64);
  const bool large = units_for(largest_wait_) > usual_most;
  const uint32_t zone = large ? geometry.log_units() : geometry.log_units() / 4 * 3;
  const uint32_t span =
      large ? zone
            : std::min(zone, std::max(kWindowUnits, 4 * units_for(std::max(usual_bytes_, waiting_bytes_))));
  const auto first = static_cast<uint32_t>(random.below(zone - span + 1));

  std::vector<std::shared_ptr<Link>> links;
  for (const Site& site : route->sites) links.push_back(site.peer->shared_link());
  std::vector<Word> window(span);
  Round looking(patience());
  looking.read(*links[0], route->layout.locate(route->home().copy, CopyLayout::chunk_entry(first)),
               mutable_bytes_in(window));
  for (const auto& link : links) {
    if (!link->open()) looking.ping(*link);
  }
  if (!co_await looking) co_return Room::kTrouble;

  // Room that is taken for later is kept from others, which matters when the log is crowded.
  const bool crowded = std::ranges::count(window, route->home().mask) * 3 < span;
  usual_bytes_ = std::min(usual_bytes_, geometry.log_bytes / (crowded ? 1024 : 256));
  const uint32_t needed = units_for(largest_wait_);
  const uint32_t wanted =
      std::max(needed, std::min(units_for(std::max(usual_bytes_, waiting_bytes_)), usual_most));
  // Writers of large records all read the whole table, so each starts its search somewhere else.
  const auto skip = static_cast<uint32_t>(large ? random.below(span) : 0);
  Run run = find_free_run(std::span(window).subspan(skip), route->home().mask, wanted);
  run.start += skip;
  if (run.units < needed) run = find_free_run(window, route->home().mask, wanted);

  std::shared_ptr<Chunk> chunk;
  std::vector<Word> before;
  std::vector<Signs> signs(links.size());
  Round taking(patience());
  if (run.units >= needed) {
    chunk = std::make_shared<Chunk>(route, links, first + run.start, run.units, geometry.log_unit_bytes,
                                    low_bits(random.next(), ChunkEntry::kNonceBits));
    chunk->take(taking, before);
    being_taken_ = chunk;
  }
  // Behind the CASes: a keeper that has fenced this epoch either sees the chunk, or is seen here.
  for (size_t i = 0; i < links.size(); ++i) shard_.read_signs(taking, *links[i], signs[i]);
  if (!co_await taking) co_return Room::kTrouble;
  const auto shows_epoch = [&](const Signs& shown) { return shard_.shows_epoch(*route, shown); };
  if (!std::ranges::all_of(signs, shows_epoch) && !TESSERA_MUTANT(no_take_epoch)) co_return Room::kTrouble;
  if (route != shard_.route()) co_return Room::kTrouble;
  being_taken_.reset();
  if (!chunk || !chunk->was_free(before)) {
    TESSERA_PROBE("no chunk to be had");
    co_return Room::kLogFull;
  }

  if (current_ && current_->broken()) leave_chunks();
  if (current_) {
    next_ = std::move(chunk);
    next_taken_at_ = env_.now();
  } else {
    current_ = std::move(chunk);
    current_taken_at_ = env_.now();
    expiry_.after(lifetime());
  }
  co_return Room::kYes;
}

}  // namespace tessera
