#include "etcd/http_client.h"

#include <netdb.h>

#include <array>

namespace tessera::etcd {
namespace {

// All the views of the largest cluster fit, in base64.
constexpr size_t kMostReplyBytes = 128 * kMiB;

CURLM* new_multi() {
  [[maybe_unused]] static const CURLcode kInitialized = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURLM* multi = curl_multi_init();
  // By default the pool shrinks with the number of requests under way, and would close connections between
  // calls.
  curl_multi_setopt(multi, CURLMOPT_MAXCONNECTS, 32L);
  return multi;
}

}  // namespace

class HttpClient::Exchange {
 public:
  Exchange(std::string json, Done when_done) : done(std::move(when_done)), request_(std::move(json)) {
    set(CURLOPT_POSTFIELDS, request_.data());
    set(CURLOPT_POSTFIELDSIZE, static_cast<long>(request_.size()));
    set(CURLOPT_WRITEFUNCTION, &Exchange::receive);
    set(CURLOPT_WRITEDATA, this);
    set(CURLOPT_ERRORBUFFER, error_.data());
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_PROXY, "");  // Whatever the environment says.
    // Under HTTP/2, a request that is sent again would queue on the connection that has stalled.
    set(CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    add_header("Content-Type: application/json");
    add_header("Expect:");
  }
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange() {
    curl_easy_cleanup(easy);
    curl_slist_free_all(headers_);
    curl_slist_free_all(route_);
  }

  void set(CURLoption option, auto value) { curl_easy_setopt(easy, option, value); }
  // An empty text leaves the default.
  void set_text(CURLoption option, const std::string& text) {
    if (!text.empty()) set(option, text.c_str());
  }
  // The certificate is still checked against the name in the URL.
  void connect_to(const net::Endpoint& endpoint) {
    std::array<char, NI_MAXHOST> host{};
    ::getnameinfo(endpoint.address(), endpoint.length, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
    const std::string text = host.data();
    const bool is_v6 = endpoint.storage.ss_family == AF_INET6;
    route_ = curl_slist_append(route_, ("::" + (is_v6 ? "[" + text + "]" : text) + ":").c_str());
    set(CURLOPT_CONNECT_TO, route_);
  }
  void add_header(const std::string& line) {
    headers_ = curl_slist_append(headers_, line.c_str());
    set(CURLOPT_HTTPHEADER, headers_);
  }

  HttpReply take_reply(CURLcode code) {
    if (code == CURLE_COULDNT_CONNECT) return {.body = "cannot connect"};
    if (code != CURLE_OK) return {.body = error_[0] != 0 ? error_.data() : curl_easy_strerror(code)};
    HttpReply reply{.body = std::move(reply_)};
    curl_easy_getinfo(easy, CURLINFO_RESPONSE_CODE, &reply.status);
    return reply;
  }

  CURL* const easy = curl_easy_init();
  Done done;  // Empty once the request is cancelled.

 private:
  static size_t receive(const char* data, size_t /*one*/, size_t size, Exchange* self) {
    if (self->reply_.size() + size > kMostReplyBytes) return 0;
    self->reply_.append(data, size);
    return size;
  }

  std::string request_;
  std::string reply_;
  curl_slist* headers_ = nullptr;
  curl_slist* route_ = nullptr;
  std::array<char, CURL_ERROR_SIZE> error_{};
};

HttpClient::HttpClient(const Config& config) : access_(config.etcd_access), multi_(new_multi()) {
  for (const std::string& member : config.etcd) {
    if (member.starts_with(kUnixScheme)) sockets_.try_emplace(member, member.substr(kUnixScheme.size()));
  }
  thread_ = std::thread([this] { serve(); });
}

HttpClient::~HttpClient() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  curl_multi_wakeup(multi_);
  thread_.join();
  for (const auto& [easy, exchange] : running_) curl_multi_remove_handle(multi_, easy);
  running_.clear();
  curl_multi_cleanup(multi_);
}

HttpClient::Request HttpClient::send(const std::string& address, const net::Endpoint* endpoint,
                                     const HttpPost& post, Done done) {
  auto exchange = std::make_shared<Exchange>(post.json, std::move(done));
  if (endpoint == nullptr) {
    exchange->set_text(CURLOPT_URL, "http://localhost" + post.path);
    exchange->set_text(CURLOPT_UNIX_SOCKET_PATH, sockets_.at(address).text());
  } else {
    exchange->set_text(CURLOPT_URL, (address.starts_with(kTlsScheme) ? "" : "http://") + address + post.path);
    exchange->connect_to(*endpoint);
  }
  exchange->set_text(CURLOPT_CAINFO, access_.ca_file);
  exchange->set_text(CURLOPT_SSLCERT, access_.cert_file);
  exchange->set_text(CURLOPT_SSLKEY, access_.key_file);
  // A named authority replaces the system's.
  if (!access_.ca_file.empty()) exchange->set(CURLOPT_CAPATH, nullptr);
  if (!post.token.empty()) exchange->add_header("Authorization: " + post.token);
  {
    const std::scoped_lock lock(mutex_);
    queued_.push_back(exchange);
  }
  curl_multi_wakeup(multi_);
  return {nullptr, [this, cancelled = std::weak_ptr(exchange)](void* /*nothing*/) {
            const std::scoped_lock lock(mutex_);
            const auto unfinished = cancelled.lock();
            if (unfinished && std::exchange(unfinished->done, nullptr)) curl_multi_wakeup(multi_);
          }};
}

void HttpClient::serve() {
  for (;;) {
    {
      const std::scoped_lock lock(mutex_);
      if (stopping_) return;
      for (auto& exchange : std::exchange(queued_, {})) {
        curl_multi_add_handle(multi_, exchange->easy);
        running_.emplace(exchange->easy, exchange);
      }
      std::erase_if(running_, [this](const auto& entry) {
        if (!entry.second->done) curl_multi_remove_handle(multi_, entry.first);
        return !entry.second->done;
      });
    }
    int count = 0;
    curl_multi_perform(multi_, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_, &count))
      finish(message->easy_handle, message->data.result);  // NOLINT(cppcoreguidelines-pro-type-union-access)
    curl_multi_poll(multi_, nullptr, 0, 60'000, nullptr);
  }
}

void HttpClient::finish(CURL* easy, CURLcode code) {
  const std::shared_ptr<Exchange> exchange = running_.extract(easy).mapped();
  HttpReply reply = exchange->take_reply(code);
  curl_multi_remove_handle(multi_, easy);
  const std::scoped_lock lock(mutex_);
  if (const Done done = std::exchange(exchange->done, nullptr)) done(std::move(reply));
}

}  // namespace tessera::etcd
