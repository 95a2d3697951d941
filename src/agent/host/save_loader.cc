#include "agent/host/save_loader.h"

#include <cstring>

namespace caravan {
namespace {

wire::Offer offer_of(const saved::Roster& roster, const std::vector<int>& wanted) {
  wire::Offer offer = roster.offer();
  offer.clear_guests();
  for (const int place : wanted) *offer.add_guests() = roster.offer().guests(place);
  return offer;
}

}  // namespace

SaveLoader::SaveLoader(Host& host, const SaveFile& file, const saved::Roster& roster,
                       const saved::Index& index, std::vector<int> wanted, const Group& group)
    : host_(host),
      file_(file),
      index_(index),
      wanted_(std::move(wanted)),
      group_(group),
      receiver_(host.hypervisor, group, reservation_, offer_of(roster, wanted_)),
      crew_(host, [this] { return tend(); }),
      images_(wanted_.size()) {}

Status SaveLoader::admit() {
  const uint64_t linked = receiver_.link().capacity().linked_frames();
  RETURN_IF_ERROR(receiver_.check_guests());
  uint64_t own = 0;
  for (const int place : wanted_) own += index_.guests(place).own_frames();
  // Shares may have gone since the survey, so only the guests' own frames are sure to be needed.
  const uint64_t all = receiver_.offer().frames();
  const uint64_t likely = std::max(own, all - std::min(all, linked));
  reservation_.grow_to(likely);
  return reservation_.frames() >= own ? ok() : host_.out_of_memory("the save", likely);
}

Status SaveLoader::load() {
  audit_.emplace(host_.hypervisor, group_, receiver_.offer().audit_seed());
  for (bool more = true; more; host_.lock.yield()) {
    ASSIGN_OR_RETURN(more, receiver_.place_some());
  }
  receiver_.claim_templates();
  RETURN_IF_ERROR(crew_.for_each(group_.size(), [&](size_t i) REQUIRES(host_lock) {
    return build(static_cast<GuestIndex>(i));
  }));
  for (; receiver_.pins_shares(); host_.lock.yield()) receiver_.unpin_some();
  RETURN_IF_ERROR(await("start", &Execution::booted));

  std::vector<saved::Chapter> chapters(index_.chapters_size());
  RETURN_IF_ERROR(crew_.for_each_unlocked(chapters.size(), [&](size_t i) {
    return file_.read(index_.chapters(static_cast<int>(i)), chapters[i]);
  }));
  std::vector<const std::string*> batches;
  for (const saved::Chapter& chapter : chapters) {
    for (const std::string& batch : chapter.batches()) batches.push_back(&batch);
  }
  RETURN_IF_ERROR(crew_.for_each(batches.size(),
                                 [&](size_t i) REQUIRES(host_lock) { return land(*batches[i]); }));
  RETURN_IF_ERROR(audit());
  RETURN_IF_ERROR(await("take its state", &Execution::state_loaded));
  receiver_.index_templates();
  reservation_.shrink_to(0);
  return tend();
}

Status SaveLoader::tend() const {
  for (const auto& vm : group_) {
    if (vm->alive() || !receiver_.mapped()) continue;
    const std::string why = vm->execution().last_words();
    return error(Code::kAborted, "the new process of VM {} has died{}{}", vm->name(),
                 why.empty() ? "" : ": ", why);
  }
  return ok();
}

Status SaveLoader::await(const char* what, bool (Execution::*done)() const) {
  for (const auto& vm : group_) {
    if (!host_.lock.wait_until([&] { return !vm->alive() || (vm->execution().*done)(); }, 1min))
      return error(Code::kAborted, "the new process of VM {} does not {}", vm->name(), what);
  }
  return tend();
}

Status SaveLoader::build(GuestIndex guest) {
  receiver_.prefault_tables(guest);
  audit_->prepare(guest);
  RETURN_IF_ERROR(host_.hypervisor.launch(group_[guest]));
  Status installed;
  host_.lock.concurrently([&] { installed = install_maps(guest); });
  return installed;
}

Status SaveLoader::install_maps(GuestIndex guest) {
  saved::Image& image = images_[guest];
  RETURN_IF_ERROR(file_.read(index_.guests(wanted_[raw(guest)]).image(), image));
  wire::Map map;
  for (const std::string& encoded : std::exchange(*image.mutable_maps(), {})) {
    if (!map.ParseFromString(encoded)) return error(Code::kDataLoss, "a page table is malformed");
    map.set_guest(raw(guest));
    RETURN_IF_ERROR(receiver_.install(map));
  }
  return ok();
}

Status SaveLoader::land(const std::string& encoded) {
  HugePages* const huge_pages = receiver_.mapped_by_kernel() ? nullptr : &huge_pages_;
  if (spare_payloads_.empty()) spare_payloads_.emplace_back();
  Payload payload = std::move(spare_payloads_.back());
  spare_payloads_.pop_back();
  saved::Batch batch;
  const auto read = [&]() -> Status {
    if (!batch.ParseFromString(encoded)) return error(Code::kDataLoss, "a batch is malformed");
    payload.resize(batch.payload().bytes());
    RETURN_IF_ERROR(
        file_.read_payload(batch.payload(), receiver_.offer().audit_seed(), payload.bytes()));
    keep_wanted(*batch.mutable_frames(), payload);
    return receiver_.land(batch.frames(), payload, huge_pages);
  };
  Status filled;
  host_.lock.concurrently([&] { filled = read(); });
  // Another thread is landing an earlier version of a page.
  for (const Instant limit = host_.lock.now() + 10s; absl::IsUnavailable(filled);) {
    if (host_.lock.now() > limit) return out_of_frames();
    host_.lock.nap(200us);
    host_.lock.concurrently([&] { filled = receiver_.land(batch.frames(), payload, huge_pages); });
  }
  RETURN_IF_ERROR(filled);
  spare_payloads_.push_back(std::move(payload));
  return ok();
}

// Drops the pages of the other guests, and numbers the rest as in the group.
void SaveLoader::keep_wanted(wire::Frames& frames, Payload& payload) const {
  size_t from = frames.shares_size();
  size_t to = from;
  for (wire::Pages& list : std::exchange(*frames.mutable_private_pages(), {})) {
    const size_t count = list.pages_size();
    const auto place = std::ranges::lower_bound(wanted_, static_cast<int>(list.guest()));
    if (place != wanted_.end() && std::cmp_equal(*place, list.guest())) {
      if (from != to) {
        std::memmove(payload.pages(to, count).data(), payload.pages(from, count).data(),
                     count * kPageBytes);
      }
      list.set_guest(place - wanted_.begin());
      *frames.add_private_pages() = std::move(list);
      to += count;
    }
    from += count;
  }
  payload.resize(to * kPageBytes);
}

Status SaveLoader::audit() {
  for (const GuestIndex guest : group_.indexes()) {
    RETURN_IF_ERROR(group_[guest]->execution().load_state(images_[guest].state()));
    receiver_.seal(guest);
    audit_->begin(guest, /*loan=*/1);
  }
  RETURN_IF_ERROR(crew_.repeat([&] {
    return audit_->sweep_some(std::bind_front(&Receiver::unprotect, &receiver_)).has_value();
  }));
  for (const GuestIndex guest : group_.indexes()) {
    receiver_.finish(guest);
    // The file has passed its checksums, so the fault is in memory, and another try may do.
    if (!audit_->complete(guest) || audit_->compare(guest, images_[guest].digests())) {
      return error(Code::kInternal, "the audit found that VM {} is not as it was saved",
                   group_[guest]->name());
    }
  }
  return ok();
}

}  // namespace caravan
