// HTTP requests to etcd's members. One thread runs libcurl for the whole process, so all the shards of a
// keeper share its connections, and no event loop waits for a TLS handshake.
#pragma once

#include <curl/curl.h>

#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "config/config.h"
#include "net/resolver.h"
#include "net/short_path.h"

namespace tessera::etcd {

struct HttpPost {
  std::string path;
  std::string json;
  std::string token;  // Of a login, if there is one.
};

struct HttpReply {
  long status = 0;  // 0 if no reply came, and then `body` says why.
  std::string body;
};

class HttpClient {
 public:
  class Exchange;
  // Destroying it cancels the request. `done` is never called after that.
  using Request = std::shared_ptr<void>;
  using Done = std::function<void(HttpReply)>;

  explicit HttpClient(const Config& config);
  ~HttpClient();

  // Posts to the member with that address, at that endpoint unless it is a Unix socket. Any thread may call
  // it. `done` is called on the client's thread.
  Request send(const std::string& address, const net::Endpoint* endpoint, const HttpPost& post, Done done);

 private:
  void serve();
  void finish(CURL* easy, CURLcode code);

  const EtcdAccess access_;
  std::map<std::string, net::ShortPath> sockets_;  // Of the addresses that are Unix sockets.
  CURLM* multi_;
  std::map<CURL*, std::shared_ptr<Exchange>> running_;  // Only the client's thread uses it.

  std::mutex mutex_;  // Guards what follows, and each exchange's `done`.
  std::vector<std::shared_ptr<Exchange>> queued_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace tessera::etcd
