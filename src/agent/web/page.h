#pragma once

// The web page: the files of web/, and the JSON that they ask for.

#include <string>
#include <vector>

#include "base/http/http_server.h"
#include "proto/fleet.pb.h"
#include "proto/model.pb.h"

namespace caravan {

struct Overview {
  static constexpr size_t kMostEnded = 200;  // Older migrations are shown only while under way.

  std::vector<api::Host> hosts;
  std::vector<api::Migration> migrations;
  std::vector<api::Roll> rolls;  // Each site's current one.
  std::string only_host;         // Set by an agent, which tells of itself alone.
  std::string gaps;              // Why it may lack some hosts, if it may.
};

struct HostDetail {
  api::Host host;
  std::vector<api::Vm> vms;
  api::Census census;
};

// Where the page gets what it shows. Several threads call it at once.
class Outlook {
 public:
  virtual ~Outlook() = default;

  virtual Result<Overview> overview() = 0;
  virtual Result<HostDetail> host(const std::string& name) = 0;
  virtual Result<api::Migration> migration(const std::string& id) = 0;
  static constexpr size_t kMostEvents = 1000;
  virtual Result<std::vector<api::Event>> events() = 0;  // The latest, oldest first.
};

// `outlook` must outlive the server.
void add_page(HttpServer& server, Outlook& outlook);

}  // namespace caravan
