#include "remote/segment_reader.h"

#include <boost/container/static_vector.hpp>

#include "base/buffer.h"
#include "base/check.h"

namespace tessera {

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
