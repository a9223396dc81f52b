// Adds a client's messages to the rings. It has one write of each ring in flight, which carries all that has
// queued. The write's entry has a random id, so after a fault the ring itself shows whether it was applied.
#pragma once

#include <array>
#include <deque>

#include "client/notice/ring_entries.h"

namespace tessera {

class Publisher {
 public:
  explicit Publisher(NoticeHost& host) : host_(host) {}

  void publish(std::unique_ptr<Submission> request, ChannelKind kind);
  // The position behind the ring's last entry. It creates a ring that is absent, so that a subscriber can
  // later tell whether it is still the same one.
  Task<Cause> find_end(uint32_t ring, Time deadline, RingPosition& end);

 private:
  struct Post {
    std::unique_ptr<Submission> request;  // Null once it has ended.
    ChannelKind kind;
  };
  // The posts that are being written.
  struct Batch {
    std::vector<Post> posts;
    uint64_t id = 0;
    std::string body;
    std::optional<Time> body_stored_at;
    std::vector<RingPosition> offers;  // Where its entry may lie.
    bool is_in_doubt = false;          // A write has ended as unknown, so none may add the entry for now.
    bool is_void = false;              // A post has ended as not applied, so none may ever add it.
    std::string head;                  // What the last plan has written, or else was shown.
    bool is_crowded = false;           // That plan found too many entries that it could not drop.
  };
  struct Ring {
    Ring(Publisher& its_owner, uint32_t number);

    Publisher& owner;
    const std::string key;
    std::deque<Post> queued;
    Batch batch;
    RingPosition paged;  // This client knows that all earlier entries have been in pages.
    bool is_writing = false;
    Time next_deadline = Time::max();
    Timer deadline_timer;
  };
  struct Leftover {
    std::string key;
    uint64_t bytes;
    Time stored_at;
  };

  Ring& ring_at(uint32_t number);
  Task<> keep_writing(Ring& ring);
  void form_batch(Ring& ring);
  Task<> write_batch(Ring& ring);
  Task<Cause> take_step(Ring& ring, Time deadline);
  bool needs_body(const Batch& batch) const;
  static tessera_action plan(void* context, tessera_item* item);
  Task<Cause> look_for_entry(const Batch& batch);
  Task<Cause> write_pages(Ring& ring, std::string head, Time deadline);
  Task<> write_pages_aside(Ring& ring, std::string head);
  void note_leftover(std::string key, uint64_t value_bytes);
  Task<> erase(std::string key);
  void end_batch(Batch& batch, Cause cause);
  void end_overdue(Ring& ring);

  NoticeHost& host_;
  std::array<std::optional<Ring>, kRings> rings_;
  std::deque<Leftover> leftovers_;  // The pages and bodies that this client has stored, the oldest first.
  uint64_t leftover_bytes_ = 0;
  Scope tasks_;
};

}  // namespace tessera
