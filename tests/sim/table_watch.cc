#include "sim/table_watch.h"

#include "base/check.h"
#include "hypervisor/memory/frame_store.h"

namespace caravan::sim {
namespace {

std::function<void()> watcher;

}  // namespace

void real_release(FrameStore*, FrameId) asm("__real__ZN7caravan10FrameStore7releaseENS_7FrameIdE");
void release(FrameStore*, FrameId) asm("__wrap__ZN7caravan10FrameStore7releaseENS_7FrameIdE");

void release(FrameStore* store, FrameId frame) {
  real_release(store, frame);
  if (watcher) watcher();
}

TableWatch::TableWatch(std::function<void()> changed) {
  CHECK(!watcher);
  watcher = std::move(changed);
}

TableWatch::~TableWatch() { watcher = nullptr; }

}  // namespace caravan::sim
