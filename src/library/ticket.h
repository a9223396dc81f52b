// The library's own note of each request that it has held. It outlives a store that had to be discarded, so
// every accepted request still gets its one result.
#pragma once

#include <memory>
#include <vector>

#include "client/job.h"
#include "format/own_pages.h"

namespace tessera::library {

constexpr Cause kNoMemory{TESSERA_BUSY, "this process could not allocate memory or another resource"};

// Of a request that the store may have begun to carry out.
constexpr tessera_status status_of_lost(bool writes) {
  return writes ? TESSERA_UNKNOWN : TESSERA_UNAVAILABLE;
}

constexpr bool has_function(const tessera_request& request) {
  return request.op == TESSERA_UPDATE || is_rehearsal(request) ||
         (request.op == TESSERA_TRANSACTION && request.transaction != nullptr);
}

// A request or a result, with copies of all that it points at.
struct Parcel {
  tessera_request request{};
  Time kept_at;
  Time deadline;
  std::vector<tessera_request> steps;
  tessera_result result{};
  std::vector<tessera_entry> entries;
  Buffer bytes;
};

class Ticket : public ListHook, public Pooled {
 public:
  explicit Ticket(const tessera_request& request)
      : tag_(request.tag), writes_(is_write(request.op)), calls_back_(has_function(request)) {}

  // The store knows a request by its ticket's address.
  uint64_t store_tag() { return reinterpret_cast<uint64_t>(this); }
  static Ticket& of(const tessera_result& result) {
    return *reinterpret_cast<Ticket*>(result.tag);  // NOLINT(performance-no-int-to-ptr)
  }

  uint64_t tag() const { return tag_; }
  bool writes() const { return writes_; }
  bool calls_back() const { return calls_back_; }
  uint64_t request_bytes() const { return request_bytes_; }

  // For a request that the store cannot take yet. It must have been checked.
  void keep_request(const tessera_request& request, Time now, Duration timeout);
  Time kept_at() const { return parcel_->kept_at; }
  Time deadline() const { return parcel_->deadline; }
  // Those of a transaction, or else the request itself.
  std::span<const tessera_request> steps() const {
    return parcel_->steps.empty() ? std::span(&parcel_->request, 1) : std::span(parcel_->steps);
  }
  tessera_bytes key() const { return steps().front().key; }
  // The kept request, with the time that it has left.
  const tessera_request& request(Time now);
  void drop_request() { parcel_.reset(); }

  // For a result that must outlive the store's next poll.
  void keep_result(const tessera_result& result) noexcept;
  void fail(Cause cause) noexcept;
  void lose(Cause cause) noexcept { fail({status_of_lost(writes_), cause.message}); }
  tessera_result result() const;
  uint64_t result_bytes() const { return parcel_ ? parcel_->bytes.size() : 0; }

 private:
  uint64_t tag_;
  bool writes_;
  bool calls_back_;
  uint32_t request_bytes_ = 0;
  Cause cause_;  // The result, unless there is a parcel.
  std::unique_ptr<Parcel> parcel_;
};

// A list that owns its tickets.
class Tickets : public List<Ticket> {
 public:
  Tickets() = default;
  Tickets(const Tickets&) = delete;
  Tickets& operator=(const Tickets&) = delete;
  ~Tickets() { delete_all(); }

  void delete_all() { clear_and_dispose(std::default_delete<Ticket>()); }
  void move_here(Ticket& ticket) {
    ticket.unlink();
    push_back(ticket);
  }
  void move_here(Tickets& others) { splice(end(), others); }
  // Moves the first tickets to `lent`, and returns how many. Their results last as long as they do.
  size_t lend(std::span<tessera_result> results, Tickets& lent);
};

}  // namespace tessera::library
