#include "admin/log_reader.h"

#include "format/layout.h"

namespace tessera {
namespace {

// The size of the index does not matter to what lies before it.
CopyLayout layout_of(const View& view) { return {view.geometry(), 1}; }

void read_copy(Round& round, Link& home, const View& view, CopyOffset offset, MutableBytes into) {
  layout_of(view).for_each_part(view.copies.front(), offset, into.size(),
                                [&](RegionOffset address, uint64_t at, uint64_t count) {
                                  round.read(home, address, into.subspan(at, count));
                                });
}

}  // namespace

Task<std::vector<ChunkEntry>> read_chunk_entries(Link& home, const View& view) {
  std::vector<Word> table(view.geometry().log_units());
  Round round;
  read_copy(round, home, view, CopyLayout::chunk_entry(0), mutable_bytes_in(table));
  std::vector<ChunkEntry> entries;
  if (!co_await round) co_return entries;
  for (const Word word : table) entries.emplace_back(word ^ view.copies.front().mask());
  co_return entries;
}

void read_log(Round& round, Link& home, const View& view, uint64_t unit, MutableBytes into) {
  read_copy(round, home, view, layout_of(view).log(RecordAddress{unit * view.geometry().log_unit_bytes}),
            into);
}

}  // namespace tessera
