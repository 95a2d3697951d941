#include "agent/vms/console.h"

#include "agent/vms/vms.h"

namespace caravan {

Result<api::ConsoleReply> ConsoleSession::exchange(const api::ConsoleRequest& request) {
  const Locked locked(host_.lock);
  const bool first = name_.empty();
  if (first) name_ = request.name();
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, host_.owned(name_));
  if (vm->observer != nullptr) return host_.idle(name_).status();
  RETURN_IF_ERROR(check_on(*vm));
  Console* const console = vm->instance().console();
  if (console == nullptr) return invalid("VM {} is simulated, and has no console", name_);
  if (first) vm_ = vm;
  if (vm_.lock() != vm) return error(Code::kFailedPrecondition, "VM {} has been away", name_);

  if (first && !request.history()) console->read(position_);
  if (!request.keys().empty() && !console->type(request.keys()))
    return error(Code::kResourceExhausted, "VM {} has not taken the keys before these", name_);
  api::ConsoleReply reply;
  reply.set_printed(console->read(position_));
  reply.set_busy(console->busy());
  return reply;
}

}  // namespace caravan
