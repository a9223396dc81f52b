// Splits a client's bytes into commands: arrays of bulk strings, or inline lines.
#pragma once

#include <optional>
#include <vector>

#include "words/args.h"

namespace tessera::gateway {

struct Limits {
  size_t word_bytes;
  size_t command_bytes;
  size_t words;
};

constexpr size_t kMaxInlineBytes = 64 * kKiB;

// Looks at each byte about once, however the input is cut up.
class Parser {
 public:
  enum class Kind : uint8_t {
    kIncomplete,
    kCommand,
    kNothing,    // A blank line, or more of a refused command.
    kRefused,    // The command is skipped as it arrives, so the connection stays in step.
    kMalformed,  // There is no telling where the next command starts.
  };

  struct Step {
    Kind kind = Kind::kIncomplete;
    size_t bytes = 0;
    const char* error = "";  // The reply to kRefused or kMalformed.
  };

  // `input` starts where the last step ended. Returns the same step until next() is called.
  Step parse(Bytes input, const Limits& limits);
  // Of a kCommand, the name first. Of a kRefused, those that were read.
  Args args(Bytes input) const;
  void next() {
    step_ = {};
    unquoted_.reset();
  }

  // Makes the next step a refusal, if an array is partly read. Returns whether one is.
  bool abandon(const char* error);
  bool in_mid_command() const { return words_left_ > 0 || skipping_; }
  size_t held_bytes() const {
    return slices_.capacity() * sizeof(WordSlice) + (unquoted_ ? unquoted_->bytes() : 0);
  }
  void trim();

 private:
  Step parse_start(Bytes input, const Limits& limits);
  Step parse_words(Bytes input, const Limits& limits);
  Step parse_inline(Bytes input, const Limits& limits);
  Step skip(Bytes input);
  Step refuse(const char* error);

  Step step_;
  size_t position_ = 0;
  size_t words_left_ = 0;
  size_t bytes_to_skip_ = 0;
  bool skipping_ = false;
  std::vector<WordSlice> slices_;
  std::optional<OwnedArgs> unquoted_;
};

}  // namespace tessera::gateway
