#pragma once

#include "cli/progress.h"

namespace tessera::cli {

void add_archive_commands(CLI::App& app);  // archiver, archive

// Stores the choice in the spec, and waits until each of those archivers has every kept key. `check` may
// end that wait by throwing.
void start_archiving(
    Admin& admin, const Archiving& archiving, std::optional<OtherKeys> choice, const Waiting& waiting,
    const std::function<void()>& check = [] {});

}  // namespace tessera::cli
