// The path of a Unix socket may have only 107 bytes. This names a file in a folder of any depth within that.
#pragma once

#include <filesystem>

#include "net/descriptor.h"

namespace tessera::net {

class ShortPath {
 public:
  explicit ShortPath(const std::filesystem::path& path)
      : folder_(::open(path.parent_path().c_str(), O_PATH | O_CLOEXEC)), name_(path.filename()) {}

  // It is valid in this process, for as long as this object exists.
  std::string text() const { return "/proc/self/fd/" + std::to_string(folder_.get()) + "/" + name_; }

 private:
  Descriptor folder_;
  std::string name_;
};

}  // namespace tessera::net
