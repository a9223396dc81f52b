// A Secret that follows its file, so that it can be changed under a running process.
#pragma once

#include "verbs/secret.h"

namespace tessera::net {

// The text is the secret, and may end in a line "accept SECOND". Throws if that line is malformed.
Secret::Values parse_secrets(const std::string& text);

// Throws as read_secret() does. If the file later hangs, is unreadable or has a secret that is too short, the
// last values stand. A pipe is read only once.
Secret follow_secret(const std::string& path);
// The same for a server, which refuses a short secret from the start.
Secret follow_own_secret(const std::string& path);

}  // namespace tessera::net
