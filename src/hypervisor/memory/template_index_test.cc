#include "hypervisor/memory/template_index.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "hypervisor/memory/frame_store.h"

namespace caravan {
namespace {

TEST(TemplateIndex, ATemplateOfNoPagesDoesNotHideThoseAfterIt) {
  const auto store = FrameStore::create(8).value();
  TemplateIndex& index = store->templates();
  index.set_held(index.open({"empty", "e", 0}).value(), true);
  index.insert({index.open({"web", "w", 1}).value(), PageNumber{0}}, FrameId{1});
  EXPECT_NE(TemplateIndex(store->arena()).find({"web", "w", 1}), nullptr);
}

TEST(TemplateIndex, TheLedgerKeepsItsSizeUpToAThousandTemplatesAndTheNextAgentFindsMore) {
  constexpr uint32_t kTemplates = 1100;
  const auto store = FrameStore::create(kTemplates).value();
  const SharedFile& ledger = store->arena().ledger_file();
  const auto identity = [](uint32_t i) { return TemplateIdentity{fmt::format("t{}", i), "d", 1}; };
  for (uint32_t i = 1; i <= kTemplates; ++i) {
    const TemplateSlot slot = store->templates().open(identity(i)).value();
    store->templates().insert({slot, PageNumber{0}}, FrameId{i});
    store->templates().set_held(slot, true);
    ASSERT_EQ(std::cmp_equal(::lseek(ledger.fd(), 0, SEEK_END), ledger.size()), i <= 1024);
  }
  Arena left =
      Arena::map(Fd(::dup(store->arena().frames_file().fd())), Fd(::dup(ledger.fd()))).value();
  const auto adopted = FrameStore::adopt(std::move(left)).value();
  EXPECT_EQ(adopted->used(), kTemplates);
  for (uint32_t i = 1; i <= kTemplates; ++i)
    ASSERT_EQ(adopted->templates().find(identity(i))->frames[PageNumber{0}], FrameId{i});
}

}  // namespace
}  // namespace caravan
