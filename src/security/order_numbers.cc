#include "security/order_numbers.h"

#include <optional>

#include "base/number.h"
#include "base/random.h"

namespace caravan {
namespace {

constexpr const char* kNumber = "caravan-after-order";
constexpr const char* kOvertaken = "a later order has overtaken this one; try again";

std::optional<uint64_t> number_in(const auto& metadata) {
  const auto found = metadata.find(kNumber);
  if (found == metadata.end()) return std::nullopt;
  return parse_number<uint64_t>({found->second.data(), found->second.size()}).value_or(0);
}

}  // namespace

Status OrderNumbers::take(grpc::ServerContext& context, const std::vector<std::string>& subjects) {
  const std::optional<uint64_t> seen = number_in(context.client_metadata());
  const MutexLock lock(mutex_);
  for (const std::string& subject : subjects) {
    if (!seen || latest_of(subject) <= *seen) continue;
    context.AddTrailingMetadata(kNumber, std::to_string(latest_));
    return {Code::kAborted, kOvertaken};
  }
  for (const std::string& subject : subjects) latest_of(subject) = ++latest_;
  return ok();
}

void OrderNumbers::note(const std::vector<std::string>& subjects) {
  const MutexLock lock(mutex_);
  for (const std::string& subject : subjects) latest_of(subject) = ++latest_;
}

uint64_t& OrderNumbers::latest_of(const std::string& subject) {
  return latest_of_.at(hash_text(subject) % latest_of_.size());
}

bool OrderNumbers::is_refusal(const grpc::Status& outcome) {
  return outcome.error_code() == grpc::ABORTED && outcome.error_message() == kOvertaken;
}

grpc::Status call_in_order(const std::function<grpc::Status(grpc::ClientContext&)>& call) {
  // Each refusal but the first is another caller's gain.
  constexpr int kMostTries = 64;
  uint64_t seen = 0;
  for (int tries = 1;; ++tries) {
    grpc::ClientContext context;
    context.AddMetadata(kNumber, std::to_string(seen));
    grpc::Status outcome = call(context);
    if (!OrderNumbers::is_refusal(outcome) || tries == kMostTries) return outcome;
    seen = number_in(context.GetServerTrailingMetadata()).value_or(0);
  }
}

}  // namespace caravan
