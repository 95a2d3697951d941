#include "cli/views/json_list.h"

#include <gtest/gtest.h>

#include "proto/model.pb.h"

namespace caravan {
namespace {

TEST(JsonListTest, PiecesMakeTheSameTextAsTheWhole) {
  for (const size_t count : {0, 1, 256, 257, 1000}) {
    std::vector<api::Vm> vms(count);
    for (size_t i = 0; i < count; ++i) vms[i].set_name("vm-" + std::to_string(i));
    EXPECT_EQ(json_text_of(vms), to_text(as_json(vms))) << count;
  }
}

}  // namespace
}  // namespace caravan
