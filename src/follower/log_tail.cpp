#include "follower/log_tail.h"

#include "base/check.h"
#include "format/fold_note.h"
#include "format/frames.h"

namespace tessera::backup {

RegionOffset LogTail::seat_address() const {
  return Directory(shard_.geometry()).followers(shard_.view().shard) + (seat_number_ * sizeof(FollowerSeat));
}

Task<bool> LogTail::take_seat(uint32_t follower, FollowerSeats& seats, bool may_evict) {
  const FollowerSeats earlier = seats;
  HomeRound looking(shard_, *route_);
  looking.read(looking.home(), seat_address(), mutable_bytes_of(seats));
  if (!co_await ask_home(shard_, looking)) co_return false;
  const auto merit = [&](uint32_t number) {
    if (seats[number].token >> 32 == follower) return 3;
    if (seats[number].token == 0) return 2;
    return may_evict && as_word(seats[number]) == as_word(earlier[number]) ? 1 : 0;
  };
  for (uint32_t number = 1; number < kFollowerSeats; ++number) {
    if (merit(number) > merit(seat_number_)) seat_number_ = number;
  }
  if (merit(seat_number_) == 0) co_return false;

  // The token is new each time, so that the keeper forgets what the seat's last holder had yet to read.
  seat_ = {.token = (uint64_t{follower} << 32) | low_bits(shard_.cluster().random().below(~uint64_t{0}), 32)};
  Word before;
  HomeRound taking(shard_, *route_);
  taking.cas(taking.home(), seat_address(), as_word(seats[seat_number_]), as_word(seat_), before);
  if (!co_await ask_home(shard_, taking) || before != as_word(seats[seat_number_])) co_return false;
  if (!co_await read_table()) co_return false;
  nonces_.assign(words_.size(), ~uint64_t{0});
  for (const auto& [unit, entry] : chunks_) {
    if (!entry.open()) nonces_[unit] = entry.nonce();
  }
  co_return true;
}

void LogTail::leave_seat() {
  Link& home = route_->home().peer->link();
  home.cas(seat_address(), as_word(seat_), {});
  home.flush();
}

Task<bool> LogTail::read_table() {
  words_.resize(shard_.geometry().log_units());
  HomeRound round(shard_, *route_);
  round.read_range(CopyLayout::chunk_entry(0), mutable_bytes_in(words_));
  TESSERA_PROBE("follower asks for the chunk table");
  if (!co_await ask_home(shard_, round)) co_return false;
  chunks_.clear();
  for (uint32_t unit = 0; unit < words_.size(); ++unit) {
    const ChunkEntry stored(words_[unit] ^ route_->home().mask);
    if (stored.free()) continue;
    const std::optional<ChunkEntry> entry = stored.intact() ? stored : stored.corrected();
    if (!entry) co_return false;
    if (entry->units() > 0) chunks_.emplace_back(unit, *entry);
  }
  co_return true;
}

Task<bool> LogTail::pass(std::vector<Logged>& closed, std::vector<Logged>* open) {
  if (!co_await read_table()) co_return false;
  std::map<uint32_t, Image> known = std::exchange(open_, {});
  std::vector<Image> ended;
  for (const auto& [unit, entry] : chunks_) {
    if (!entry.open() && std::exchange(nonces_[unit], entry.nonce()) == entry.nonce()) continue;
    const auto earlier = known.find(unit);
    const bool is_known = earlier != known.end() && earlier->second.entry.nonce() == entry.nonce();
    if (entry.open() && !is_known && open == nullptr) continue;
    Image image = is_known ? std::move(earlier->second) : new_image(unit, entry);
    image.entry = entry;
    image.filled = image.settled;
    if (entry.open()) {
      open_.emplace(unit, std::move(image));
    } else {
      ended.push_back(std::move(image));
    }
  }
  if (open != nullptr && !co_await read_open_chunks()) co_return false;

  HomeRound round(shard_, *route_);
  bytes_read_ = 0;
  for (Image& image : ended) {
    read_up_to(round, image, image.entry.used().value_or(image.bytes.size()));
    bytes_read_ += image.entry.units() * shard_.geometry().log_unit_bytes;
  }
  // Behind the READs. If the seat is still this follower's, none of those chunks had been freed.
  const Word held = as_word(seat_);
  Word before;
  ++seat_.passes;
  TESSERA_PROBE("follower ends a pass");
  round.cas(round.home(), seat_address(), held, as_word(seat_), before);
  const bool answered = co_await ask_home(shard_, round);
  clock_ = round.clock();
  if (!answered || before != held) co_return false;
  if (open != nullptr) {
    for (const auto& [unit, image] : open_) parse(image, *open);
  }
  co_return std::ranges::all_of(ended, [&](const Image& image) { return parse(image, closed); });
}

LogTail::Image LogTail::new_image(uint32_t unit, ChunkEntry entry) const {
  const Geometry& geometry = shard_.geometry();
  const RecordAddress address{unit * geometry.log_unit_bytes};
  const uint64_t room = std::min(entry.units() * geometry.log_unit_bytes, geometry.log_bytes - address);
  return {entry, address, Buffer(std::min(entry.used().value_or(room), room))};
}

void LogTail::read_up_to(HomeRound& round, Image& image, uint64_t end) const {
  end = std::min<uint64_t>(end, image.bytes.size());
  if (end <= image.filled) return;
  round.read_range(route_->layout.log(image.address + image.filled),
                   image.bytes.writable().subspan(image.filled, end - image.filled));
  image.filled = end;
}

// Nothing says how much of an open chunk is in use. So it is read a part at a time, until its frames end.
Task<bool> LogTail::read_open_chunks() {
  for (;;) {
    HomeRound round(shard_, *route_);
    bool more = false;
    for (auto& [unit, image] : open_) {
      const uint64_t needed = settle(image);
      if (needed <= image.filled) continue;
      read_up_to(round, image, needed + std::max(shard_.geometry().log_unit_bytes, image.filled / 8));
      more = true;
    }
    if (!more) co_return true;
    if (!co_await ask_home(shard_, round)) co_return false;
  }
}

// Moves `settled` on, and returns how much of the chunk must be read to show where its frames end.
uint64_t LogTail::settle(Image& image) const {
  const Bytes chunk = image.bytes.bytes();
  for (uint64_t at = image.settled;;) {
    if (at + frame_bytes(kRecordHeaderBytes) > chunk.size()) return at;
    if (at + frame_bytes(kRecordHeaderBytes) > image.filled) return at + frame_bytes(kRecordHeaderBytes);
    const std::optional<uint64_t> size = RecordCodec::frame_size(chunk, image.entry.nonce(), at);
    if (!size || at + *size > image.filled) return at + size.value_or(0);
    // A frame arrives with the stamp 0, and its writer changes that at most once.
    const Bytes frame = chunk.substr(at, *size);
    const bool stamped = RecordCodec::stamp_of(frame).value_or(0) != 0 || TESSERA_MUTANT(settle_unstamped);
    if (at == image.settled && stamped &&
        shard_.codec().decode(record_of_frame(frame), RecordCodec::Place::kLog))
      image.settled += *size;
    at += *size;
  }
}

// Returns false if damage hides a frame.
bool LogTail::parse(const Image& image, std::vector<Logged>& frames) const {
  const ChunkEntry entry = image.entry;
  const Buffer& chunk = image.bytes;
  const auto add = [&](Bytes frame) {
    const Bytes record = record_of_frame(frame);
    if (is_fold_note(record)) return;
    const Record header = RecordCodec::peek(record.data());
    // It names a slot of an earlier index. The scan of the present one finds whatever it has published.
    if (!shard_.view().logged_in_index(header.epoch)) return;
    const std::optional<uint32_t> stamp = RecordCodec::stamp_of(frame);
    frames.push_back({RecordCodec::slot_of_frame(frame), stamp == ClockWord::kDamaged ? std::nullopt : stamp,
                      header.version, header.replaced, record, chunk});
  };
  if (entry.open()) {
    // The last frame may be arriving. Then it is not published, and its record will not be looked at.
    for (uint64_t at = 0;
         const auto size = RecordCodec::frame_size(chunk.bytes().substr(0, image.filled), entry.nonce(), at);
         at += *size)
      add(chunk.bytes().substr(at, *size));
    return true;
  }
  return std::ranges::none_of(examine_chunk(shard_.codec(), entry, chunk.writable()),
                              [&](const Frame& frame) {
                                if (frame.good()) add(bytes_in(frame.bytes));
                                return frame.lost();
                              });
}

}  // namespace tessera::backup
