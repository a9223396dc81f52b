"""Checks of every key, for the scripts about the operator's commands."""

import subprocess
import sys

from lib.harness import until

PROGRAM = r"""
// census put|get PREFIX COUNT SIZE TIMEOUT_MS. Prints a letter for each key: = right, a absent, l lost, w
// wrong, u any other failure.
#include <cstring>
#include <iostream>
#include <tessera/tessera.hpp>
std::string value_of(uint64_t number, size_t size) {
  std::string bytes(size + 8, 0);
  for (size_t at = 0; at < size; at += 8)
    std::memcpy(&bytes[at], &(number = number * 6364136223846793005 + 1442695040888963407), 8);
  return bytes.substr(0, size);
}
int main(int, char** argv) {
  const bool put = argv[1] == std::string("put");
  const size_t count = std::stoull(argv[3]), size = std::stoull(argv[4]),
               batch = std::clamp<size_t>((32 << 20) / size, 1, 8000);
  tessera::Client client({.timeout = std::chrono::milliseconds(std::stoi(argv[5]))});
  for (size_t first = 0; first < count; first += batch) {
    std::vector<std::string> keys, values;
    for (size_t n = first; n < std::min(count, first + batch); ++n)
      keys.push_back(argv[2] + std::to_string(n)), values.push_back(value_of(n, size));
    std::vector<tessera::Request> requests;
    for (size_t i = 0; i < keys.size(); ++i)
      requests.push_back(put ? tessera::Request::put(keys[i], values[i]) : tessera::Request::get(keys[i]));
    const auto answers = client.call_all(requests);
    for (size_t i = 0; i < keys.size(); ++i) {
      const auto& answer = answers[i];
      std::cout << (answer.found()                  ? (put || answer.value == values[i] ? '=' : 'w')
                    : answer.absent()               ? 'a'
                    : answer.status == TESSERA_LOST ? 'l'
                                                    : 'u');
    }
  }
}
"""


def census(cluster, verb, prefix, count, size, timeout_ms=10_000):
    """Puts or gets every key of load.cpp, and returns a letter for each."""
    letters = cluster.spawn(
        cluster.build(PROGRAM), verb, prefix, count, size, timeout_ms, stdout=subprocess.PIPE, text=True
    ).communicate()[0]
    return letters if len(letters) == count else sys.exit("the client failed")


def tally(letters):
    names = {"=": "right", "a": "absent", "l": "lost", "w": "wrong", "u": "unavailable"}
    return ", ".join(f"{letters.count(letter)} {name}" for letter, name in names.items() if letter in letters)


def must(cluster, *words, **flags):
    done = cluster.run(*words, **flags)
    return (
        done.stdout.decode().strip()
        if done.returncode == 0
        else sys.exit(f"{words[0]} exited {done.returncode}: {done.stderr[-200:]}")
    )


def summary(cluster, lines=2):
    return "\n".join(cluster.run("status").stdout.decode().splitlines()[:lines])


def start_again(cluster, node):
    """Starts a node of `tessera up` that is not running."""
    until(lambda: cluster.run("start", node, dir=cluster.dir).returncode == 0, 10, f"{node} starts")
    cluster.pids[node] = int((cluster.dir / "pids" / f"{node}.pid").read_text())
    cluster.dead.discard(node)


def holders_of_blocks(cluster):
    """The nodes with the fewest homes and standbys, and among those the fullest first."""
    servers = sorted(
        cluster.status()["servers"], key=lambda s: (s["homes"] + s["standbys"], -s["allocated_bytes"])
    )
    return [cluster.node_at(server["address"]) for server in servers]


def lose_two_holders_of_blocks(cluster):
    """One more than 4+1 covers. Both start again empty, as step 2 of the runbook's TesseraDataUnreadable
    asks.
    """
    nodes = [cluster.signal(node) for node in holders_of_blocks(cluster)[:2]]
    for node in nodes:
        start_again(cluster, node)
    until(
        lambda: all(server["joined"] for server in cluster.status()["servers"]), 10, "the empty servers join"
    )
    return nodes
