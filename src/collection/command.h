// Redis's commands on hashes, sets, sorted sets and lists. Each is a pure function of its words and of what
// its keys hold, and may be run again if it has missed a page. The library and the gateway run the same ones,
// inside an update, a transaction or a get.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/random.h"
#include "collection/entries.h"
#include "tessera/tessera.h"
#include "words/args.h"
#include "words/refusal.h"

namespace tessera::collection {

// Takes a reply, in the shapes of RESP3.
class Sink {
 public:
  virtual void ok() = 0;
  virtual void null() = 0;
  virtual void null_array() = 0;
  virtual void integer(int64_t value) = 0;
  virtual void score(double value) = 0;
  virtual void bulk(Bytes value) = 0;
  virtual void array(size_t count) = 0;
  virtual void set(size_t count) = 0;
  virtual void map(size_t pairs) = 0;
  // A list of pairs, each of which begins with pair(). RESP2 has it flat.
  virtual void pairs(size_t count) = 0;
  virtual void pair() = 0;

  void count(size_t value) { integer(static_cast<int64_t>(value)); }

 protected:
  ~Sink() = default;
};

// One key, as a command finds it. Its caller makes the change, once the command has returned.
class Holder {
 public:
  struct Change {
    tessera_type type;
    std::string head;  // Empty if the key is removed.
    bool keeps_expiry = true;
  };

  Holder(bool present, uint32_t type, Bytes value, Shelf shelf)
      : present_(present), type_(type), value_(value), shelf_(shelf) {}

  bool holds(tessera_type type) const { return present_ && type_ == type; }
  // An absent key has no entries. Throws a Refusal if it has another type.
  Entries open(tessera_type type) const {
    if (present_ && type_ != type) throw Refusal(kWrongType);
    return {type, present_ ? value_ : Bytes(), shelf_};
  }
  // It may throw, so it comes before the reply.
  void store(Editor& editor) {
    if (editor.has_changes()) change = {editor.type(), std::move(editor).finish()};
  }
  void overwrite(tessera_type type, WholeHead& entries) {
    std::string head = std::move(entries).finish();
    if (present_ || !head.empty()) change = {type, std::move(head), false};
  }

  std::optional<Change> change;

 private:
  bool present_;
  uint32_t type_;
  Bytes value_;
  Shelf shelf_;
};

struct Call {
  Args args;               // Without the command's name.
  std::span<Holder> keys;  // Those of KeyPlaces, and then any target.
  Sink& reply;
  Random& random;

  Holder& key() const { return keys.front(); }
  Holder& target() const { return keys.back(); }
};

// Where a command has its keys among its arguments.
struct KeyPlaces {
  size_t first = 0;
  size_t count = 1;
  bool has_target = false;  // It only reads those, and overwrites the key that is its first argument.
};

struct Command {
  enum class Effect : uint8_t {
    kReads,
    kWrites,
    kAccumulates,  // A repeat would change its keys further.
  };

  Bytes name;
  int arity;  // Words with the name, and negative for "at least".
  void (*run)(const Call& call);
  Effect effect = Effect::kReads;
  // Null if the first argument is its one key. It throws a Refusal if the arguments count their keys wrongly.
  KeyPlaces (*find_keys)(Args args) = nullptr;
  bool (*accumulates_with)(Args args) = nullptr;

  bool writes() const { return effect != Effect::kReads; }
};

std::span<const Command> hash_commands();
std::span<const Command> set_commands();
std::span<const Command> sorted_set_commands();
std::span<const Command> score_algebra_commands();
std::span<const Command> list_commands();

std::array<std::span<const Command>, 5> command_families();

// The name that TYPE gives.
Bytes name_of_type(uint32_t type);

}  // namespace tessera::collection
