#include "metrics/endpoint.h"

#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <stdexcept>
#include <thread>

#include "net/address.h"

namespace tessera::metrics {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::beast::error_code;
using namespace std::chrono_literals;

// The port asks for no login, so these bound all that its peers can take of the process.
constexpr size_t kMostConnections = 64;
constexpr uint32_t kMostRequestBytes = 8192;
constexpr auto kConnectionLimit = 10s;

// One request and its reply.
struct Exchange {
  explicit Exchange(tcp::socket socket) : stream(std::move(socket)) {
    stream.expires_after(kConnectionLimit);
    parser.header_limit(kMostRequestBytes);
    reply.keep_alive(false);
  }

  boost::beast::tcp_stream stream;
  boost::beast::flat_buffer received{kMostRequestBytes};
  http::request_parser<http::empty_body> parser;
  http::response<http::string_body> reply{http::status::ok, 11};
};

}  // namespace

class Endpoint::Server {
 public:
  Server(const net::Address& address, Collect collect, FindProblem find_problem)
      : collect_(std::move(collect)),
        find_problem_(std::move(find_problem)),
        acceptor_(io_, tcp::resolver(io_).resolve(address.host, std::to_string(address.port))->endpoint()) {
    accept();
    thread_ = std::thread([this] { io_.run(); });
  }

  ~Server() {
    io_.stop();
    thread_.join();
  }

  uint16_t port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) {
        read(std::make_shared<Exchange>(std::move(socket)));
        return accept();
      }
      // The process is probably out of descriptors, and trying again at once would spin.
      pause_.expires_after(100ms);
      pause_.async_wait([this](error_code /*cancelled*/) { accept(); });
    });
  }

  void read(const std::shared_ptr<Exchange>& exchange) {
    // The oldest makes way, so that idle connections cannot keep a scrape out.
    std::erase_if(exchanges_, [](const auto& each) { return each.expired(); });
    if (exchanges_.size() == kMostConnections) {
      exchanges_.front().lock()->stream.close();
      exchanges_.pop_front();
    }
    exchanges_.push_back(exchange);
    http::async_read_header(exchange->stream, exchange->received, exchange->parser,
                            [this, exchange](error_code error, size_t /*bytes*/) {
                              if (error) return;
                              answer(exchange->parser.get(), exchange->reply);
                              http::async_write(exchange->stream, exchange->reply,
                                                [exchange](error_code, size_t) {});
                            });
  }

  void answer(const http::request<http::empty_body>& request,
              http::response<http::string_body>& reply) const {
    const auto path = request.target().substr(0, request.target().find('?'));
    reply.set(http::field::content_type, "text/plain; version=0.0.4");
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      reply.result(http::status::method_not_allowed);
    } else if (path == "/metrics") {
      Page page;
      collect_(page);
      reply.body() = page.text();
    } else if (path == "/health") {
      const std::optional<std::string> problem = find_problem_();
      if (problem) reply.result(http::status::service_unavailable);
      reply.body() = problem.value_or("ok") + "\n";
    } else {
      reply.result(http::status::not_found);
    }
    reply.prepare_payload();
    if (request.method() == http::verb::head) reply.body().clear();
  }

  const Collect collect_;
  const FindProblem find_problem_;
  asio::io_context io_;
  tcp::acceptor acceptor_;
  asio::steady_timer pause_{io_};
  std::list<std::weak_ptr<Exchange>> exchanges_;
  std::thread thread_;
};

Endpoint::Endpoint(const std::string& address, Collect collect, FindProblem find_problem) {
  const std::optional<net::Address> wanted = net::parse_address(address);
  if (!wanted) throw std::runtime_error("'" + address + "' is not host:port");
  try {
    server_ = std::make_unique<Server>(*wanted, std::move(collect), std::move(find_problem));
  } catch (const boost::system::system_error& problem) {
    throw std::runtime_error("cannot listen on " + address + ": " + problem.code().message());
  }
  address_ = net::Address{wanted->host, server_->port()}.text();
}

Endpoint::~Endpoint() = default;

}  // namespace tessera::metrics
