#pragma once

#include <memory>

namespace httplib {
class Server;
}  // namespace httplib

namespace caravan {

// The library's server, with limits that it lacks: to the length of a request, to the time that a
// connection may last, and to the number that wait for a thread. Each carries one request.
std::unique_ptr<httplib::Server> make_bounded_server();

}  // namespace caravan
