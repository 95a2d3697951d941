#include "agent/daemon/port_ledger.h"

#include <fcntl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include "base/file.h"
#include "registry/records/ports.h"

namespace caravan {

PortLedger::PortLedger(const AgentOptions& options, HostRegistry& registry, Duration cooldown)
    : host_(options.name),
      ip_(options.listen.ip()),
      file_(options.state_dir / (host_ + ".ports")),
      registry_(registry),
      cooldown_(cooldown) {
  if (const Result<Fd> file = open_file(file_, O_RDONLY | O_NONBLOCK); file.ok()) {
    google::protobuf::io::FileInputStream bytes(file->get());
    if (!google::protobuf::util::ParseDelimitedFromZeroCopyStream(&earlier_, &bytes, nullptr))
      earlier_.Clear();
  }
  // If the file is damaged, the registry must not refuse them.
  for (records::Ports::Holding& holding : *earlier_.mutable_holdings()) holding.set_host(host_);
}

Status PortLedger::hold(const PortBlocks::Choice& choose) {
  // A restore gives incarnations out again, so the file names none, and none of it is this agent's.
  earlier_ = ports_of_others(earlier_, {host_, 1}, cooldown_);
  PortBlocks chosen;
  const auto note_choice = [&](const PortBlocks& others) { return chosen = choose(others); };
  RETURN_IF_ERROR(registry_.hold_ports(ip_, cooldown_, note_choice, earlier_));
  {
    const MutexLock lock(mutex_);
    noted_ = earlier_;
    records::Ports::Holding& own = *noted_.add_holdings();
    own.set_host(host_);
    own.mutable_first_ports()->Add(chosen.first_ports.begin(), chosen.first_ports.end());
  }
  writer_.request();
  writer_.flush();
  return ok();
}

// A launch waits for this, so it is one call, and is not synced.
void PortLedger::write() {
  MutexLock lock(mutex_);
  const records::Ports ports = noted_;
  lock.unlock();
  if (const Result<Fd> file = open_file(file_, O_WRONLY | O_CREAT | O_NONBLOCK); file.ok())
    google::protobuf::util::SerializeDelimitedToFileDescriptor(ports, file->get());
}

}  // namespace caravan
