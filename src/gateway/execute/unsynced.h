// The answered writes of archived keys that one connection has made since its last WAITAOF succeeded.
//
// Many callers may share a connection, and a WAITAOF does not say whose it is. So after a loss it may succeed
// only when every one of these writes has been repeated.
#pragma once

#include <bitset>
#include <map>
#include <memory>

#include "base/random.h"
#include "gateway/memory.h"

namespace tessera::gateway {

class Unsynced {
 public:
  static constexpr size_t kMostWrites = 1024;
  static constexpr const char* kNoRepeat =
      "ERR not applied: a loss may have undone such a change of this key, and without ONCE no repeat can be "
      "confirmed on this connection; open a new one";

  struct Write {
    static Write of(Bytes key, Bytes request_id, uint64_t loss_mark) {
      Write write{.loss_mark = loss_mark};
      write.name_by(key);
      write.name_by(request_id);
      return write;
    }
    static Write accumulating(Bytes key, uint64_t loss_mark = 0) {
      Write write = of(key, {}, loss_mark);
      write.name_by("accumulates");
      write.accumulates = true;
      return write;
    }
    void name_by(Bytes word) { name = mix(name + std::hash<Bytes>()(word)); }

    uint64_t name = 0;         // A repeat has the same one.
    uint64_t loss_mark = 0;    // From before it.
    bool accumulates = false;  // Nothing tells its repeat from another caller's write, so it has none.
  };

  explicit Unsynced(Charge charge) : charge_(std::move(charge)) {}

  void add(Write write);
  void note_synced();
  // A WAITAOF has told of the loss with that mark. Until then no caller has a reason to repeat anything.
  void note_told(uint64_t loss_mark);
  bool has_told() const { return told_mark_ != 0; }
  // Whether a WAITAOF has failed behind a write of that name that accumulates, and none has succeeded since.
  // Its caller may be repeating it. After thousands of such names, this is true of some others too.
  bool may_be_repeated(uint64_t name) const;
  // A loss mark from before all of them.
  uint64_t loss_mark() const;

 private:
  // Two Bloom filters, which lose no name however many there are.
  struct Accumulated {
    std::bitset<UINT16_MAX + 1> all;
    std::bitset<UINT16_MAX + 1> told;
  };

  bool is_in_doubt(uint64_t name) const;
  size_t held_bytes() const;

  std::map<uint64_t, uint64_t> marks_;    // The lowest of each name.
  uint64_t forgotten_mark_ = UINT64_MAX;  // The lowest of those for which there was no room.
  // With no write here, the client may mean those of a connection that has broken, at any time in the past.
  uint64_t last_mark_ = UINT64_MAX;
  uint64_t told_mark_ = 0;
  std::unique_ptr<Accumulated> accumulated_;
  Charge charge_;
};

}  // namespace tessera::gateway
