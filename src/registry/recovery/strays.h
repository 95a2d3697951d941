#pragma once

// How a caller tells its own cluster from a *stray* one, such as a member that was reinstalled with
// only itself in --members.
//
// A call says how many URLs its caller lists. A cluster with more than half as many members serves
// it. A smaller one may be a stray, or have several URLs, or have replaced a larger one. So it
// serves only a caller that has chosen it, and shows its *card* to any other.

#include <grpcpp/client_context.h>
#include <grpcpp/server_context.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace caravan {

struct Expectation {
  static Expectation of(const grpc::ServerContext& call);
  void attach_to(grpc::ClientContext& call) const;
  bool is_met_by(size_t members) const { return members * 2 > urls; }

  size_t urls = 0;
  uint64_t chosen = 0;  // A cluster's id.
};

struct Card {
  enum Kind {
    kNone,   // The call has failed before any member could show one.
    kLarge,  // It needs no choosing, and gives no id.
    kUsed,
    kBlank,  // It has never had a host, or been restored.
  };
  static Card of(const grpc::ClientContext& ended);
  void attach_to(grpc::ServerContext& call) const;

  Kind kind = kNone;
  uint64_t cluster = 0;
};

// Takes the card from each URL, or nothing while that is silent, and gives the first URL of the
// cluster to choose. That is the only one in use, or else the one that every URL leads to.
std::optional<size_t> choose_cluster(const std::vector<std::optional<Card>>& cards,
                                     bool may_pass_over_silence);

}  // namespace caravan
