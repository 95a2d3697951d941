#include "agent/vms/census.h"

#include <algorithm>
#include <map>

namespace caravan {
namespace {

// One pass over every page table, and then one over the frames.
class Walk {
 public:
  explicit Walk(Hypervisor& host)
      : host_(host), store_(host.store()), first_user_(store_.capacity() + 1UL) {}

  void visit(const Vm& vm);
  // The frames that are in use, although nothing that was visited maps them.
  std::vector<FrameIdentity> find_unmapped();
  enum class TemplateFrames { kPresent, kMapped };
  api::Census report(TemplateFrames counted);

 private:
  struct Guest {
    api::Census::Guest counts;
    bool gone;
    std::map<TemplateSlot, uint64_t> template_pages;
    uint64_t family_pages = 0;
    uint64_t family_frames = 0;  // Those that it was the first to be seen with.
    uint32_t parent;             // Following these leads to the first of its family.
  };

  void count(uint32_t index, FrameId frame) REQUIRES(frames_lock);
  uint32_t eldest(uint32_t index);

  Hypervisor& host_;
  FrameStore& store_;
  std::vector<Guest> guests_;
  std::map<TemplateSlot, uint64_t> template_frames_;  // Those that were seen.
  SparseArray<FrameId, uint32_t> first_user_;         // An index into `guests_`, plus one.
};

void Walk::visit(const Vm& vm) {
  const auto index = static_cast<uint32_t>(guests_.size());
  guests_.push_back({.gone = vm.metadata().standing == Standing::kGone, .parent = index});
  guests_.back().counts.set_name(vm.name());
  guests_.back().counts.set_pages(vm.memory().memory_pages());
  for (uint32_t page = 0; page < vm.frames().pages_held(); host_.environment().yield()) {
    const FramesLocked locked(store_);
    for (const uint32_t end = std::min(page + kSliceEntries, vm.frames().pages_held()); page < end;
         ++page) {
      const FrameId frame = vm.frames().frame_held(PageNumber{page});
      if (frame != kZeroFrame) {
        count(index, frame);
      } else if (page < vm.memory().memory_pages() &&
                 vm.memory().identify(PageNumber{page}) == kPrivatePage) {
        guests_[index].counts.set_private_pages(guests_[index].counts.private_pages() + 1);
      }
    }
  }
}

void Walk::count(uint32_t index, FrameId frame) {
  Guest& guest = guests_[index];
  const bool first = first_user_[frame] == 0;
  if (first) first_user_[frame] = index + 1;

  if (const auto origin = store_.templates().origin(frame)) {
    ++guest.template_pages[origin->slot];
    if (first) ++template_frames_[origin->slot];
  } else if (store_.references(frame) == 1) {
    guest.counts.set_private_pages(guest.counts.private_pages() + 1);
  } else {
    ++guest.family_pages;
    if (first) ++guest.family_frames;
    const uint32_t mine = eldest(index);
    const uint32_t theirs = eldest(first_user_[frame] - 1);
    guests_[std::max(mine, theirs)].parent = std::min(mine, theirs);
  }
}

uint32_t Walk::eldest(uint32_t index) {
  uint32_t& parent = guests_[index].parent;
  while (parent != guests_[parent].parent) parent = guests_[parent].parent;
  return parent;
}

std::vector<FrameIdentity> Walk::find_unmapped() {
  std::vector<FrameIdentity> unmapped;
  for (uint32_t number = 1; number <= store_.capacity(); host_.environment().yield()) {
    const FramesLocked locked(store_);
    for (const uint32_t last = std::min(number + kSliceEntries, store_.capacity()); number <= last;
         ++number) {
      const FrameId frame{number};
      if (store_.references(frame) == 0 || first_user_[frame] != 0 || store_.pinned(frame))
        continue;
      const auto origin = store_.templates().origin(frame);
      if (!origin || !store_.templates().held(origin->slot))
        unmapped.push_back(store_.identity(frame));
    }
  }
  return unmapped;
}

api::Census Walk::report(TemplateFrames counted) {
  api::Census census;
  const auto add_pool = [&](const std::string& name, bool is_template) {
    api::Census::Pool& pool = *census.add_pools();
    pool.set_name(name);
    pool.set_is_template(is_template);
    return census.pools_size() - 1;
  };
  const auto add_frames = [&](int pool, uint64_t frames) {
    census.mutable_pools(pool)->set_frames(census.pools(pool).frames() + frames);
    census.set_frames_shared(census.frames_shared() + frames);
  };

  std::map<TemplateSlot, int> template_pools;
  for (const auto& [slot, entry] : store_.templates().entries()) {
    const FramesLocked locked(store_);
    const uint64_t frames =
        counted == TemplateFrames::kPresent ? entry.present : template_frames_[slot];
    if (frames == 0) continue;
    add_frames(template_pools[slot] = add_pool(entry.identity.name, true), frames);
    census.mutable_pools(template_pools[slot])->set_digest(entry.identity.digest);
  }
  std::map<uint32_t, int> family_pools;
  for (uint32_t index = 0; index < guests_.size(); ++index) {
    Guest& guest = guests_[index];
    const auto draws_on = [&](int pool, uint64_t pages) {
      api::Census::Share& share = *guest.counts.add_shares();
      share.set_pool(pool);
      share.set_pages(pages);
    };
    for (const auto& [slot, pages] : guest.template_pages) {
      if (template_pools.contains(slot)) draws_on(template_pools[slot], pages);
    }
    if (guest.family_pages > 0) {
      const uint32_t family = eldest(index);
      if (!family_pools.contains(family))
        family_pools[family] = add_pool(guest.counts.name(), false);
      add_frames(family_pools[family], guest.family_frames);
      draws_on(family_pools[family], guest.family_pages);
    }
    if (!guest.gone) *census.add_guests() = std::move(guest.counts);
  }
  return census;
}

}  // namespace

api::Census Census::take() {
  Walk walk(host_);
  for (const auto& vm : host_.copies()) walk.visit(*vm);
  std::vector<FrameIdentity> unmapped = walk.find_unmapped();

  api::Census census = walk.report(Walk::TemplateFrames::kPresent);
  host_.environment().unlocked([&] {
    census.set_frames_leaked(std::ranges::count_if(unmapped, [&](FrameIdentity suspect) {
      return std::ranges::binary_search(suspects_, suspect);
    }));
    suspects_ = std::move(unmapped);
  });
  return census;
}

api::Census survey(Hypervisor& host, const std::vector<std::shared_ptr<Vm>>& group) {
  Walk walk(host);
  for (const auto& vm : group) walk.visit(*vm);
  return walk.report(Walk::TemplateFrames::kMapped);
}

}  // namespace caravan
