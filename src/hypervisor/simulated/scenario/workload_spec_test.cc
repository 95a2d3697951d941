#include "hypervisor/simulated/scenario/workload_spec.h"

#include <gmock/gmock.h>

#include "base/ids.h"

namespace caravan {
namespace {

using testing::HasSubstr;

TEST(WorkloadSpec, TheLongestBootStringFitsAndComesBackExactly) {
  constexpr double kLong = 1.2345678901234567e-123;
  WorkloadSpec spec{.seed = UINT64_MAX,
                    .name = std::string(kMaxNameBytes, 'n'),
                    .set = std::string(kMaxNameBytes, 's'),
                    .file_content = true,
                    .write_bytes = 4095,
                    .lockstep_reads = true,
                    .burst = {.every_s = 1e-5 / 3, .for_s = kLong, .factor = 1e-2 / 3},
                    .max_steps = UINT64_MAX};
  for (const WorkloadKey& key : workload_keys()) {
    if (key.holds<double>()) spec.*std::get<WorkloadKey::Field<double>>(key.field) = kLong;
  }
  const std::string boot = to_boot_string(spec);
  EXPECT_LE(boot.size(), 1023);
  EXPECT_EQ(parse_boot_string(boot).value(), spec);
}

TEST(WorkloadSpec, KeysThatAreLeftOutKeepTheirDefaults) {
  EXPECT_EQ(parse_boot_string("").value(), WorkloadSpec{});
  EXPECT_EQ(parse_boot_string(" zipf=0  burst=factor=8,every_s=60,for_s=10").value(),
            (WorkloadSpec{.zipf = 0, .burst = {60, 10, 8}}));
}

TEST(WorkloadSpec, FlagsAreKeysWithDashes) {
  const auto key = std::ranges::find(workload_keys(), "writes_per_s", &WorkloadKey::name);
  EXPECT_EQ(key->flag(), "--writes-per-s");
}

TEST(WorkloadSpec, ABurstMayBeWrittenAsInAScenario) {
  const auto key = std::ranges::find(workload_keys(), "burst", &WorkloadKey::name);
  WorkloadSpec spec;
  EXPECT_EQ(key->parse("{ every_s = 60, for_s = 10, factor = 8 }", spec), ok());
  EXPECT_EQ(spec.burst, (Burst{60, 10, 8}));
}

TEST(WorkloadSpec, ErrorsNameTheKey) {
  for (const std::string_view boot :
       {"zipf=nan", "zipf=-1", "zipf", "reads_per_s=inf", "reads_per_s=5x", "write_bytes=0",
        "write_bytes=4097", "write_bytes=1.5", "max_steps=-1", "cow_fraction=1.01", "name=a/b",
        "lockstep_reads=yes", "burst=every_s=1,for_s=2,factor=8", "burst=every_s=60", "speed=1",
        "burst=every_s=0,for_s=0,factor=8", "merged_fraction=0.7"}) {
    EXPECT_THAT(message_of(parse_boot_string(boot).status()),
                HasSubstr(std::string(boot.substr(0, boot.find('=')))));
  }
  EXPECT_EQ(message_of(validate({.working_set = 2})),
            "working_set must be a number from 0 to 1, not '2'");
}

}  // namespace
}  // namespace caravan
