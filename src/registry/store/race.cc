#include "registry/store/race.h"

#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "registry/store/crowding.h"
#include "registry/store/shunning.h"
#include "security/grpc_security.h"

namespace caravan {

Race::~Race() {
  for (Attempt& attempt : attempts_) attempt.context.TryCancel();
  queue_.Shutdown();
  void* tag = nullptr;
  for (bool ignored = false; queue_.Next(&tag, &ignored);) continue;
}

void Race::start(size_t member, const std::shared_ptr<grpc::Channel>& channel, bool has_choice) {
  using google::protobuf::Message;
  Attempt& attempt = attempts_.emplace_back();
  attempt.member = member;
  attempt.has_choice = has_choice;
  attempt.channel = channel;
  expected_.attach_to(attempt.context);
  if (has_choice) shunning::say_there_is_a_choice(attempt.context);
  attempt.response.reset(prototype_.New());
  const auto call = grpc::TemplatedGenericStub<Message, Message>(channel).PrepareUnaryCall(
      &attempt.context, method_, request_, &queue_);
  call->StartCall();
  call->ReadInitialMetadata(&attempt.headers);
  call->Finish(attempt.response.get(), &attempt.status, &attempt.end);
}

const Race::Attempt* Race::next(Instant deadline) {
  void* event = nullptr;
  bool happened = false;
  while (queue_.AsyncNext(&event, &happened, to_deadline(deadline)) ==
         grpc::CompletionQueue::GOT_EVENT) {
    const auto* const tag = static_cast<Attempt::Tag*>(event);
    Attempt& attempt = *tag->attempt;
    attempt.has_ended = --attempt.tags_out == 0;
    if (attempt.withdrawn) {
      attempts_.remove_if([](const Attempt& each) { return each.withdrawn && each.has_ended; });
      continue;
    }
    if (tag == &attempt.headers && happened) attempt.hold = crowding::hold_asked(attempt.context);
    if (attempt.has_ended || attempt.hold > 0s) return &attempt;
  }
  return nullptr;
}

void Race::withdraw_dials() {
  for (Attempt& attempt : attempts_) {
    if (attempt.hold > 0s || attempt.channel->GetState(false) == GRPC_CHANNEL_READY) continue;
    attempt.withdrawn = true;
    attempt.context.TryCancel();
  }
}

}  // namespace caravan
