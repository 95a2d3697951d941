#include "agent/daemon/reports/log.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

TEST(LogTest, LeadingFieldsStayFields) {
  EXPECT_EQ(to_logfmt("migration=m-1 operator=ada moves 3 VMs "),
            R"(migration=m-1 operator=ada msg="moves 3 VMs")");
  EXPECT_EQ(to_logfmt("state=copying "), "state=copying");
  EXPECT_EQ(to_logfmt("it said x=1 twice"), R"(msg="it said x=1 twice")");
}

TEST(LogTest, APeersWordsCannotEndTheLineOrTheQuote) {
  EXPECT_EQ(to_logfmt("migration=m-1 a=\"b\nlevel=error \\"),
            R"(migration=m-1 msg="a=\"b\nlevel=error \\")");
}

}  // namespace
}  // namespace caravan
