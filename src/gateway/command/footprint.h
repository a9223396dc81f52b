// What some commands that take effect together may do to the store. The rules on order, unknown outcomes and
// losses go by this alone, and never by the request that carries the commands out.
#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/command/command.h"

namespace tessera::gateway {

// It points at the commands' words.
class Footprint {
 public:
  // What stands for the write if a loss has undone it.
  enum class Repeat : uint8_t {
    kSameId,
    kAnyReplacement,  // Of the key's whole value.
    kSameCommands,
    kNone,  // A repeat would do harm, or could not be told from another caller's write.
  };

  struct Part {
    Call call;
    KeyList keys;
  };

  Footprint() = default;
  explicit Footprint(Call call) { add(call); }
  Footprint(const Footprint&) = default;
  Footprint& operator=(const Footprint&) = default;

  void clear();
  void add(Call call) {
    parts_.push_back({call, call.command->keys_in(call.args)});
    writes_ |= call.command->has(Command::kWrites);
  }
  // The commands run only if these keys have these versions.
  void watch(Args keys, std::span<const tessera_version> versions);
  void identify(Bytes request_id) { request_id_ = request_id; }
  // They go to the store as plain puts and deletes.
  void note_blind() { is_blind_ = true; }
  // Its client has sent them as separate commands, and would repeat any of them by itself.
  void note_independent() { is_independent_ = true; }
  bool is_independent() const { return is_independent_; }
  // The footprint that the command has when it goes to the store alone.
  static Footprint alone(Call call, int64_t now_ms);

  std::span<const Part> parts() const { return {parts_.data(), parts_.size()}; }
  Args watched_keys() const { return watched_keys_; }
  std::span<const tessera_version> watched_versions() const { return watched_versions_; }
  Bytes request_id() const { return request_id_; }
  bool writes() const { return writes_; }
  Repeat repeat(int64_t now_ms) const;

  // These go in the order of the words, and may give a key more than once.
  void for_each_key(auto visit) const {
    for (const Part& part : parts_) {
      for (size_t i = 0; i < part.keys.size(); ++i) visit(part.keys[i]);
    }
    for (size_t i = 0; i < watched_keys_.size(); ++i) visit(watched_keys_[i]);
  }
  void for_each_written_key(auto visit) const {
    for (const Part& part : parts_) {
      for (size_t i = part.keys.first_written(); i < part.keys.size(); ++i) visit(part.keys[i]);
    }
  }
  std::optional<Bytes> first_written_key() const {
    for (const Part& part : parts_) {
      if (part.keys.first_written() < part.keys.size()) return part.keys[part.keys.first_written()];
    }
    return std::nullopt;
  }

 private:
  boost::container::small_vector<Part, 1> parts_;
  Args watched_keys_;
  std::span<const tessera_version> watched_versions_;
  Bytes request_id_;
  bool writes_ = false;
  bool is_blind_ = false;
  bool is_independent_ = false;
};

}  // namespace tessera::gateway
