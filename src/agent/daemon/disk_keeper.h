#pragma once

#include "agent/disks/disk_custody.h"
#include "agent/disks/vm_disks.h"
#include "agent/host/part.h"
#include "agent/templates/templates.h"

namespace caravan {

// Looks after the folders of a host's disks, and the bases that they and its templates share.
class DiskKeeper final : public Part {
 public:
  DiskKeeper(Host& host, const Templates& templates) : host_(host), templates_(templates) {}

  void start() override {
    host_.platform.spawn("disks", [this] {
      for (;; host_.platform.sleep(500ms)) {
        claim_moved_disks(host_).IgnoreError();
        host_.disks->tend();
        host_.disks->bases().keep_only([&] { return templates_.disks(); });
      }
    });
  }

  // A disk that could not be taken on may be all that is left of its VM.
  void add_kept(api::Emptiness& kept) override {
    if (host_.disks == nullptr) return;
    for (const std::string& folder : host_.disks->left_alone())
      kept.add_vms("the disk in " + folder);
  }

 private:
  Host& host_;
  const Templates& templates_;
};

}  // namespace caravan
