// Drives the parser as a connection does, for its tests and its fuzzer.
#pragma once

#include <algorithm>

#include "gateway/resp/parser.h"

namespace tessera::gateway {

using Words = std::vector<std::string>;

// Feeds `piece` bytes at a time. An error shows as a command of one word that starts with "!".
inline std::vector<Words> parse_all(Bytes input, size_t piece, const Limits& limits) {
  Parser parser;
  std::vector<Words> commands;
  for (size_t start = 0, end = 0;;) {
    const Bytes received = input.substr(start, end - start);
    const Parser::Step step = parser.parse(received, limits);
    if (step.kind == Parser::Kind::kIncomplete) {
      if (end == input.size()) return commands;
      end = std::min(input.size(), end + piece);
      continue;
    }
    if (step.kind == Parser::Kind::kCommand) {
      const Args args = parser.args(received);
      Words& words = commands.emplace_back();
      for (size_t i = 0; i < args.size(); ++i) words.emplace_back(args[i]);
    } else if (step.kind != Parser::Kind::kNothing) {
      commands.push_back({std::string("!") + step.error});
      if (step.kind == Parser::Kind::kMalformed) return commands;
    }
    start += step.bytes;
    parser.next();
  }
}

}  // namespace tessera::gateway
