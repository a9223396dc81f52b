// Results, as JSON and as text.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/run.h"

namespace tessera::bench {

using Json = nlohmann::ordered_json;

Json describe(const Result& result);
// The few figures that every scenario gives.
Json describe_briefly(const Result& result);

void print_summary(const Result& result);
void print_series_heading();
void print_second(size_t index, const Latencies& second, const std::string& remark = "");

// One line: a JSON object, or "name: figure=value ...".
void print_figures(const std::string& name, const Json& figures, bool as_json);
// Writes a line to standard output at once.
void say(const std::string& line);

// Throws if an answer was wrong, or if the final check could not be made.
void insist_correct(const Result& result);

}  // namespace tessera::bench
