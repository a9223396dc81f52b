#include "rig/cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <fstream>
#include <iostream>

namespace tessera::rig {
namespace {

void must_run(const Arguments& command) {
  const Ran ran = run(command);
  if (ran.code != 0)
    throw std::runtime_error(command[0] + " " + command[1] + " failed: " + ran.out + ran.err);
}

// Nodes outlive whoever starts them, so a shell waits for the lock and ends any that are left. It is
// detached, because a test runner's time-out kills a whole tree of processes.
net::Descriptor end_with_this_process(const std::string& program, const std::filesystem::path& dir) {
  const std::string path = dir / "owner";
  net::Descriptor lock(net::or_throw(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600), path));
  net::or_throw(flock(lock.get(), LOCK_EX), path);
  must_run({"env", "--chdir=" + dir.string(), "setsid", "--fork", "sh", "-c",
            R"(exec <owner && flock 0 && [ -e owner ] && "$0" down --dir . && rm -rf "$PWD")", program});
  return lock;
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

Cluster::Cluster(std::string program, const Arguments& flags)
    : Cluster(std::move(program), [&](const Cluster&) { return flags; }) {}

Cluster::Cluster(std::string program, const std::function<Arguments(const Cluster&)>& choose_flags)
    : program_(std::move(program)) {
  alive_ = end_with_this_process(program_, dir());
  const Arguments flags = choose_flags(*this);
  Arguments up = {program_, "up", "--dir", dir()};
  up.insert(up.end(), flags.begin(), flags.end());
  must_run(up);
}

Cluster::~Cluster() {
  try {
    down();
  } catch (const std::exception& problem) {
    std::cerr << "tessera down: " << problem.what() << '\n';
  }
}

Ran Cluster::down() const { return run({program_, "down", "--dir", dir()}); }

Arguments Cluster::command(const Arguments& arguments) const {
  Arguments line = {program_, "--config", config()};
  line.insert(line.end(), arguments.begin(), arguments.end());
  return line;
}

Ran Cluster::tessera(const Arguments& arguments, const std::string& input) const {
  return run(command(arguments), input);
}

pid_t Cluster::pid(const std::string& node) const {
  return std::stoi(read_file(dir() / "pids" / (node + ".pid")));
}

std::string Cluster::address(const std::string& node) const {
  return nlohmann::json::parse(read_file(dir() / "nodes" / (node + ".json"))).at("address");
}

std::string Cluster::node_at(const std::string& wanted) const {
  for (const auto& file : std::filesystem::directory_iterator(dir() / "nodes")) {
    if (address(file.path().stem()) == wanted) return file.path().stem();
  }
  throw std::runtime_error("no node listens on " + wanted);
}

std::string Cluster::log(const std::string& node) const {
  return read_file(dir() / "logs" / (node + ".log"));
}

void Cluster::kill(const std::string& node) const {
  const pid_t victim = pid(node);
  if (!gone(victim)) ::kill(victim, SIGKILL);
  if (!eventually([&] { return gone(victim); })) throw std::runtime_error(node + " outlived SIGKILL");
}

void Cluster::stop(const std::string& node) const { freeze(pid(node)); }

void Cluster::cont(const std::string& node) const { ::kill(pid(node), SIGCONT); }

void Cluster::start(const std::string& node) const { must_run({program_, "start", "--dir", dir(), node}); }

void Cluster::restart(const std::string& node) const {
  kill(node);
  start(node);
}

nlohmann::json Cluster::status() const {
  const Ran ran = tessera({"status", "--json"});
  if (ran.out.empty()) throw std::runtime_error("tessera status failed: " + ran.err);
  return nlohmann::json::parse(ran.out);
}

nlohmann::json Cluster::wait_for(const std::function<bool(const nlohmann::json&)>& condition,
                                 std::chrono::seconds limit) const {
  nlohmann::json last;
  if (!eventually([&] { return condition(last = status()); }, limit)) {
    throw std::runtime_error("the cluster never reached the state that was awaited: " + last.dump());
  }
  return last;
}

nlohmann::json Cluster::wait_until_whole() const {
  return wait_for(
      [](const nlohmann::json& now) { return now.at("serving") == true && now.at("whole") == true; });
}

}  // namespace tessera::rig
