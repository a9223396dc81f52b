// The connections of one thread that wait for elements, in a line for each key. One watch serves a whole
// line, and calls its waiters one at a time and in their order. Other threads and gateways race with them.
#pragma once

#include <map>

#include "gateway/execute/backend.h"
#include "words/args.h"

namespace tessera::gateway {

class PopLines {
 public:
  enum class Luck : uint8_t { kUntried, kFoundOne, kFoundNone };

  class Member {
   public:
    // It stands in the line of each key until it is destroyed.
    Member(PopLines& lines, Args keys, tessera_type type, Signal& called);
    Member(const Member&) = delete;
    ~Member() { report(Luck::kUntried); }

    // The index of the key for which it has been called. That line waits for its report.
    std::optional<size_t> call() const { return call_; }
    void report(Luck luck);

   private:
    friend PopLines;
    struct Line;
    struct Place : ListHook {
      Member* member = nullptr;
      Line* line = nullptr;
    };
    struct Line {
      explicit Line(Env& env) : reported(env) {}

      List<Place> places;
      Signal reported;
      Luck luck = Luck::kUntried;
    };

    std::vector<Place> places_;
    tessera_type type_;
    Signal& called_;
    std::optional<size_t> call_;
  };

  explicit PopLines(Backend& backend) : backend_(backend) {}

 private:
  using Line = Member::Line;
  using Lines = std::map<std::string, Line, std::less<>>;

  Task<> serve(Lines::iterator line);
  static Task<> call_waiters(Line& line, std::optional<tessera_type> type);

  Backend& backend_;
  Lines lines_;
  Scope tasks_;
};

}  // namespace tessera::gateway
