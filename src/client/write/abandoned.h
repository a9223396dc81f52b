// The records of writes that ended as unknown. Such a record can still be published by a CAS that is on its
// way, or be found by a replay, for as long as its slot keeps the version that it was built on. So the
// client's next write of the key first makes sure that the slot has moved on. Otherwise the earlier write
// could run last.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/task.h"
#include "client/routing/loss_marks.h"
#include "format/slot.h"

namespace tessera {

// Where a record was logged.
struct LoggedAt {
  Epoch index_epoch;  // Of the part in which `index` is its slot.
  SlotIndex index;
  SlotVersion built_on;
  Epoch epoch;
};

// They outlast a store that is discarded after a failed allocation, and pass to the next one, with the
// LossMarks.
class AbandonedRecords {
  struct Note : ListHook, Pooled {
    Buffer data;  // It holds the key.
    Bytes key;
    LoggedAt at{};
  };

 public:
  // A write makes one before it logs, so that it can leave its record here when no memory is to be had.
  class Reservation {
   public:
    Reservation() = default;
    Reservation(Reservation&& other) noexcept : records_(std::exchange(other.records_, nullptr)) {}
    ~Reservation() { cancel(); }

    explicit operator bool() const { return records_ != nullptr; }
    void make(AbandonedRecords& records) {
      records.unreserved_ > 0 ? void(--records.unreserved_) : records.blank_notes_.push_back(*new Note);
      records_ = &records;
    }
    void cancel() {
      if (records_ != nullptr) ++std::exchange(records_, nullptr)->unreserved_;
    }
    // For a write that is destroyed before it has ended. Its record counts once take_in_notes() has returned.
    void leave(const Buffer& data, Bytes key, const LoggedAt& at) noexcept {
      Note& note = records_->blank_notes_.front();
      note.unlink();
      note.data = data;
      note.key = key;
      note.at = at;
      std::exchange(records_, nullptr)->notes_.push_back(note);
    }

   private:
    AbandonedRecords* records_ = nullptr;
  };

  AbandonedRecords() = default;
  AbandonedRecords(const AbandonedRecords&) = delete;
  ~AbandonedRecords() {
    for (List<Note>* notes : {&notes_, &blank_notes_}) notes->clear_and_dispose(std::default_delete<Note>());
  }

  LossMarks& loss_marks() { return loss_marks_; }
  bool empty() const { return records_.empty(); }
  void take_in_notes() {
    for (; !notes_.empty(); notes_.pop_front_and_dispose(std::default_delete<Note>()))
      add(notes_.front().key, notes_.front().at);
  }

  void add(Bytes key, const LoggedAt& at) { records_.insert_or_assign(std::string(key), at); }

  const LoggedAt* find(Bytes key) const {
    const auto found = records_.find(key);
    return found == records_.end() ? nullptr : &found->second;
  }

  void remove(Bytes key) { records_.erase(records_.find(key)); }

  // A key whose record should be settled now, because too many are waiting for their keys' next writes. They
  // take turns, so that those of a shard which is down hold up no others.
  const std::string* surplus() {
    constexpr size_t kMostKept = 256;
    if (records_.size() <= kMostKept) return nullptr;
    const auto next = records_.upper_bound(last_surplus_);
    last_surplus_ = (next == records_.end() ? records_.begin() : next)->first;
    return &last_surplus_;
  }

 private:
  std::map<std::string, LoggedAt, std::less<>> records_;
  size_t unreserved_ = 0;  // Of the blank notes.
  List<Note> blank_notes_;
  List<Note> notes_;
  std::string last_surplus_;
  LossMarks loss_marks_;
};

}  // namespace tessera
