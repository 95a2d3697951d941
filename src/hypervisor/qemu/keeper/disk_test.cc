#include "hypervisor/qemu/keeper/disk.h"

#include <endian.h>
#include <gtest/gtest.h>
#include <linux/nbd.h>
#include <sys/socket.h>

#include <vector>

#include "base/random.h"
#include "hypervisor/qemu/keeper/disk_server.h"

namespace caravan::qemu {
namespace {

using Bytes = std::vector<std::byte>;

Bytes noise(size_t count, uint64_t seed) {
  Bytes bytes((count + 7) / 8 * 8);
  fill_with_noise(bytes, seed);
  bytes.resize(count);
  return bytes;
}

class DiskTest : public testing::Test {
 protected:
  static constexpr uint32_t kPages = 8;

  DiskTest() { EXPECT_TRUE(Overlay::create(path_, "vm", kPages).ok()); }
  ~DiskTest() override { std::filesystem::remove_all(folder_); }

  bool take(Disk& disk, Stamp stamp) const {
    Result<Overlay> overlay = Overlay::hold(path_, stamp);
    if (!overlay.ok()) return false;
    disk.take(*std::move(overlay));
    return true;
  }
  static bool write(Disk& disk, uint64_t offset, Bytes bytes) { return disk.write(offset, bytes); }
  static Bytes all_of(Disk& disk) {
    Bytes bytes(disk.bytes());
    return disk.read(0, bytes) ? bytes : Bytes();
  }

  const std::filesystem::path folder_ = *make_unique_folder(testing::TempDir(), "disks");
  const std::filesystem::path path_ = Overlay::path_of(folder_, VmId{1});
  const Bytes original_ = noise(kPages * kPageBytes, 1);
  const Disk::Image image_ = [this](uint32_t page, MutablePageView to) {
    std::copy_n(&original_[page * kPageBytes], kPageBytes, to.data());
    return true;
  };
  Disk here_{kPages, image_};
  Disk there_{kPages, image_};
};

TEST_F(DiskTest, ShowsEveryWriteToTheNextHolder) {
  Bytes expected = original_;
  Stamp stamp = Stamp::kUnwritten;
  for (uint64_t turn = 0; turn < 20; ++turn) {
    Disk& disk = turn % 2 == 0 ? here_ : there_;
    ASSERT_TRUE(take(disk, stamp));
    ASSERT_EQ(all_of(disk), expected);
    const uint64_t offset = to_range(mix(1, turn), expected.size());
    const Bytes bytes = noise(1 + to_range(mix(2, turn), expected.size() - offset), turn);
    ASSERT_TRUE(write(disk, offset, bytes));
    std::ranges::copy(bytes, &expected[offset]);
    stamp = disk.let_go();
  }
}

TEST_F(DiskTest, ServesOnlyItsHolderAndOnlyWithinItsSize) {
  ASSERT_TRUE(take(here_, Stamp::kUnwritten));
  EXPECT_FALSE(take(there_, Stamp::kUnwritten));
  EXPECT_FALSE(write(there_, 0, Bytes(1)));
  EXPECT_FALSE(write(here_, here_.bytes() - 1, Bytes(2)));
  EXPECT_FALSE(write(here_, ~uint64_t{0}, Bytes(2)));
  EXPECT_EQ(here_.let_go(), Stamp::kUnwritten);
  EXPECT_FALSE(write(here_, 0, Bytes(1)));
  EXPECT_TRUE(all_of(here_).empty());
}

TEST_F(DiskTest, TakesBackAnOlderCopyOnlyUntilAnotherHasWritten) {
  ASSERT_TRUE(take(here_, Stamp::kUnwritten) && write(here_, 0, Bytes(1)));
  const Stamp handed_over = here_.let_go();
  ASSERT_TRUE(take(there_, handed_over) && !all_of(there_).empty());
  ASSERT_EQ(there_.let_go(), handed_over);
  ASSERT_TRUE(take(there_, handed_over) && write(there_, 0, Bytes(1)));
  there_.let_go();
  EXPECT_FALSE(take(here_, handed_over));
}

TEST_F(DiskTest, AMarkShowsOnTheFileAndNotOnACopy) {
  EXPECT_FALSE(Overlay::find_mark(path_).ok());
  const Result<Fd> mark = Overlay::mark(path_);
  ASSERT_TRUE(Overlay::hold(path_, std::nullopt)->copy_to(folder_ / "copy", "clone").ok());
  EXPECT_TRUE(Overlay::find_mark(path_).ok());
  EXPECT_FALSE(Overlay::find_mark(folder_ / "copy").ok());
}

TEST_F(DiskTest, ItsServerRefusesWhatIsOutsideAndHangsUpOnNonsense) {
  ASSERT_TRUE(take(here_, Stamp::kUnwritten));
  const std::unique_ptr<DiskServer> server = *DiskServer::start(here_);
  const int socket = server->far_end().get();
  const auto receive = [&](size_t count) {
    Bytes bytes(count);
    bytes.resize(std::max<ssize_t>(::recv(socket, bytes.data(), count, MSG_WAITALL), 0));
    return bytes;
  };
  const auto ask_to_read = [&](uint64_t offset, uint32_t count) {
    const nbd_request request{.magic = htobe32(NBD_REQUEST_MAGIC),
                              .type = htobe32(NBD_CMD_READ),
                              .from = htobe64(offset),
                              .len = htobe32(count)};
    ::send(socket, &request, sizeof request, MSG_NOSIGNAL);
    nbd_reply reply{};
    const bool answered = ::recv(socket, &reply, sizeof reply, MSG_WAITALL) == sizeof reply;
    return answered ? static_cast<int>(be32toh(reply.error)) : -1;
  };
  ASSERT_EQ(receive(152).size(), 152);
  EXPECT_EQ(ask_to_read(here_.bytes(), 512), EIO);
  ASSERT_EQ(ask_to_read(0, original_.size()), 0);
  EXPECT_EQ(receive(original_.size()), original_);
  EXPECT_EQ(ask_to_read(0, ~uint32_t{0}), -1);
}

}  // namespace
}  // namespace caravan::qemu
