// Packs the states of keys into the payloads of batches.
#pragma once

#include <memory>

#include "archive/batch.h"
#include "format/id_life.h"

namespace tessera {

struct Payload {
  std::shared_ptr<const std::string> bytes;  // The archivers' feeds share them.
  uint64_t checksum;

  explicit Payload(std::string entries = {})
      : bytes(std::make_shared<const std::string>(std::move(entries))), checksum(tessera::checksum(*bytes)) {}
};

class Payloads {
 public:
  explicit Payloads(ReplayedIds replayed_ids) : replayed_ids_(replayed_ids) {}

  void add(const Record& record);
  void add_absent(Bytes key) { append({.key = key, .absent = true}); }
  std::vector<Payload> take();

 private:
  void append(const archiver::Entry& entry);

  ReplayedIds replayed_ids_;
  std::vector<Payload> full_;
  std::string open_;
};

}  // namespace tessera
