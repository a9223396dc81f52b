#include "remote/segment_reader.h"

#include <boost/container/static_vector.hpp>

#include "base/buffer.h"
#include "base/check.h"

namespace tessera {
namespace {

constexpr size_t kMostDoubtfulStripes = 64;
// For trying one reading of each stripe with another of the next: the bytes that may be checked in all, and
// before other work gets a turn.
constexpr uint64_t kMostTriedBytes = 4 * kGiB;
constexpr uint64_t kTriedBytesPerTurn = 32 * kMiB;
constexpr uint64_t kLeastBytesPerTry = 64 * kKiB;

// The ways in which a stripe's part of a range has been read, where they differ.
struct Readings {
  struct Reading {
    std::string bytes;
    int votes = 0;
  };

  void add(Bytes bytes, int votes) {
    auto same = std::ranges::find(all, bytes, &Reading::bytes);
    (same != all.end() ? *same : all.emplace_back(std::string(bytes))).votes += votes;
  }

  std::vector<Reading> all;
  size_t tried = 0;
};
using Doubts = std::map<uint64_t, Readings>;  // By where that part starts in the range.

// Goes on to the next choice of readings, as a counter does, with the first stripe as its lowest digit.
bool choose_next(Doubts& doubts, MutableBytes into) {
  for (auto& [at, readings] : doubts) {
    readings.tried = (readings.tried + 1) % readings.all.size();
    std::ranges::copy(readings.all[readings.tried].bytes, &into[at]);
    if (readings.tried != 0) return true;
  }
  return false;
}

}  // namespace

bool SegmentReader::start(Round& round, const Segment& segment, uint64_t offset, MutableBytes into) {
  boost::container::small_vector<std::pair<Link*, CellPiece>, 2> reads;
  bool direct = true;
  for_each_cell(geometry_, segment, offset, into.size(), [&](CellPiece piece) {
    Link* link = members_.if_up(segment.columns[piece.column].member);
    direct = direct && link != nullptr && !link->failed();
    reads.emplace_back(link, piece);
  });
  if (!direct) return false;
  for (const auto& [link, piece] : reads) {
    round.read(*link, address(segment.columns[piece.column], piece.extent_offset),
               into.subspan(piece.range_offset, piece.length));
  }
  return true;
}

Task<bool> SegmentReader::read(const Segment& segment, uint64_t offset, MutableBytes into, uint32_t avoid) {
  if (avoid == 0) {
    Round round;
    if (start(round, segment, offset, into) && co_await round) co_return true;
  }
  bool good = true;
  TaskGroup pieces(env_);
  for_each_cell(geometry_, segment, offset, into.size(),
                [&](CellPiece piece) { pieces.spawn(read_piece(segment, piece, into, avoid, good)); });
  co_await pieces.join();
  co_return good;
}

Task<bool> SegmentReader::read_stripes(const Segment& segment, uint64_t offset, MutableBytes into,
                                       SpareLinks* spare, Time until) {
  // Every column of data that can be read is, or a check of these bytes would miss its damage.
  Links links{};
  uint32_t sources = 0;
  for (uint32_t column = 0;
       column < segment.columns.size() && std::cmp_less(std::popcount(sources), segment.k); ++column) {
    links[column] = link_to(segment.columns[column]);
    if (links[column] != nullptr && !links[column]->failed()) sources |= 1U << column;
  }
  if (segment.k == 0 || std::cmp_not_equal(std::popcount(sources), segment.k)) co_return false;

  // Data is read and decoded where it belongs.
  const uint64_t cell = geometry_.cell_bytes;
  const uint64_t stripes = into.size() / segment.stripe_bytes(geometry_);
  const Buffer parity(std::popcount(sources >> segment.k) * stripes * cell);
  char* next_parity = parity.data();
  std::vector<char*> cells;
  SpareRound round(spare, until);
  for (uint64_t stripe = 0; stripe < stripes; ++stripe) {
    for (uint32_t source = 0; source < segment.columns.size(); ++source) {
      if ((sources >> source & 1) == 0) continue;
      cells.push_back(source < segment.k ? &into[((stripe * segment.k) + source) * cell]
                                         : std::exchange(next_parity, next_parity + cell));
      round.read(*links[source], address(segment.columns[source], (offset / segment.k) + (stripe * cell)),
                 {cells.back(), cell});
    }
  }
  if (!co_await round.carry()) co_return false;
  for (uint32_t column = 0; column < segment.k; ++column) {
    if ((sources >> column & 1) != 0) continue;
    TESSERA_PROBE("decoded from parity");
    for (uint64_t first = 0; first < cells.size(); first += segment.k)
      code(segment).decode(column, sources, {&cells[first], segment.k},
                           into.subspan((first + column) * cell, cell));
  }
  co_return true;
}

Task<bool> SegmentReader::read_around_damage(const Segment& segment, uint64_t offset, MutableBytes into,
                                             std::function<bool()> passes) {
  if (!co_await read(segment, offset, into)) co_return false;
  if (passes()) co_return true;
  const std::string plain(bytes_in(into));
  const uint64_t stripe_bytes = segment.stripe_bytes(geometry_);
  Doubts doubts;
  int readings = 1;
  for (const uint32_t without : segment.suspects()) {
    if (!co_await read(segment, offset, into, without)) continue;
    if (passes()) co_return true;
    for (uint64_t at = 0, end = 0; at < into.size(); at = end) {
      end = std::min<uint64_t>(round_up(offset + at + 1, stripe_bytes) - offset, into.size());
      const Bytes usual = Bytes(plain).substr(at, end - at);
      const Bytes other = bytes_in(into).substr(at, end - at);
      if (!doubts.contains(at) && (other == usual || doubts.size() >= kMostDoubtfulStripes)) continue;
      if (!doubts.contains(at)) doubts[at].add(usual, readings);
      doubts[at].add(other, 1);
    }
    ++readings;
  }
  if (doubts.size() < 2 || TESSERA_MUTANT(one_suspect_for_all_stripes)) co_return false;

  // With a parity to spare, the right reading is the one on which most agree.
  std::ranges::copy(plain, into.begin());
  for (auto& [at, stripe] : doubts) {
    std::swap(stripe.all.front(), *std::ranges::max_element(stripe.all, {}, &Readings::Reading::votes));
    std::ranges::copy(stripe.all.front().bytes, &into[at]);
  }
  const uint64_t cost = std::max<uint64_t>(into.size(), kLeastBytesPerTry);
  for (uint64_t tried = cost; !passes(); tried += cost) {
    if (tried > kMostTriedBytes || !choose_next(doubts, into)) co_return false;
    if (tried % kTriedBytesPerTurn < cost) co_await sleep_for(env_, 1ns);
  }
  co_return true;
}

Task<> SegmentReader::read_piece(const Segment& segment, CellPiece piece, MutableBytes into, uint32_t avoid,
                                 bool& good) {
  const MutableBytes part = into.subspan(piece.range_offset, piece.length);
  if (!co_await read_column(segment, piece.column, piece.extent_offset, part, avoid)) good = false;
}

// The column itself if it can be reached, or else k others, or else none.
uint32_t SegmentReader::choose_sources(const Segment& segment, uint32_t column, uint32_t avoid,
                                       Links& links) {
  const uint32_t k = segment.k;
  const uint32_t columns = k + geometry_.m;
  uint32_t sources = 0;
  // A server that is down may take long to say nothing, so one that is up is worth a later try.
  const auto up = [&](const Column& source) {
    return members_.if_up(source.member) != nullptr || members_.if_lagging(source.member) != nullptr;
  };
  constexpr std::array kReaches{&Members::if_up, &Members::if_lagging, &Members::if_down};
  for (const auto& reach : kReaches) {
    if (&reach == &kReaches.back() && std::ranges::count_if(segment.columns, up) >= k) break;
    // Starting at the column itself tries it first, and spreads decoding over the others.
    for (uint32_t step = 0; step < columns; ++step) {
      const uint32_t source = (column + step) % columns;
      if (((avoid | sources) >> source & 1) != 0) continue;
      const uint32_t member = segment.columns[source].member;
      links[source] = (members_.*reach)(member);
      if (links[source] == nullptr || links[source]->failed()) continue;
      if (source == column) return 1U << column;
      sources |= 1U << source;
      if (std::cmp_equal(std::popcount(sources), k)) return sources;
    }
  }
  return 0;
}

Task<bool> SegmentReader::read_column(const Segment& segment, uint32_t column, uint64_t offset,
                                      MutableBytes into, uint32_t avoid) {
  const uint32_t k = segment.k;
  const uint32_t columns = k + geometry_.m;
  for (;;) {
    Links links{};
    const uint32_t sources = choose_sources(segment, column, avoid, links);
    if (sources == 0) co_return false;
    const bool direct = sources == 1U << column;

    const Buffer others = direct ? Buffer() : Buffer(k * into.size());
    boost::container::static_vector<char*, kMaxColumns> from;
    Round round;
    for (uint32_t source = 0; source < columns; ++source) {
      if ((sources >> source & 1) == 0) continue;
      from.push_back(direct ? into.data() : others.data() + (from.size() * into.size()));
      round.read(*links[source], address(segment.columns[source], offset), {from.back(), into.size()});
    }
    if (co_await round) {
      if (direct) co_return true;
      TESSERA_PROBE("decoded from parity");
      ++decoded_reads_;
      code(segment).decode(column, sources, {from.data(), from.size()}, into);
      co_return true;
    }
    // The round's links may be gone by now, so ask afresh which of its sources have stopped answering.
    uint32_t silent = 0;
    for (uint32_t source = 0; source < columns; ++source) {
      if ((sources >> source & 1) == 0) continue;
      const Link* link = members_.if_up(segment.columns[source].member);
      if (link == nullptr || !link->open()) silent |= 1U << source;
    }
    avoid |= silent != 0 ? silent : sources;
  }
}

}  // namespace tessera
