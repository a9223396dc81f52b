// The scripts that clients have sent, by their SHA-1. All of a gateway's threads share it.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/bytes.h"

namespace tessera::gateway {

// In lower-case hexadecimal.
std::string sha1_of(Bytes text);

class ScriptCache {
 public:
  // When the cache is full those that were used longest ago go. Clients send a script again after NOSCRIPT.
  // One that has been loaded, or asked for by its SHA-1, goes only to make room for others of its kind.
  void add(const std::string& sha1, Bytes source, bool is_loaded);
  std::shared_ptr<const std::string> find(const std::string& sha1);
  void clear();

 private:
  struct Script {
    std::string sha1;
    std::shared_ptr<const std::string> source;
    bool is_kept = false;
  };
  struct Shelf {
    std::list<Script> by_last_use;
    size_t bytes = 0;
  };
  using Place = std::list<Script>::iterator;

  Shelf& shelf_of(const Script& script) { return script.is_kept ? kept_ : one_offs_; }
  void note_use(Place script, bool keeps);

  std::mutex mutex_;
  Shelf kept_;
  Shelf one_offs_;
  std::map<std::string, Place> by_sha1_;
};

// The cache as one connection sees it. An EXEC may run its commands many times, so what they do to the cache
// is held back until it ends.
class SessionScripts {
 public:
  explicit SessionScripts(ScriptCache& cache) : cache_(cache) {}

  void add(const std::string& sha1, Bytes source, bool is_loaded);
  std::shared_ptr<const std::string> find(const std::string& sha1) const;
  void clear();

  bool in_exec() const { return in_exec_; }
  void begin_exec() { in_exec_ = true; }
  // Forgets what is held back.
  void begin_run();
  // Scripts are added even if it has failed, because libraries take one that they have sent for loaded.
  void end_exec(bool has_failed);

 private:
  ScriptCache& cache_;
  bool in_exec_ = false;
  bool cleared_ = false;
  std::map<std::string, std::shared_ptr<const std::string>> added_;
  std::set<std::string> loaded_;  // Of those.
};

}  // namespace tessera::gateway
