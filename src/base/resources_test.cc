#include "base/resources.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/file.h"

namespace caravan {
namespace {

class Cgroups : public testing::Test {
 protected:
  ~Cgroups() override { std::filesystem::remove_all(folder); }

  void write(const std::string& name, const std::string& text) const {
    std::filesystem::create_directories((folder / name).parent_path());
    std::ofstream(folder / name, std::ios::app) << text << '\n';
  }
  void mount(const std::string& root, const std::string& at, const std::string& kind) const {
    write("mountinfo",
          fmt::format("37 36 0:33 {} {} rw shared:9 - {}", root, (folder / at).string(), kind));
  }

  const std::filesystem::path folder = make_unique_folder(testing::TempDir(), "cgroups").value();
};

TEST_F(Cgroups, TheTightestLimitOfAnyGroupAboveCounts) {
  mount("/", "all", "cgroup2 cgroup2 rw,nsdelegate");
  write("cgroup", "0::/system.slice/agent.service");
  write("all/system.slice/memory.max", "1000");
  write("all/system.slice/cpu.max", "max 100000");
  write("all/system.slice/agent.service/memory.max", "max");
  write("all/system.slice/agent.service/memory.high", "2000");
  write("all/system.slice/agent.service/cpu.max", "250000 100000");
  write("all/system.slice/other.service/memory.max", "10");
  EXPECT_EQ(CgroupLimits::of(folder).memory_bytes, 1000);
  EXPECT_EQ(CgroupLimits::of(folder).processors, 2.5);
}

TEST_F(Cgroups, AContainerOfVersionOneSeesItsOwnGroupAtTheRoot) {
  mount("/box/1", "memory", "cgroup cgroup rw,memory");
  mount("/box/1", "cpu", "cgroup cgroup rw,cpu,cpuacct");
  write("cgroup", "4:memory:/box/1\n2:cpu,cpuacct:/box/1/inner");
  write("memory/memory.limit_in_bytes", "4096");
  write("cpu/cpu.cfs_quota_us", "-1");
  write("cpu/cpu.cfs_period_us", "100000");
  write("cpu/inner/cpu.cfs_quota_us", "50000");
  write("cpu/inner/cpu.cfs_period_us", "100000");
  EXPECT_EQ(CgroupLimits::of(folder).memory_bytes, 4096);
  EXPECT_EQ(CgroupLimits::of(folder).processors, 0.5);
}

TEST_F(Cgroups, WithoutThemThereIsNoLimit) {
  EXPECT_EQ(CgroupLimits::of(folder).memory_bytes, std::nullopt);
  EXPECT_EQ(CgroupLimits::of(folder).processors, std::nullopt);
}

}  // namespace
}  // namespace caravan
