#include "hypervisor/memory/template_index.h"

#include <gtest/gtest.h>

#include <vector>

namespace caravan {
namespace {

// An earlier release could be made to keep such a template.
void leave_an_empty_template_before_another(TemplateIndex index) {
  const FramesMutex mutex;
  const FramesLocked locked(mutex);
  index.set_held(index.open({"empty", "e", 0}).value_or(TemplateSlot{}), true);
  index.insert({index.open({"web", "w", 1}).value_or(TemplateSlot{}), PageNumber{0}}, FrameId{1});
}

TEST(TemplateIndex, ATemplateOfNoPagesDoesNotHideThoseAfterIt) {
  constexpr uint32_t kCapacity = 8;
  std::vector<std::byte> ledger(TemplateIndex::ledger_bytes(kCapacity));
  leave_an_empty_template_before_another(TemplateIndex(ledger.data(), kCapacity));
  const TemplateIndex adopted(ledger.data(), kCapacity);
  EXPECT_NE(adopted.find({"web", "w", 1}), nullptr);
}

}  // namespace
}  // namespace caravan
