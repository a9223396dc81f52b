#include "collection/head.h"

#include "words/refusal.h"

namespace tessera::collection {
namespace {

struct Counts {
  uint32_t levels = 0;
  uint32_t claims = 0;
  std::array<uint32_t, kMostIndexes> run_bytes{};
};

constexpr size_t kCountsAt = sizeof kPaged + sizeof(Summary);

Bytes take(Bytes& rest, size_t bytes) {
  if (bytes > rest.size()) refuse_form();
  return std::exchange(rest, rest.substr(bytes)).substr(0, bytes);
}

void take_all(Bytes& rest, size_t count, auto& all) {
  const Bytes stored = take(rest, count * sizeof all[0]);
  all.resize(count);
  append(mutable_bytes_in(all).data(), stored);
}

}  // namespace

void refuse_size() {
  throw Overrun(
      "ERR one command may write at most 1 MiB of a collection, and an archived collection may take at most "
      "1 "
      "MiB; nothing was changed");
}

Run run_in(Bytes head) {
  if (!head.starts_with(kWhole)) refuse_form();
  return Run(head.substr(sizeof kWhole));
}

void WholeHead::add(std::initializer_list<Bytes> parts) {
  run_.add(parts);
  if (run_.bytes() > kMaxHeadBytes) refuse_size();
}

std::string WholeHead::finish() && { return run_.finish() == 0 ? std::string() : std::move(head_); }

PagedHead::PagedHead(Bytes head) {
  if (!is_paged(take(head, sizeof kPaged))) refuse_form();
  summary = load<Summary>(take(head, sizeof summary).data());
  const auto counts = load<Counts>(take(head, sizeof(Counts)).data());
  take_all(head, counts.levels, levels);
  take_all(head, counts.claims, claims);
  for (size_t index = 0; index < kMostIndexes; ++index)
    changes[index] = Run(take(head, counts.run_bytes[index]));
  if (!head.empty()) checked_loss = load<uint64_t>(take(head, sizeof checked_loss).data());
  if (!head.empty()) refuse_form();
}

std::optional<PagedHead> PagedHead::in(Bytes head) {
  try {
    if (is_paged(head)) return PagedHead(head);
  } catch (const Overrun&) {
    return std::nullopt;
  }
  return std::nullopt;
}

std::string PagedHead::begin_encoding(size_t more_bytes) const {
  const Counts counts{static_cast<uint32_t>(levels.size()), static_cast<uint32_t>(claims.size())};
  std::string head;
  head.reserve(kCountsAt + sizeof counts + bytes_in(levels).size() + bytes_in(claims).size() +
               change_bytes() + sizeof checked_loss + more_bytes);
  head += kPaged;
  head.append(bytes_of(summary)).append(bytes_of(counts)).append(bytes_in(levels)).append(bytes_in(claims));
  return head;
}

void PagedHead::note_run(std::string& head, size_t index, size_t bytes) {
  store(&head[kCountsAt + offsetof(Counts, run_bytes) + (index * sizeof(uint32_t))],
        static_cast<uint32_t>(bytes));
}

bool shrinks(Bytes before, Bytes after) {
  if (after.size() < before.size() && !is_paged(before)) return true;
  if (!is_paged(before) || before.size() < kCountsAt || after.empty()) return false;
  const uint64_t count = load<Summary>(&before[sizeof kPaged]).count;
  if (!is_paged(after))
    return after.size() >= sizeof(uint32_t) && load<uint32_t>(after.end() - sizeof(uint32_t)) < count;
  if (after.size() < kCountsAt) return false;
  return std::pair(load<Summary>(&after[sizeof kPaged]).count, after.size()) <
         std::pair(count, before.size());
}

}  // namespace tessera::collection
