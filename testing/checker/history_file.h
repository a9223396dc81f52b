// A history on disk: one file for each recording process, in any number, from any machines.
//
// A file is a signature and then entries: a number, a key and an Operation. A later entry replaces the one
// with its number, so a process writes an operation before it sends it, and again when it knows more. What a
// killed process had in flight then reads as unknown.
#pragma once

#include <filesystem>
#include <fstream>

#include "checker/history.h"

namespace tessera::checker {

class HistoryWriter {
 public:
  // Throws std::runtime_error, as do the other calls, if the file cannot be written.
  explicit HistoryWriter(const std::filesystem::path& path);

  // Returns the number by which to revise it.
  uint64_t add(std::string_view key, const Operation& operation);
  void revise(uint64_t number, std::string_view key, const Operation& operation);

  // Call it before a write leaves the process.
  void flush();

 private:
  std::filesystem::path path_;
  std::ofstream file_;
  uint64_t added_ = 0;
};

// Throws std::runtime_error if it is not a history. An entry that the end cuts short is ignored.
History read_history(std::istream& input);
History read_history(const std::filesystem::path& path);

}  // namespace tessera::checker
