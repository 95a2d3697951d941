#include "member/wal.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/testing.h"

namespace caravan::member {
namespace {

std::string framed(WalRecord::Type type, const google::protobuf::Message& body) {
  WalRecord record;
  record.set_type(type);
  record.set_data(body.SerializeAsString());
  const uint64_t length = record.ByteSizeLong();
  const uint64_t padding = (8 - length % 8) % 8;
  const uint64_t frame = length | (padding == 0 ? 0 : (0x80 | padding) << 56);
  return std::string(reinterpret_cast<const char*>(&frame), sizeof frame) +
         record.SerializeAsString() + std::string(padding, '\0');
}

template <typename Body>
std::string at(WalRecord::Type type, uint64_t term, uint64_t index) {
  Body body;
  body.set_term(term);
  body.set_index(index);
  return framed(type, body);
}

TEST(WalTest, FindsTheEndOfTheLog) {
  WalRecord::Metadata metadata;
  metadata.set_cluster_id(7);
  const std::string head = framed(WalRecord::METADATA, metadata);
  const auto entry = [](int term, int index) {
    return at<WalRecord::Entry>(WalRecord::ENTRY, term, index);
  };
  const auto snapshot = [](int term, int index) {
    return at<WalRecord::Snapshot>(WalRecord::SNAPSHOT, term, index);
  };
  const struct {
    std::vector<std::string> files;
    const char* end;
  } cases[] = {
      {{head + entry(1, 1) + entry(1, 2) + std::string(64, '\0')}, "1.2"},
      {{head + entry(1, 8) + entry(1, 9) + entry(2, 8)}, "2.8"},
      {{head + entry(1, 1) + entry(1, 2).substr(0, 11)}, "1.1"},
      {{head + entry(1, 1), head + entry(1, 2)}, "1.2"},
      {{head + entry(1, 1), head}, "1.1"},
      {{head + entry(1, 1), head + snapshot(3, 90)}, "3.90"},
      {{head + entry(3, 91) + snapshot(3, 90)}, "3.91"},
      {{std::string(64, '\xff')}, "ruin"},
      {{}, "ruin"},
  };
  for (const auto& each : cases) {
    const ScratchFolder folder;
    int number = 0;
    for (const std::string& file : each.files)
      std::ofstream(folder.path() / fmt::format("{}.wal", number++)) << file;
    const Disk disk = read_wal(folder.path()).value();
    EXPECT_EQ(disk.holds() == Disk::RUIN ? "ruin" : fmt::format("{}.{}", disk.term(), disk.index()),
              each.end);
  }
}

}  // namespace
}  // namespace caravan::member
