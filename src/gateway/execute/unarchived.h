// Whether one connection has written a key that is not archived, since a WAITAOF last judged that.
#pragma once

#include "gateway/execute/backend.h"
#include "words/args.h"

namespace tessera::gateway {

class Unarchived {
 public:
  explicit Unarchived(Backend& backend) : backend_(backend) {}

  void note_write(Bytes key) {
    if (keys_.bytes() <= kMostBytes && !backend_.archives(key) && !keys_.view().contains(key)) keys_.add(key);
  }
  // Answers, and starts again. A sync must just have ended, which brings the client's prefixes up to date.
  bool take() {
    const OwnedArgs keys = std::exchange(keys_, {});
    bool any = keys.bytes() > kMostBytes;
    for (size_t i = 0; i < keys.view().size(); ++i) any = any || !backend_.archives(keys.view()[i]);
    return any;
  }

 private:
  static constexpr size_t kMostBytes = 2 * kKiB;

  Backend& backend_;
  // They were outside the prefixes that the client knew, which may have been old. A full list may lack some.
  OwnedArgs keys_;
};

}  // namespace tessera::gateway
