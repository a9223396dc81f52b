// Runs the programs of this build.
#pragma once

#include "rig/process.h"

namespace tessera::support {

using rig::Arguments, rig::Process, rig::Ran, rig::TempDir;
using rig::eventually, rig::read_file, rig::run, rig::write_file;

// The path of a program of this build, such as "tessera".
std::string program(const std::string& name);

}  // namespace tessera::support
