// Lets other machines read an archiver's files.
//
// After its Hello has been answered, a reader sends Questions, each followed by a name. An answer is a byte,
// and then what was asked for, or the reason for a refusal.
#pragma once

#include "archive/disk.h"
#include "archive/pipe.h"

namespace tessera::archiver {

// The answer to a reader's Hello. That of release 0.4.0 ends before the level.
struct Welcome {
  uint64_t process = 0;  // Random.
  uint64_t level = 0;    // The highest of a cluster that the archiver can start cold.
};

// The archiver's end.
Task<> serve_reads(Pipe& pipe, Disk& disk, uint64_t process);

// The other end. It refuses to change anything.
class RemoteDisk : public Disk {
 public:
  std::vector<std::string> list(const std::string& folder) override;
  bool read(const std::string& file, uint64_t offset, MutableBytes into) override;
  void write(const std::string& file, uint64_t /*offset*/, Bytes /*bytes*/) override { sync(file); }
  void truncate(const std::string& file, uint64_t /*size*/) override { sync(file); }
  void sync(const std::string& file) override { throw Refusal(file + " is another archiver's"); }
  void remove(const std::string& file) override { sync(file); }

 protected:
  // Sends a message, and passes on its answer.
  virtual void ask(Bytes message, const std::function<void(Bytes)>& take) = 0;
};

}  // namespace tessera::archiver
