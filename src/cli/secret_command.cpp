// `tessera check-secret`, which stands between the steps of a change of secret.
#include <fmt/format.h>

#include <thread>

#include "cli/admin.h"
#include "cli/commands.h"
#include "command/options.h"
#include "keeperd/commands.h"
#include "verbs/link.h"

namespace tessera::cli {
namespace {

using Problems = std::vector<std::string>;

// Every process has read its file, and every keeper has told etcd, within about two seconds.
constexpr Duration kPatience = 5s;
// A refusal raises an alert, so a file that has just been written gets the time to be read.
constexpr Duration kBeforeEachTry = 1s;

// Memory servers and archivers shake hands alike.
Task<> knock(Env& env, std::string address, std::string secret, const char* which, Problems& problems) {
  SendScheduler sender(env, std::move(secret), 2s);
  const Link link(sender, address, 0);
  while (!link.open() && !link.failed()) co_await sleep_for(env, 5ms);
  if (link.failed())
    problems.push_back(fmt::format("{}, given the {} secret: {}", address, which, describe(link.fault())));
}

Task<Problems> find_problems(Env& env, keeper::EtcdCoordinator& etcd, Secret::Values secrets, Spec spec) {
  std::vector<std::string> addresses = spec.archiving.archivers;
  for (const ServerSpec& server : spec.servers) addresses.push_back(server.address);
  Problems problems = co_await etcd.reseal();
  TaskGroup knocks(env);
  for (const std::string& address : addresses) {
    for (size_t i = 0; i < secrets.size(); ++i)
      knocks.spawn(knock(env, address, secrets[i], i == 0 ? "first" : "second", problems));
  }
  co_await knocks.join();
  co_return problems;
}

void check_secret() {
  const Config config = keeper::require_config_with_etcd();
  const Spec spec = Admin(config).spec();
  net::Loop loop;
  keeper::EtcdCoordinator etcd(loop, config);
  for (const Time deadline = loop.now() + kPatience;;) {
    std::this_thread::sleep_for(kBeforeEachTry);
    const bool is_last = loop.now() >= deadline;
    const Problems problems = loop.run(find_problems(loop, etcd, config.client.secret.values(), spec));
    if (problems.empty()) break;
    if (is_last)
      fail(kNotApplied, fmt::format("these do not match this secret file:\n{}", fmt::join(problems, "\n")));
  }
  std::cout << "Every server, archiver and keeper, and etcd, match this secret file. Clients and gateways "
               "cannot be checked.\n";
}

}  // namespace

void add_secret_command(CLI::App& app) {
  add_cluster_command(app, "Administration", "check-secret",
                      "Check a step of a change of secret, and seal etcd's contents with the first secret")
      .callback(check_secret);
}

}  // namespace tessera::cli
