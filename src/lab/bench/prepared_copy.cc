#include "lab/bench/prepared_copy.h"

#include <algorithm>

#include "control/client/migrations.h"

namespace caravan {
namespace {

Result<Stretch> measure(const Testbed& testbed, const api::Migration& first,
                        const OnStatus& on_status,
                        const std::function<bool(const Stretch&)>& is_over) {
  ASSIGN_OR_RETURN(DrainMeter meter, DrainMeter::start(testbed));
  const Instant began = Clock::now();
  Stretch stretch;
  RETURN_IF_ERROR(watch_migration(testbed.client(), first, [&](const api::Migration& status) {
                    stretch.time = Clock::now() - began;
                    on_status(stretch.status = status);
                    return !is_over(stretch);
                  }).status());
  api::Migration since = stretch.status;
  since.set_wire_bytes(since.wire_bytes() - first.wire_bytes());
  since.set_reverse_wire_bytes(since.reverse_wire_bytes() - first.reverse_wire_bytes());
  RETURN_IF_ERROR(meter.record(since, 0s));
  stretch.traffic = meter.traffic();
  for (size_t i = 0; i < stretch.processor_seconds.size(); ++i)
    stretch.processor_seconds[i] = meter.usage_of(i).cores * to_seconds(stretch.time);
  return stretch;
}

}  // namespace

Result<Stretch> make_first_copy(const Testbed& testbed, api::StartMigrationRequest drain,
                                const OnStatus& on_status) {
  const api::MigrationOptions of_drain = std::exchange(*drain.mutable_options(), {});
  const uint64_t limit = testbed.options().prepare->bandwidth_bits_per_s;
  drain.mutable_options()->set_prepare(true);
  drain.mutable_options()->set_no_compression(of_drain.no_compression());
  drain.mutable_options()->set_bandwidth_bits_per_s(limit > 0 ? limit
                                                              : of_drain.bandwidth_bits_per_s());
  ASSIGN_OR_RETURN(const api::Migration first, testbed.source().agent.start_migration(drain));
  return measure(testbed, first, on_status, [](const Stretch& so_far) {
    return so_far.status.state() == api::Migration::PREPARED ||
           so_far.status.waits_for() == api::Migration::ROOM;
  });
}

Result<Stretch> keep_in_step(const Testbed& testbed, const Stretch& first_copy,
                             const OnStatus& on_status) {
  const Duration time =
      testbed.options().prepare->stands_for.value_or(std::max<Duration>(first_copy.time / 2, 2s));
  return measure(testbed, first_copy.status, on_status,
                 [&](const Stretch& so_far) { return so_far.time >= time; });
}

}  // namespace caravan
