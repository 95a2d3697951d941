#include "lab/bench/sharing_check.h"

#include <algorithm>
#include <map>

namespace caravan {
namespace {

// One page of one history.
struct Place {
  static constexpr uint32_t kNowhere = UINT32_MAX;
  uint32_t history = kNowhere;
  uint32_t page = 0;

  explicit operator bool() const { return history != kNowhere; }
};

// Pages that shared a frame before and were not written are *kin*. The rule has two halves: only
// kin share a frame, and all kin do.
class SharingCheck {
 public:
  explicit SharingCheck(std::span<const PageHistory> histories)
      : histories_(histories),
        first_user_(frames_in(&PageHistory::after)),
        shared_(first_user_.size()),
        representative_(frames_in(&PageHistory::before)),
        excused_(histories.size()) {}

  Result<uint64_t> run() {
    RETURN_IF_ERROR(for_each_page([this](Place place) { return check_only_kin_share(place); }));
    RETURN_IF_ERROR(for_each_page([this](Place place) { return elect(place); }));
    RETURN_IF_ERROR(for_each_page([this](Place place) { return check_kin_share(place); }));
    RETURN_IF_ERROR(check_scattered_kin());
    return std::ranges::count_if(first_user_, [](Place user) { return bool(user); });
  }

 private:
  size_t frames_in(PageMap PageHistory::*map) const {
    FrameId last = kZeroFrame;
    for (const PageHistory& history : histories_) {
      for (const FrameId frame : history.*map) last = std::max(last, frame);
    }
    return raw(last) + 1UL;
  }

  template <typename Visit>
  Status for_each_page(Visit visit) const {
    for (uint32_t history = 0; history < histories_.size(); ++history) {
      for (uint32_t page = 0; page < histories_[history].after.size(); ++page) {
        RETURN_IF_ERROR(visit(Place{history, page}));
      }
    }
    return ok();
  }

  Status check_only_kin_share(Place place) {
    if (after(place) == kZeroFrame) {
      if (before(place) == kZeroFrame && !written(place)) return ok();
      return error(Code::kDataLoss, "false share: {} maps the zero frame", describe(place));
    }
    Place& first = first_user_[raw(after(place))];
    if (!first) {
      first = place;
      return ok();
    }
    shared_[raw(after(place))] = true;
    if (before(first) == before(place) && !written(first) && !written(place)) return ok();
    return error(Code::kDataLoss, "false share: {} and {} are on one frame, but {}",
                 describe(first), describe(place),
                 before(first) == before(place) ? "one was written" : "were not before");
  }

  // Finds a page to stand for each group of kin: one that still shares a frame, if there is any.
  Status elect(Place place) {
    if (written(place)) return ok();
    Place& representative = representative_[raw(before(place))];
    if (!representative || (alone(representative) && !alone(place))) representative = place;
    return ok();
  }

  Status check_kin_share(Place place) {
    if (written(place)) return ok();
    if (before(place) == kZeroFrame) {
      if (after(place) == kZeroFrame || (alone(place) && excuse(place))) return ok();
      return error(Code::kDataLoss, "lost share: {} was not written, but has left the zero frame",
                   describe(place));
    }
    const Place representative = representative_[raw(before(place))];
    if (after(place) == after(representative)) return ok();
    if (!alone(representative)) {
      return alone(place) && excuse(place) ? ok() : lost_share(representative, place);
    }
    scattered_.try_emplace(before(place), 1, representative).first->second.push_back(place);
    return scattered_.size() <= histories_.size() ? ok() : lost_share(representative, place);
  }

  // Where no two kin share any longer, any one of them may be the one that stayed put.
  Status check_scattered_kin() {
    for (const auto& [frame, kin] : scattered_) {
      Place stayer;
      for (const Place& place : kin) {
        if ((!stayer && &place == &kin.back()) || excuse(place)) continue;
        if (stayer) return lost_share(stayer, place);
        stayer = place;
      }
    }
    return ok();
  }

  // Takes this to be the one page that its guest was about to write, if it can be.
  bool excuse(Place place) {
    if (!histories_[place.history].may_be_about_to_write || excused_[place.history]) return false;
    excused_[place.history] = true;
    return true;
  }

  Status lost_share(Place one, Place other) const {
    return error(Code::kDataLoss,
                 "lost share: {} and {} shared a frame and neither was written, but they are on "
                 "frames {} and {}",
                 describe(one), describe(other), raw(after(one)), raw(after(other)));
  }

  FrameId before(Place place) const { return histories_[place.history].before[place.page]; }
  FrameId after(Place place) const { return histories_[place.history].after[place.page]; }
  bool written(Place place) const { return histories_[place.history].written[place.page]; }
  bool alone(Place place) const { return !shared_[raw(after(place))]; }
  std::string describe(Place place) const {
    return fmt::format("page {} of {}", place.page, histories_[place.history].name);
  }

  std::span<const PageHistory> histories_;
  std::vector<Place> first_user_;      // By frame afterwards.
  std::vector<bool> shared_;           // By frame afterwards.
  std::vector<Place> representative_;  // By frame before.
  std::vector<bool> excused_;          // By history.
  std::map<FrameId, std::vector<Place>> scattered_;
};

}  // namespace

Result<uint64_t> check_sharing(std::span<const PageHistory> histories) {
  return SharingCheck(histories).run();
}

}  // namespace caravan
