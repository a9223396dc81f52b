#include "support/local_cluster.h"

#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <iostream>

namespace tessera::support {
namespace {

void must_run(const Arguments& command) {
  const Ran ran = run(command);
  if (ran.code != 0) throw std::runtime_error("tessera " + command[1] + " failed: " + ran.out + ran.err);
}

// A zombie counts as gone once its other threads have ended, because its sockets are closed by then.
bool gone(pid_t pid) {
  std::ifstream status("/proc/" + std::to_string(pid) + "/status");
  std::string text;
  std::getline(status, text, '\0');
  return text.empty() ||
         (text.find("State:\tZ") != std::string::npos && text.find("Threads:\t1\n") != std::string::npos);
}

}  // namespace

LocalCluster::LocalCluster(const Arguments& flags) {
  Arguments up = {program("tessera"), "up", "--dir", dir()};
  up.insert(up.end(), flags.begin(), flags.end());
  must_run(up);
}

LocalCluster::~LocalCluster() {
  const Ran down = run({program("tessera"), "down", "--dir", dir()});
  EXPECT_EQ(down.code, 0) << down;
  if (!::testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  for (const auto& file : std::filesystem::directory_iterator(dir() / "logs")) {
    const std::string node = file.path().stem();
    if (node.starts_with("keeper")) std::cerr << "--- " << node << "\n" << log(node);
  }
}

Arguments LocalCluster::command(const Arguments& arguments) const {
  Arguments line = {program("tessera"), "--config", config()};
  line.insert(line.end(), arguments.begin(), arguments.end());
  return line;
}

Ran LocalCluster::tessera(const Arguments& arguments, const std::string& input) const {
  return run(command(arguments), input);
}

pid_t LocalCluster::pid(const std::string& node) const {
  return std::stoi(read_file(dir() / "pids" / (node + ".pid")));
}

std::string LocalCluster::address(const std::string& node) const {
  return nlohmann::json::parse(read_file(dir() / "nodes" / (node + ".json"))).at("address");
}

std::string LocalCluster::node_at(const std::string& wanted) const {
  for (const auto& file : std::filesystem::directory_iterator(dir() / "nodes")) {
    if (address(file.path().stem()) == wanted) return file.path().stem();
  }
  throw std::runtime_error("no node listens on " + wanted);
}

std::string LocalCluster::log(const std::string& node) const {
  return read_file(dir() / "logs" / (node + ".log"));
}

void LocalCluster::kill(const std::string& node) const {
  const pid_t victim = pid(node);
  if (!gone(victim)) ::kill(victim, SIGKILL);
  if (!eventually([&] { return gone(victim); })) throw std::runtime_error(node + " outlived SIGKILL");
}

void LocalCluster::stop(const std::string& node) const { ::kill(pid(node), SIGSTOP); }
void LocalCluster::cont(const std::string& node) const { ::kill(pid(node), SIGCONT); }

void LocalCluster::start(const std::string& node) const {
  must_run({program("tessera"), "start", "--dir", dir(), node});
}

void LocalCluster::restart(const std::string& node) const {
  kill(node);
  start(node);
}

nlohmann::json LocalCluster::status() const {
  const Ran ran = tessera({"status", "--json"});
  if (ran.out.empty()) throw std::runtime_error("tessera status failed: " + ran.err);
  return nlohmann::json::parse(ran.out);
}

nlohmann::json LocalCluster::wait_for(const std::function<bool(const nlohmann::json&)>& condition,
                                      std::chrono::seconds limit) const {
  nlohmann::json last;
  if (!eventually([&] { return condition(last = status()); }, limit)) {
    throw std::runtime_error("the cluster never reached the state that was awaited: " + last.dump());
  }
  return last;
}

nlohmann::json LocalCluster::wait_until_whole() const {
  return wait_for(
      [](const nlohmann::json& now) { return now.at("serving") == true && now.at("whole") == true; });
}

}  // namespace tessera::support
