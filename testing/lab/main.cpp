// The `tessera-lab` program: benchmarks and fault injection. `tessera bench` and its like hand over to it, so
// that keepers and gateways link none of this code.
#include "bench/commands.h"
#include "chaos/commands.h"
#include "command/program.h"

int main(int argc, char** argv) {
  return tessera::cli::run_program(argc, argv, "Tessera's benchmarks and fault tests.", [](CLI::App& app) {
    tessera::bench::add_commands(app);
    tessera::chaos::add_commands(app);
  });
}
