// Prints the status with which C++ ends one call on one key, for python/tests/test_statuses.py.
#include <functional>
#include <iostream>
#include <map>
#include <tessera/tessera.hpp>

int main(int count, char** words) {
  using tessera::Request;
  if (count != 3) return 2;
  tessera::Client client;
  const std::string key = words[2];
  const std::map<std::string, std::function<uint32_t()>> calls{
      {"get", [&] { return client.get(key).status; }},
      {"ttl", [&] { return client.ttl(key).status; }},
      {"expire", [&] { return client.expire(key, std::chrono::hours(1)).status; }},
      {"persist", [&] { return client.persist(key).status; }},
      {"increment", [&] { return client.increment(key, 1).status; }},
      {"create", [&] { return client.call(Request::put(key, "1").if_absent()).status; }},
      {"put", [&] { return client.put(key, "1").status; }},
      {"delete", [&] { return client.erase(key).status; }},
      {"update", [&] { return client.update(key, [](tessera::Item&) { return TESSERA_REMOVE; }).status; }},
      {"snapshot", [&] { return client.commit({Request::get(key)}).steps.at(0).status; }},
  };
  std::cout << calls.at(words[1])() << '\n';
}
