#pragma once

#include "proto/calls.pb.h"
#include "sim/world.h"

namespace caravan::sim {

// A host with a true certificate and no agent, which sends the registry whatever it likes. It makes
// its requests from calls.proto itself, so it tries a new call without being told of it, and fills
// them with the real names, uids and records of the other hosts.
//
// It leaves alone only what is free for any host to take: a name that nobody has, and the record of
// a VM whose host has lost it. In a recovery it can have a VM stopped, but never freed.
class Liar {
 public:
  static constexpr const char* kName = "liar";

  explicit Liar(World& world) : world_(world) {}

  // Sends one request, and checks that it has changed no key of the other hosts' own.
  void lie();
  // As an operator would, who has found it out.
  void clean_up();

 private:
  void look_around();
  calls::Request make_up_request();
  calls::Inventory make_up_claim();
  void fill(google::protobuf::Message& message);
  void fill(google::protobuf::Message& message, const google::protobuf::FieldDescriptor& field);
  std::string make_up_text(const google::protobuf::FieldDescriptor& field);
  records::Vm make_up_vm();
  bool takes_what_is_free(const calls::Request& request);
  void check_changes(const Snapshot& before, const calls::Request& request);

  World& world_;
  Dice& dice_ = world_.dice;
  uint64_t incarnation_ = 0;
  std::vector<records::Vm> vms_;
  std::vector<records::Migration> moves_;
  std::vector<std::string> templates_;
  records::Migration subject_;  // Of the request that is being made up.
};

}  // namespace caravan::sim
