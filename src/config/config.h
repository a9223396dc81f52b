// The TOML file that clients, keepers and operators share. docs/configuration.md lists its keys.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/settings.h"
#include "format/spec.h"

namespace tessera {

// Starts the address of an etcd that listens on a Unix socket. An absolute path follows.
constexpr std::string_view kUnixScheme = "unix://";
// Starts that of one which speaks TLS. "host:port" follows.
constexpr std::string_view kTlsScheme = "https://";

// What etcd asks of its clients. load_config() makes the paths absolute. Only those who call etcd read the
// files, so clients need not have them.
struct EtcdAccess {
  std::string ca_file;  // The authority that signed etcd's certificates. Empty: the system's authorities.
  std::string cert_file;
  std::string key_file;
  std::string user;
  std::string password_file;
};

struct Config {
  ClientSettings client;
  std::vector<ServerSpec> servers;  // The [[server]] tables, whose addresses are also in `client`.
  std::vector<std::string> etcd;    // Each "host:port", or with one of those schemes. Clients need none.
  std::string etcd_prefix = "tessera/";
  EtcdAccess etcd_access;
  std::string secret_file;  // As the file spells it.
};

// Reads the file and its secret. An empty path stands for $TESSERA_CONFIG. It never throws: on failure,
// `error` names the file, the line and the cause.
std::optional<Config> load_config(const std::string& path, std::string& error);

// The same for text that is in memory, without reading the secret. Errors call the text `name`.
std::optional<Config> parse_config(std::string_view text, const std::string& name, std::string& error);

// Whether the file and its secret are regular files. A pipe takes one reader at a time, and this opens none.
bool is_in_regular_files(const std::string& path);

// The text of a file with these servers, etcd settings and secret file. It leaves [client] and `etcd_access`
// out.
std::string format_config(const Config& config);

// Whether this is "host:port" or "[IPv6]:port".
bool is_address(std::string_view text);
// Whether this can name a rack: at most 255 bytes, and no control characters.
bool is_name(std::string_view text);

}  // namespace tessera
