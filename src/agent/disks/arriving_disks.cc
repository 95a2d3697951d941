#include "agent/disks/arriving_disks.h"

#include <spdlog/spdlog.h>

#include "agent/disks/vm_disks.h"
#include "agent/host/name_claim.h"

namespace caravan {
namespace {

disk::Base base_of(const Vm& vm) {
  return {vm.disk()->base_digest(), vm.memory().disk_pages() * kPageBytes};
}

}  // namespace

ArrivingDisks::ArrivingDisks(Host& host, const Destination::Ticket& ticket,
                             uint64_t bandwidth_bits_per_s)
    : host_(host),
      id_(ticket.id),
      source_(ticket.source),
      guests_(ticket.guests),
      bandwidth_bits_per_s_(bandwidth_bits_per_s) {}

// Admission.

Status ArrivingDisks::admit(const wire::Offer& offer) {
  in_turns_ = offer.commit_each();
  Status fit;
  if (std::ranges::any_of(offer.guests(), &wire::Offer::Guest::has_disk))
    host_.lock.unlocked([&] { fit = find_room(offer); });
  return fit;
}

Status ArrivingDisks::find_room(const wire::Offer& offer) {
  constexpr uint64_t kSlackBytes = 64 * kMiB;  // For a VM's other files, and its next writes.
  for (const wire::Offer::Guest& guest : offer.guests()) {
    const wire::Offer::Disk& offered = guest.disk();
    if (offered.written_pages() > 0) written_.insert(guest.name());
    overlay_bytes_.push_back(guest.has_disk() ? offered.written_pages() * kPageBytes + kSlackBytes
                                              : 0);
    const disk::Base base{offered.base_digest(), offered.pages() * kPageBytes};
    if (!guest.has_disk() || bases_.contains(base.digest) || host_.disks->bases().has(base))
      continue;
    RETURN_IF_ERROR(base.check());
    const Result<BaseStream> stream = open_stream(base, base.bytes);
    if (!stream.ok()) {
      return error(Code::kFailedPrecondition, "{} cannot fetch the disk of VM {} from {}: {}",
                   host_.name(), guest.name(), source_, message_of(stream.status()));
    }
    bases_[base.digest] = {base, std::min(stream->stored_bytes, base.bytes)};
  }

  Shared& shared = host_.disks->arrivals();
  const MutexLock lock(shared.admitting);
  shared.admitted.remove_if([](const auto& each) { return each.expired(); });
  uint64_t promised = 0;
  for (const auto& each : shared.admitted) {
    if (const auto other = each.lock()) promised += other->bytes_to_come();
  }
  const uint64_t free = host_.disks->free_bytes();
  if (const uint64_t needed = bytes_to_come(); needed + promised > free) {
    return error(Code::kResourceExhausted,
                 "the VMs' disks need {} in the state folder of {}, which has {} free; make room "
                 "there, or choose another host",
                 format_bytes(needed), host_.name(), format_bytes(free - std::min(free, promised)));
  }
  if (!offer.dry_run()) shared.admitted.push_back(weak_from_this());
  return ok();
}

uint64_t ArrivingDisks::bytes_to_come() const {
  uint64_t bytes = 0;
  for (const auto& [digest, need] : bases_) {
    if (!host_.disks->bases().has(need.base)) bytes += need.bytes;
  }
  for (size_t i = 0; i < overlay_bytes_.size(); ++i) {
    const uint64_t landed =
        i < guests_.size() ? host_.disks->folder_of(guests_[i].id).overlay_bytes() : 0;
    bytes += overlay_bytes_[i] - std::min(overlay_bytes_[i], landed);
  }
  return bytes;
}

// The folders.

void ArrivingDisks::provide(const Group& group) {
  std::vector<std::shared_ptr<Vm>> vms;
  std::ranges::copy_if(group, std::back_inserter(vms), &Vm::disk);
  if (vms.empty()) return;
  host_.platform.spawn("disks", [this, self = shared_from_this(), vms = std::move(vms)]() mutable {
    const Locked locked(host_.lock, /*background=*/true);
    // A guest that has its folder counts as booted, so its base may take as long as it likes.
    for (const auto& vm : vms) give_up_unless(*vm, host_.disks->receive(vm, /*with_base=*/false));
    for (; !vms.empty(); host_.lock.nap(20ms)) {
      std::erase_if(vms, [&](const auto& vm) REQUIRES(host_lock) {
        if (vm->observer == nullptr) return true;
        if (in_turns_ && !has_its_turn(*vm)) return false;
        give_up_unless(*vm, give_base(vm));
        return true;
      });
    }
  });
}

bool ArrivingDisks::has_its_turn(const Vm& vm) {
  if (!written_.contains(vm.name())) return true;
  const disk::Base base = base_of(vm);
  bool due = false;
  host_.lock.unlocked([&, folder = host_.disks->folder_of(vm.metadata().id)] {
    due = host_.disks->bases().has(base) || folder.has_blocks(base.bytes);
  });
  return due;
}

Status ArrivingDisks::give_base(const std::shared_ptr<Vm>& vm) {
  const disk::Base base = base_of(*vm);
  const NameClaim claim(host_.lock, host_.disks->arrivals().fetching, base.digest);
  disk::Bases::Hold hold;
  Status secured;
  host_.lock.unlocked([&] {
    hold = host_.disks->bases().hold(base.digest);
    secured = secure_base(base, *vm);
  });
  return secured.ok() ? host_.disks->receive(vm, /*with_base=*/true) : secured;
}

void ArrivingDisks::give_up_unless(const Vm& vm, const Status& made) const {
  if (made.ok() || vm.observer == nullptr) return;
  vm.observer->give_up(fmt::format("{} cannot make the disk of VM {}: {}", host_.name(), vm.name(),
                                   message_of(made)));
}

// The bases.

Status ArrivingDisks::check_wanted(const Vm& vm) {
  const Locked locked(host_.lock, /*background=*/true);
  const auto* const migration = dynamic_cast<const Participant*>(vm.observer);
  if (migration == nullptr) return error(Code::kCancelled, "the migration has ended");
  bandwidth_bits_per_s_ = migration->new_bandwidth().value_or(bandwidth_bits_per_s_);
  return ok();
}

Status ArrivingDisks::secure_base(const disk::Base& base, const Vm& vm) {
  const Status sound = host_.disks->bases().check_once(base, [&] {
    progress_ = true;
    return check_wanted(vm);
  });
  return sound.ok() ? ok() : fetch(base, vm);
}

Result<BaseStream> ArrivingDisks::open_stream(const disk::Base& base, uint64_t offset) const {
  ASSIGN_OR_RETURN(const HostEntry source, host_.registry.host(source_));
  ASSIGN_OR_RETURN(const Endpoint address, Endpoint::parse(source.record.data_address()));
  return host_.disks->arrivals().fetch_base({source_, address},
                                            {host_.name(), base, offset, bandwidth_bits_per_s_});
}

// A stream that breaks is taken up where it ended, for as long as the migration waits for its link.
Status ArrivingDisks::fetch(const disk::Base& base, const Vm& vm) {
  spdlog::info("migration={} fetches the base disk {} from {}", id_, base.digest, source_);
  disk::ChunkSource chunks;
  uint64_t offset = 0;
  uint64_t rate = 0;
  const auto next = [&]() -> Result<disk::Chunk> {
    if (std::exchange(rate, bandwidth_bits_per_s_) != bandwidth_bits_per_s_) chunks = nullptr;
    if (!chunks) {
      ASSIGN_OR_RETURN(const BaseStream stream, open_stream(base, offset));
      chunks = stream.chunks;
    }
    return chunks();
  };
  return host_.disks->bases().receive(base, [&]() -> Result<disk::Chunk> {
    for (;; host_.platform.sleep(500ms)) {
      RETURN_IF_ERROR(check_wanted(vm));
      Result<disk::Chunk> chunk = next();
      if (chunk.ok()) {
        offset = chunk->offset + disk::kChunkBytes;
        progress_ = true;
        return chunk;
      }
      spdlog::warn("migration={} the base disk is held up: {}", id_,
                   tidy_text(message_of(chunk.status())));
      chunks = nullptr;
    }
  });
}

}  // namespace caravan
