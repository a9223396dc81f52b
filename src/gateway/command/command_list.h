// Commands that are kept for later, with copies of their arguments.
#pragma once

#include "gateway/command/command.h"

namespace tessera::gateway {

class CommandList {
 public:
  // It moves the arguments of earlier calls.
  void add(const Command& command, Args args) {
    entries_.push_back({&command, words_.view().size(), args.size()});
    words_.add(args);
  }
  void clear() {
    entries_.clear();
    words_.assign(Args());
  }

  size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }
  size_t bytes() const { return words_.bytes() + entries_.size() * sizeof(Entry); }
  Call operator[](size_t index) const {
    const Entry& entry = entries_[index];
    return {entry.command, words_.view().from(entry.first_word, entry.words)};
  }

 private:
  struct Entry {
    const Command* command;
    size_t first_word;
    size_t words;
  };

  std::vector<Entry> entries_;
  OwnedArgs words_;
};

}  // namespace tessera::gateway
