// What an archiver asks of its disk. The simulator has one that loses whatever has not been synced.
#pragma once

#include <stdexcept>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tessera::archiver {

// A disk has failed, a file is damaged, or a batch does not belong where it was sent.
class Refusal : public std::runtime_error {
  using runtime_error::runtime_error;
};

class DiskFull : public Refusal {
  using Refusal::Refusal;
};

// A file's name is "FOLDER/NAME". Each call blocks, and throws a Refusal if it fails.
class Disk {
 public:
  virtual ~Disk() = default;

  // Empty if there is no such folder.
  virtual std::vector<std::string> list(const std::string& folder) = 0;
  // False if the file ends before that.
  virtual bool read(const std::string& file, uint64_t offset, MutableBytes into) = 0;
  // It creates the file if need be. A power cut leaves a sector of 512 bytes either old or new.
  virtual void write(const std::string& file, uint64_t offset, Bytes bytes) = 0;
  virtual void truncate(const std::string& file, uint64_t size) = 0;
  // Makes the file's bytes and its name outlast a power cut.
  virtual void sync(const std::string& file) = 0;
  virtual void remove(const std::string& file) = 0;
  // Writes and syncs bytes of a file that another thread may be adding to, or may have removed.
  virtual void mend(const std::string& file, uint64_t offset, Bytes bytes) {
    write(file, offset, bytes);
    sync(file);
  }
  // How much more it would take.
  virtual uint64_t free_bytes() { return INT64_MAX; }
  // Throws unless the next start would find this very file.
  virtual void require_in_place(const std::string& /*file*/) {}
  // Makes the next reads of the file come from the medium, as they would after a power cut.
  virtual void uncache(const std::string& /*file*/) {}
};

}  // namespace tessera::archiver
