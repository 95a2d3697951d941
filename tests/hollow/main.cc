// Runs many hollow hosts. bench/fleet.md has the recipe.

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/process.h"
#include "base/threads.h"
#include "hollow/hollow_host.h"

namespace caravan::hollow {
namespace {

struct Flags {
  std::string etcd;
  std::string certs;
  std::string ip = "127.0.0.1";
  uint32_t first = 0;
  uint32_t hosts = 0;
  uint32_t site_size = 4;
  uint32_t vms = 54;
  uint32_t pages = 2;
};

std::atomic<bool> restart_wanted = false;

// The first host of each site is its spare. None has room for two hosts' VMs.
HollowHost* make_host(const Flags& flags, uint32_t number) {
  AgentOptions options{.name = fmt::format("h{:04}", number),
                       .memory_bytes = (flags.vms * 3 / 2 + 1) * flags.pages * kPageBytes,
                       .listen = Endpoint::parse(flags.ip + ":0").value(),
                       .state_dir = "state",
                       .labels = {{"site", fmt::format("s{}", number / flags.site_size)},
                                  {"rack", fmt::format("r{}", number / 2)}},
                       .etcd_urls = flags.etcd,
                       .certs = flags.certs};
  options.security = Keyring::of_host(flags.certs, options.name).value();
  return new HollowHost(options, number % flags.site_size == 0 ? 0 : flags.vms, flags.pages);
}

[[noreturn]] void run(const Flags& flags) {
  const uint32_t made_at_once = std::max(8U, flags.hosts * 8 / 100);
  const Fd listeners(::epoll_create1(EPOLL_CLOEXEC));
  std::vector<std::atomic<HollowHost*>> hosts(flags.hosts);
  std::atomic<uint32_t> next = 0;
  for (uint32_t i = 0; i < made_at_once; ++i) {
    start_thread([&] {
      for (uint32_t index = next++; index < flags.hosts; index = next++) {
        HollowHost* const host = hosts[index] = make_host(flags, flags.first + index);
        epoll_event event{EPOLLIN | EPOLLET, {.u32 = index}};
        for (const Fd* const listener : {&host->api_listener(), &host->data_listener()})
          CHECK(::epoll_ctl(listeners.get(), EPOLL_CTL_ADD, listener->get(), &event) == 0);
      }
    });
  }
  start_thread([&] {
    for (epoll_event event{};;) {
      if (::epoll_wait(listeners.get(), &event, 1, -1) == 1)
        hosts[event.data.u32].load()->note_caller();
    }
  });
  for (Instant report_at{};; std::this_thread::sleep_for(10ms)) {
    const Instant now = Clock::now();
    const bool restarts = restart_wanted.exchange(false);
    size_t well = 0;
    for (HollowHost* const host : hosts) {
      if (host == nullptr) continue;
      if (restarts) host->restart();
      host->beat_if_due(now);
      if (now >= report_at && host->is_well()) ++well;
    }
    if (now < report_at) continue;
    spdlog::info("{} hosts are well", well);
    report_at = now + 500ms;
  }
}

}  // namespace
}  // namespace caravan::hollow

int main(int argc, char** argv) {
  using namespace caravan::hollow;
  Flags flags;
  CLI::App app("Runs the hosts h0000, h0001 and so on. SIGHUP restarts all of their agents.");
  app.add_option("--etcd", flags.etcd)->envname("CARAVAN_ETCD")->required();
  app.add_option("--certs", flags.certs)->envname("CARAVAN_CERTS")->required();
  app.add_option("--ip", flags.ip);
  app.add_option("--first", flags.first, "The number of the first host");
  app.add_option("--hosts", flags.hosts)->required();
  app.add_option("--site-size", flags.site_size)->check(CLI::PositiveNumber);
  app.add_option("--vms", flags.vms, "Of each host but the spares");
  app.add_option("--pages", flags.pages, "Of each VM. All but one are private")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  caravan::allow_all_descriptors();
  // The ends of a hundred drains would take eight cores just to tick.
  ::prctl(PR_SET_TIMERSLACK, 20'000'000UL);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("hollow"));
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, [](int) { restart_wanted = true; });
  run(flags);
}
