#include "registry/recovery/strays.h"

#include <algorithm>
#include <string>

#include "base/number.h"

namespace caravan {
namespace {

constexpr const char* kUrls = "caravan-urls";
constexpr const char* kCluster = "caravan-cluster";
constexpr const char* kKind = "caravan-kind";

uint64_t number_in(const auto& metadata, const char* key) {
  const auto found = metadata.find(key);
  if (found == metadata.end()) return 0;
  return parse_number<uint64_t>(std::string(found->second.data(), found->second.size()))
      .value_or(0);
}

}  // namespace

Expectation Expectation::of(const grpc::ServerContext& call) {
  return {number_in(call.client_metadata(), kUrls), number_in(call.client_metadata(), kCluster)};
}

void Expectation::attach_to(grpc::ClientContext& call) const {
  if (urls > 1) call.AddMetadata(kUrls, std::to_string(urls));
  if (chosen != 0) call.AddMetadata(kCluster, std::to_string(chosen));
}

Card Card::of(const grpc::ClientContext& ended) {
  const auto& metadata = ended.GetServerTrailingMetadata();
  const uint64_t kind = number_in(metadata, kKind);
  return {kind > kBlank ? kNone : static_cast<Kind>(kind), number_in(metadata, kCluster)};
}

void Card::attach_to(grpc::ServerContext& call) const {
  call.AddTrailingMetadata(kKind, std::to_string(kind));
  if (cluster != 0) call.AddTrailingMetadata(kCluster, std::to_string(cluster));
}

std::optional<size_t> choose_cluster(const std::vector<std::optional<Card>>& cards,
                                     bool may_pass_over_silence) {
  std::optional<size_t> used;
  bool all_alike = true;
  const auto card_at = [&](size_t url) { return cards[url].value_or(Card()); };
  for (size_t url = 0; url < cards.size(); ++url) {
    const Card card = card_at(url);
    if (card.kind == Card::kLarge || (!cards[url] && !may_pass_over_silence)) return std::nullopt;
    all_alike &= card.cluster != 0 && card.cluster == card_at(0).cluster;
    if (card.kind != Card::kUsed) continue;
    if (used && card_at(*used).cluster != card.cluster) return std::nullopt;
    if (!used) used = url;
  }
  return all_alike ? 0 : used;
}

}  // namespace caravan
