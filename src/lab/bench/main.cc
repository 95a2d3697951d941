// caravan-delay-line: the benchmark's delay line, for tests that build networks of their own.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "base/units.h"
#include "lab/bench/delay_line.h"

namespace caravan {
namespace {

Status serve(const std::array<std::string, 2>& devices, const std::string& round_trip,
             Impairment impairment) {
  ASSIGN_OR_RETURN(impairment.round_trip, parse_duration(round_trip));
  ASSIGN_OR_RETURN(Tap one, create_tap(devices[0]));
  ASSIGN_OR_RETURN(Tap other, create_tap(devices[1]));
  const DelayLine line(std::move(one), std::move(other), impairment);
  fmt::print("ready\n");
  std::fflush(stdout);
  ::pause();
  return ok();
}

}  // namespace
}  // namespace caravan

int main(int argc, char** argv) {
  CLI::App app(
      "Makes two network devices joined by a long cable, prints \"ready\", and serves them until "
      "it is killed. Move and configure them like the ends of a veth pair.");
  std::array<std::string, 2> devices;
  std::string round_trip = "0ms";
  caravan::Impairment impairment;
  app.add_option("devices", devices, "Their names")->required();
  // The next three flags each make the cable worse, so they have no gain to measure. They are off
  // so that a test gets only what it asks for. Turn them on to model a distant or lossy site.
  // journal/bad-links.md has runs over such links.
  app.add_option("--rtt", round_trip, "The round trip, such as 30ms");
  app.add_option("--loss", impairment.loss_percent, "Percent of packets lost, each way")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--reorder", impairment.reorder_percent, "Percent of packets 10 ms late, each way")
      ->check(CLI::Range(0.0, 100.0));
  CLI11_PARSE(app, argc, argv);

  const caravan::Status status = caravan::serve(devices, round_trip, impairment);
  if (!status.ok()) fmt::print(stderr, "caravan-delay-line: {}\n", caravan::message_of(status));
  return status.ok() ? 0 : 1;
}
