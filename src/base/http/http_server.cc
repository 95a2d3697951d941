#include "base/http/http_server.h"

#include <absl/strings/match.h>
#include <httplib.h>

#include <algorithm>

#include "base/http/bounded_server.h"

namespace caravan {
namespace {

int http_status(Code code) {
  switch (code) {
    case Code::kOk:
      return 200;
    case Code::kInvalidArgument:
      return 400;
    case Code::kPermissionDenied:
      return 403;
    case Code::kNotFound:
      return 404;
    case Code::kUnimplemented:
      return 405;
    default:
      return 503;
  }
}

// Replies are whole and plain. The library would cut them into ranges that it does not check, and
// spend a second on Brotli for a large fleet. It has no setting against either.
void ignore_wishes(const httplib::Request& request) {
  auto& ours = const_cast<httplib::Request&>(request);
  ours.ranges.clear();
  ours.headers.erase("Accept-Encoding");
}

}  // namespace

HttpServer::HttpServer(std::vector<std::string> names)
    : names_(std::move(names)), server_(std::make_unique<BoundedServer>()) {
  server_->set_default_headers({
      {"Cache-Control", "no-store"},
      {"Content-Security-Policy", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'"},
      {"Cross-Origin-Resource-Policy", "same-origin"},
      {"X-Content-Type-Options", "nosniff"},
  });
  server_->set_pre_routing_handler([this](const auto& request, httplib::Response& response) {
    ignore_wishes(request);
    const Result<HttpReply> answered = answer(request);
    const HttpReply reply = answered.value_or(HttpReply{message_of(answered.status()) + "\n"});
    response.status = http_status(answered.status().code());
    response.set_content(reply.body, reply.content_type);
    return httplib::Server::HandlerResponse::Handled;
  });
}

HttpServer::~HttpServer() = default;

void HttpServer::get(const std::string& route, Handler handler, Names names) {
  routes_[route] = {std::move(handler), names};
}

Result<Endpoint> HttpServer::start(Endpoint endpoint) {
  Result<Endpoint> bound = server_->start(endpoint);
  if (bound.ok()) return bound;
  return with_errno(errno_of(bound.status()), "cannot serve HTTP on " + endpoint.to_string());
}

Result<HttpReply> HttpServer::answer(const httplib::Request& request) const {
  if (request.method != "GET" && request.method != "HEAD")
    return error(Code::kUnimplemented, "this is read-only: use GET");
  const size_t last_part = request.path.rfind('/') + 1;
  auto route = routes_.find(request.path);
  if (route == routes_.end()) route = routes_.find(request.path.substr(0, last_part) + "*");
  if (route == routes_.end()) return error(Code::kNotFound, "there is no such page; try /");
  if (route->second.names == Names::kKnown && !knows_name(request.get_header_value("Host"))) {
    return error(Code::kPermissionDenied,
                 "this server does not go by that name; use its IP address in the URL");
  }
  return route->second.handler(request.path.substr(last_part));
}

bool HttpServer::knows_name(const std::string& host_header) const {
  const std::string name = host_header.substr(0, host_header.find(':', host_header.rfind(']') + 1));
  const auto is = [&](const std::string& known) { return absl::EqualsIgnoreCase(name, known); };
  return Endpoint::parse_ip(name).ok() || is("localhost") || std::ranges::any_of(names_, is);
}

}  // namespace caravan
