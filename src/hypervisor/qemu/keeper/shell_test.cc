#include "hypervisor/qemu/keeper/shell.h"

#include <thread>

#include "base/testing.h"

namespace caravan::qemu {
namespace {

double time_of_day() { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); }

TEST(Shell, GivesTheTimeAsItsSecondBeginsAndAfterAllThatIsSlow) {
  const auto printed = std::make_unique<Scrollback>();
  std::string keys;
  double renewed_at = 0;
  double given = 0;
  double given_at = 0;
  Shell shell(*printed, keys, [&](Instant until) {
    const std::string line = std::exchange(keys, "");
    if (line.empty()) {
      std::this_thread::sleep_for(until - Clock::now());
      return ok();
    }
    if (line.starts_with("date -s @")) {
      given = std::stod(line.substr(line.find('@') + 1));
      given_at = time_of_day();
    } else {
      renewed_at = time_of_day();
    }
    printed->append("reseeded=0 is" + line.substr(line.rfind('-')));
    return ok();
  });
  must(shell.renew(fresh_mac(), /*is_fork=*/true));
  EXPECT_LE(renewed_at, given);
  EXPECT_LE(given, given_at);
}

}  // namespace
}  // namespace caravan::qemu
