// A Secret that follows its file, so that it can be changed under a running process.
#pragma once

#include <filesystem>

#include "verbs/env.h"
#include "verbs/secret.h"

namespace tessera::net {

// The files are read again when the values are asked for, but no more often than this.
constexpr Duration kSecretRereadInterval = 500ms;

// The secret in force is the text of `path`. While the secret is being changed, the file of the same name
// with
// ".next" added holds the one that will replace it. Throws as read_secret() does. If the file later becomes
// unreadable, or too short to be a secret, the process keeps the values that it has.
Secret follow_secret_file(const std::filesystem::path& path);

}  // namespace tessera::net
