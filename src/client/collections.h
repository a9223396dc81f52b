// Requests that carry a command on a collection. One that reads runs on what a get finds. One that changes
// its key runs in that key's plan, like an increment. Either leaves its reply in the string that is its
// `update_context`, where only the last run's counts.
#pragma once

#include "client/job.h"

namespace tessera {

class Engine;
class Pages;

// It never reaches a user. Like those of transaction/role.h, which are higher, it holds a key's writes up.
constexpr auto kLacksPages = static_cast<tessera_status>(12);

constexpr Cause kNoPagesInTime{TESSERA_UNAVAILABLE,
                               "the collection's pages were not fetched or merged before the deadline"};

struct CommandEffect {
  Cause cause;
  bool changes = false;
  uint8_t type = TESSERA_STRING;
  std::string head;  // Empty if the key is removed.
};

// Seeds a command's random draws. All its runs draw alike, or each would miss other pages.
inline void set_draws(Submission& request, Time submitted, uint64_t number) {
  request.delta = static_cast<int64_t>(mix(submitted.time_since_epoch().count()) + number);
}

// It counts only if it has missed no page. See Pages.
CommandEffect run_command(const Submission& request, const KeyContents& contents, Pages& pages);
inline std::string& reply_of(const Submission& request) {
  return *static_cast<std::string*>(request.update_context);
}

// Runs a command that only reads, and sets `verdict` to its cause. It yields kLacksPages if the contents are
// too old.
Task<Cause> read_contents(const Submission& request, const KeyContents& contents, Pages& pages, Time deadline,
                          Cause& verdict);
// The same on what the key holds now. A rehearsal (see format/own_request.h) has a function instead.
Task<> read_collection(Engine& engine, std::unique_ptr<Submission> request);

}  // namespace tessera
