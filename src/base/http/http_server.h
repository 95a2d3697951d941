#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/socket.h"
#include "base/status.h"

namespace httplib {
struct Request;
}  // namespace httplib

namespace caravan {

class BoundedServer;

struct HttpReply {
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

inline std::string url_of(Endpoint address) { return "http://" + address.to_string() + "/"; }

// HTTP for things that are only read: it answers GET and HEAD, and never reads a body.
class HttpServer {
 public:
  // Takes what follows the route in the path. A failure becomes a status code and its message.
  using Handler = std::function<Result<HttpReply>(const std::string& rest)>;

  // Any web site can point a name of its own at our address, and then read us from its visitor's
  // browser (DNS rebinding). So a request must call us by an IP address, by "localhost", or by one
  // of the server's `names`, unless its route says kAny.
  enum class Names { kKnown, kAny };

  explicit HttpServer(std::vector<std::string> names);
  ~HttpServer();

  // A route that ends in "/*" takes any last part. Add them all before `start`.
  void get(const std::string& route, Handler handler, Names names = Names::kKnown);
  // Serves on threads of its own until it is destroyed. Gives the port, if that was left as 0.
  Result<Endpoint> start(Endpoint endpoint);

 private:
  struct Route {
    Handler handler;
    Names names;
  };

  Result<HttpReply> answer(const httplib::Request& request) const;
  bool knows_name(const std::string& host_header) const;

  const std::vector<std::string> names_;
  std::map<std::string, Route> routes_;
  const std::unique_ptr<BoundedServer> server_;
};

}  // namespace caravan
