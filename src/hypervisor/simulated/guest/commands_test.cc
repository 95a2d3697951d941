#include "hypervisor/simulated/guest/commands.h"

#include <gmock/gmock.h>

#include "hypervisor/simulated/guest/testing/rig.h"

namespace caravan {
namespace {

using testing::StartsWith;

class Commands : public testing::Test, public Rig {
 protected:
  Commands() : Rig("writes_per_s=0 reads_per_s=0") { start(); }

  static std::string bulk(std::string_view bytes) {
    return fmt::format("${}\r\n{}\r\n", bytes.size(), bytes);
  }
};

TEST_F(Commands, SetPadsWithZerosAndSetRangeKeepsTheRest) {
  EXPECT_EQ(ask("set 015 hello"), "+OK\r\n");
  EXPECT_EQ(ask("SETRANGE 15 4093 end"), ":4096\r\n");
  EXPECT_EQ(ask("GET 15"), bulk("hello" + std::string(4088, '\0') + "end"));
}

TEST_F(Commands, GetReadsAnyPage) {
  const auto* const bytes = reinterpret_cast<const char*>(read(PageNumber{999}).data());
  EXPECT_EQ(ask("GET 000000000999"), bulk({bytes, kPageBytes}));
}

TEST_F(Commands, GetRangeCountsAsRedisDoes) {
  ask("SET 0 abc");
  ask("SETRANGE 0 4093 xyz");
  const std::pair<std::string, std::string> cases[] = {
      {"0 2", "abc"}, {"-3 -1", "xyz"},  {"4094 9999", "yz"}, {"-9999 1", "ab"},
      {"2 1", ""},    {"4096 5000", ""}, {"-5000 -6000", ""}, {"0 -9999", "a"},
  };
  for (const auto& [range, bytes] : cases) EXPECT_EQ(ask("GETRANGE 0 " + range), bulk(bytes));
}

TEST_F(Commands, AnErrorChangesNothingAndKeepsTheConnection) {
  for (const std::string& command : std::vector<std::string>{
           "GET 1000", "GET -1", "GET x", "GET 4294967296", "GET", "GET 1 2", "SET 16 x",
           "SET 1 x EX 5", "SET 1 " + std::string(4097, 'x'), "SETRANGE 1 4096 x",
           "SETRANGE 1 -1 x", "SETRANGE 16 0 x", "GETRANGE 1 a 2", "HELLO 3", "COMMAND DOCS"}) {
    EXPECT_THAT(ask(command), StartsWith("-ERR ")) << command;
  }
  EXPECT_THAT(harvest(), testing::IsEmpty());
  EXPECT_EQ(ask("PING hi"), bulk("hi"));
}

TEST_F(Commands, AnOldAddressGivesTheNewOneAsTheOnlyNodeOfACluster) {
  control.moved_to = Endpoint::parse("192.0.2.7:16400")->pack();
  EXPECT_THAT(ask("cluster slots"),
              StartsWith("*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n" + bulk("192.0.2.7") + ":16400\r\n"));
  EXPECT_THAT(ask("INFO"), testing::HasSubstr("cluster_enabled:1"));
  EXPECT_EQ(ask("PING"), "-MOVED 0 192.0.2.7:16400\r\n");
}

TEST_F(Commands, AClientCannotForgeAReply) {
  send("*1\r\n$7\r\nx\r\n+OK!\r\n");
  run();
  const std::string reply = take_output();
  EXPECT_EQ(reply.find('\n'), reply.size() - 1);
}

TEST_F(Commands, NothingIsExecutedAfterQuit) {
  EXPECT_EQ(ask("QUIT\r\nPING"), "+OK\r\n");
  EXPECT_TRUE(guest->connection(0).finished());
}

TEST_F(Commands, NothingOfATransactionIsExecuted) {
  EXPECT_THAT(ask("MULTI\r\nSET 1 x\r\nEXEC\r\nSET 2 x"),
              testing::MatchesRegex("-ERR a VM has no transactions\r\n(-[^\n]*\n){3}"));
  EXPECT_THAT(harvest(), testing::IsEmpty());
}

TEST_F(Commands, QuotesAreNotStored) {
  EXPECT_THAT(ask(R"(SET 1 "ab")"), StartsWith("-ERR "));
  EXPECT_THAT(harvest(), testing::IsEmpty());
}

TEST_F(Commands, ClusterClientsFindItReady) {
  control.moved_to = Endpoint::parse("192.0.2.7:16400")->pack();
  EXPECT_THAT(ask("CLUSTER INFO"), testing::HasSubstr("cluster_state:ok"));
  EXPECT_THAT(ask("CLUSTER NODES"), testing::HasSubstr(" 192.0.2.7:16400@0 myself,master "));
}

TEST_F(Commands, NothingIsExecutedAfterAProtocolError) {
  EXPECT_EQ(ask("*x\r\nPING"), "-ERR Protocol error: invalid multibulk length\r\n");
  EXPECT_TRUE(guest->connection(0).finished());
}

}  // namespace
}  // namespace caravan
