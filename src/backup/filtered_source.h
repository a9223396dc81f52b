// Passes on some of another source's entries.
#pragma once

#include <functional>

#include "backup/reader.h"

namespace tessera::backup {

class FilteredSource final : public Source {
 public:
  // Several threads may call `passes` at once.
  FilteredSource(Source& all, std::function<bool(Bytes)> passes, bool deletes)
      : all_(all), passes_(std::move(passes)), deletes_(deletes) {}

  uint64_t file_bytes() const override { return all_.file_bytes(); }
  bool next(Block& block) override {
    while (all_.next(block)) {
      std::erase_if(block.entries, [&](const Entry& entry) { return !passes_(entry.key); });
      if (!block.entries.empty()) return true;
    }
    return false;
  }
  bool deletes() const override { return deletes_; }
  Source* pages_of_all_parts() override { return all_.pages_of_all_parts(); }

 private:
  Source& all_;
  std::function<bool(Bytes)> passes_;
  bool deletes_;
};

}  // namespace tessera::backup
