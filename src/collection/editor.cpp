#include "collection/entries.h"

namespace tessera::collection {
namespace {

// A command that drops more than this of a paged collection, and most of it, makes a whole head of the rest.
constexpr size_t kFewRemovals = 64;
// No removal takes less in a head.
constexpr size_t kLeastRemovalBytes = sizeof(Mark) + sizeof(uint32_t);

}  // namespace

Editor::Editor(const Entries& old) : old_(old), summary_(old.paged_ ? old.paged_->summary : Summary{}) {}

Editor::Edit& Editor::add(size_t place, Mark mark, std::initializer_list<Bytes> parts) {
  const size_t offset = added_.size();
  added_ += static_cast<char>(mark);
  for (const Bytes part : parts) {
    if (added_.size() + part.size() + (edits_.size() * (sizeof(uint32_t) - sizeof mark)) > kMaxHeadBytes)
      refuse_size();
    added_ += part;
  }
  if (old_.paged_ && place == 0) summary_.count += static_cast<int>(mark);
  return edits_.emplace_back(Edit{place, static_cast<uint32_t>(offset),
                                  static_cast<uint32_t>(added_.size() - offset),
                                  static_cast<int64_t>(edits_.size())});
}

void Editor::note_added(Bytes entry) {
  const uint64_t number = key_of(order_of(type(), 0), entry).number;
  summary_.floor = std::min(summary_.floor, number);
  summary_.ceiling = std::max(summary_.ceiling, number);
}

void Editor::put(std::initializer_list<Bytes> parts, std::optional<Bytes> old) {
  if (!old_.paged_) {
    if (old) remove(*old);
    Edit& edit = add(0, Mark::kAdds, parts);
    edit.place = old_.place_of(entry_of(marked(edit)));
    return;
  }
  note_added(entry_of(marked(add(indexes_of(type()) - 1, old ? Mark::kReplaces : Mark::kAdds, parts))));
  if (type() != TESSERA_SORTED_SET) return;
  add(0, Mark::kAdds, parts);
  if (old) add(0, Mark::kRemoves, {*old});
}

void Editor::remove(Bytes entry) {
  if (!old_.paged_) {
    const size_t place = old_.place_of(entry);
    return drop({place, place + 1});
  }
  for (size_t index = 0; index < indexes_of(type()); ++index)
    add(index, Mark::kRemoves, {stub_of(order_of(type(), index), entry)});
}

void Editor::drop(Span span) {
  if (span.size() == 0) return;
  if (!spans_.empty() && spans_.back().end == span.first) {
    spans_.back().end = span.end;
  } else {
    spans_.push_back(span);
  }
}

void Editor::push(bool left, Bytes element) {
  if (old_.paged_) {
    add(0, Mark::kAdds, {label_of({left ? --summary_.floor : ++summary_.ceiling}), element});
  } else {
    add(left ? 0 : old_.size(), Mark::kAdds, {element}).turn *= left ? -1 : 1;
  }
}

void Editor::insert(size_t position, Bytes element) {
  if (position == 0 || position == old_.size()) return push(position == 0, element);
  if (!old_.paged_) return void(add(position, Mark::kAdds, {element}));
  const EntryList beside = old_.index(0).slice({position - 1, position + 1});
  add(0, Mark::kAdds,
      {label_between(key_of(Order::kLabel, beside[0]), key_of(Order::kLabel, beside[1])), element});
}

void Editor::replace(size_t position, Bytes element) {
  const Span span{position, position + 1};
  if (old_.paged_)
    return void(
        add(0, Mark::kReplaces, {stub_of(Order::kLabel, old_.index(0).slice(span).front()), element}));
  drop(span);
  add(position, Mark::kAdds, {element});
}

std::string Editor::finish() && {
  std::ranges::sort(spans_, {}, &Span::first);
  return old_.paged_ ? finish_paged() : finish_whole();
}

// If the old head's bytes went to a level, the change might fit.
std::string Editor::within_limit(std::string head) const {
  const Parking* parking = old_.paged_ ? old_.shelf_.cache->parking() : nullptr;
  if (head.size() + (parking != nullptr ? parking->bytes() : 0) <= kMaxHeadBytes) return head;
  old_.shelf_.cache->want(old_.shelf_.name).room = true;
  refuse_size();
}

std::string Editor::finish_whole() {
  std::ranges::sort(edits_, [this](const Edit& one, const Edit& other) {
    if (one.place != other.place) return one.place < other.place;
    if (type() == TESSERA_LIST) return one.turn < other.turn;
    const Bytes first = entry_of(marked(one));
    const Bytes second = entry_of(marked(other));
    return type() == TESSERA_SORTED_SET ? scored(first) < scored(second)
                                        : name_of(type(), first) < name_of(type(), second);
  });
  std::string head;
  head.reserve(sizeof kWhole + old_.whole_.stored_bytes() + added_.size() +
               (edits_.size() * sizeof(uint32_t)));
  head += kWhole;
  RunWriter writer(head, old_.whole_);
  auto span = spans_.begin();
  for (const Edit& edit : edits_) {
    for (; span != spans_.end() && span->first < edit.place; ++span) writer.drop(*span);
    writer.insert(edit.place, {entry_of(marked(edit))});
  }
  for (; span != spans_.end(); ++span) writer.drop(*span);
  return writer.finish() == 0 ? std::string() : within_limit(std::move(head));
}

std::string Editor::keep_the_rest() {
  WholeHead head;
  size_t first = 0;
  spans_.push_back({old_.size(), old_.size()});
  for (const Span& dropped : spans_) {
    for (const Bytes entry : old_.slice({first, dropped.first})) head.add({entry});
    first = dropped.end;
  }
  return std::move(head).finish();
}

void Editor::drop_from_pages(Span span) {
  const EntryList& entries = old_.paged_slice(span);
  for (const Bytes entry : entries) remove(entry);
  // A push may have moved the bound already.
  const Summary& old = old_.paged_->summary;  // NOLINT(bugprone-unchecked-optional-access)
  const Order order = order_of(type(), 0);
  if (span.first == 0 && summary_.floor == old.floor) summary_.floor = key_of(order, entries.back()).number;
  if (span.end == old.count && summary_.ceiling == old.ceiling)
    summary_.ceiling = key_of(order, entries.front()).number;
}

std::string Editor::finish_paged() {
  size_t dropped = 0;
  for (const Span& span : spans_) dropped += span.size();
  const size_t kept = old_.size() - dropped;
  const bool keeps_order = type() == TESSERA_LIST || type() == TESSERA_SORTED_SET;
  if (edits_.empty() && (kept == 0 || (keeps_order && dropped > std::max(kept, kFewRemovals)))) {
    if (kept * sizeof(uint32_t) > kMaxHeadBytes) refuse_size();
    return keep_the_rest();
  }
  if (dropped * kLeastRemovalBytes > kMaxHeadBytes) refuse_size();
  for (const Span& span : spans_) drop_from_pages(span);
  if (summary_.count == 0) return {};

  using Keyed = std::pair<Key, Bytes>;
  PagedHead head = *old_.paged_;  // NOLINT(bugprone-unchecked-optional-access)
  head.summary = summary_;
  const auto apply_edits = [&](size_t index, RunWriter& writer) {
    const Order order = order_of(type(), index);
    boost::container::small_vector<Keyed, 4> sorted;
    for (const Edit& edit : edits_) {
      if (edit.place == index) sorted.emplace_back(key_of(order, entry_of(marked(edit))), marked(edit));
    }
    std::ranges::sort(sorted, {}, &Keyed::first);
    for (const auto& [key, newest] : sorted) lay_over(order, head.changes[index], key, newest, writer);
  };
  return within_limit(head.encode(added_.size() + (edits_.size() * sizeof(uint32_t)), apply_edits));
}

}  // namespace tessera::collection
