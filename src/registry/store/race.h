#pragma once

#include <google/protobuf/message.h>
#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>
#include <grpcpp/completion_queue.h>

#include <list>
#include <memory>
#include <string>

#include "base/clock.h"
#include "registry/recovery/strays.h"

namespace caravan {

// The attempts at one request to the members. Those still under way at the end are cancelled.
class Race {
 public:
  struct Attempt {
    struct Tag {
      Attempt* attempt;
    };

    size_t member = 0;
    bool has_choice = false;
    std::shared_ptr<grpc::Channel> channel;
    grpc::ClientContext context;
    std::unique_ptr<google::protobuf::Message> response;
    grpc::Status status;
    bool has_ended = false;
    Duration hold{};  // That its member has asked for; see crowding.h.

    Tag headers{this};
    Tag end{this};
    int tags_out = 2;
    bool withdrawn = false;
  };

  // These must all outlast it.
  Race(const std::string& method, const google::protobuf::Message& request,
       const google::protobuf::Message& response, const Expectation& expected)
      : method_(method), request_(request), prototype_(response), expected_(expected) {}
  ~Race();

  void start(size_t member, const std::shared_ptr<grpc::Channel>& channel, bool has_choice = false);
  // The next that ends or is asked to hold. Null if there is none by then.
  const Attempt* next(Instant deadline);
  // Ends those that still wait for a connection, and lets go of their channels.
  void withdraw_dials();

 private:
  const std::string& method_;
  const google::protobuf::Message& request_;
  const google::protobuf::Message& prototype_;
  const Expectation& expected_;
  grpc::CompletionQueue queue_;
  std::list<Attempt> attempts_;
};

}  // namespace caravan
