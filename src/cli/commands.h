// The subcommands of this folder.
#pragma once

#include <CLI/App.hpp>

namespace tessera::cli {

void add_local_commands(CLI::App& app);   // up, down, start
void add_key_commands(CLI::App& app);     // get, put, del, incr, expire, ttl, scan
void add_status_commands(CLI::App& app);  // status, wait, ok-to-stop
void add_server_commands(CLI::App& app);  // add-server, drain, remove-server
void add_admin_commands(CLI::App& app);   // create, tune, scrub, accept-loss, recover-etcd
void add_upgrade_command(CLI::App& app);
void add_top_command(CLI::App& app);
void add_secret_command(CLI::App& app);
void add_init_archive_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_restore_command(CLI::App& app);

}  // namespace tessera::cli
