#include "hollow/hollow_agent.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "agent/daemon/drain_service.h"
#include "agent/daemon/reports/describe.h"
#include "agent/vms/census.h"
#include "agent/vms/vm_factory.h"
#include "boundary/heap_guest.h"
#include "security/api_server.h"

namespace caravan::hollow {
namespace {

class Alarm final : public Platform::Wakeup {
 public:
  explicit Alarm(std::atomic<Instant>& due) : due_(due) {}

  void signal() override { due_ = Instant(); }
  void close() override {}
  bool wait(Duration) override { return false; }

 private:
  std::atomic<Instant>& due_;
};

void expect(const Status& status) {
  if (status.ok()) return;
  spdlog::error("{}", message_of(status));
  std::_Exit(1);
}

}  // namespace

void insist(const std::function<Status()>& attempt) {
  Status status;
  for (Backoff pauses(500ms, 2s); absl::IsUnavailable(status = attempt());)
    std::this_thread::sleep_for(pauses.next());
  expect(status);
}

Agent::Agent(const AgentOptions& options, Host host, Folder& disk, const TlsContext& tls,
             std::atomic<Instant>& due)
    : options_(options),
      host_(std::move(host)),
      loop_(host_, std::make_unique<Alarm>(due)),
      parts_(host_, migrations_, saves_, loop_, disk, tls),
      data_port_(tls) {
  data_port_.open(migrations_, parts_.exchange);
}

void Agent::catch_up() {
  HostRegistry& registry = host_.registry;
  insist([&] { return registry.sync().status(); });
  insist([&] { return migrations_.recover(); });
  insist([&] { return reconciler_.reconcile(); });
  insist([&] { return parts_.template_reports.restore(); });
  const std::vector started = {
      event_of(host_.name(), {.action = "agent-started", .hosts = {host_.name()}})};
  insist([&] { return registry.record_events(started); });
  registry.expire_events().IgnoreError();
  registry.expire_migrations(unix_ms() - options_.history / 1ms, {}).IgnoreError();
  loop_.add({.fill = [this](calls::Sync& request) {
    api::Host& figures = *request.mutable_figures() = describe_host(host_, parts_.templates);
    figures.clear_labels();
    // These guests are idle, but a real host's figures never stand still.
    figures.set_frames_peak(figures.frames_peak() + request.sequence() % 2);
  }});
}

void Agent::populate(uint32_t vms, uint32_t pages) {
  api::CreateVmsRequest request;
  request.set_template_name("web");
  insist([&] {
    const auto read = [&, first = true](api::TemplatePiece& piece) mutable {
      piece.mutable_header()->set_name(request.template_name());
      piece.mutable_header()->set_pages(pages);
      piece.mutable_header()->mutable_generated()->set_seed(1);
      return std::exchange(first, false);
    };
    return parts_.templates.create(read).status();
  });
  for (uint32_t i = 0; i < vms; ++i) {
    api::CreateVmsRequest::Guest& guest = *request.add_guests();
    guest.set_name(fmt::format("{}-{}", host_.name(), i));
    guest.set_boot(HeapGuest::kLendable);
    // A heap guest's private pages would count as reserved, so each gets frames of the store.
    for (uint32_t page = 1; page < pages; ++page) {
      guest.add_merged_pages(page);
      guest.add_merged_frames(request.pool().frames());
      request.mutable_pool()->set_frames(request.pool().frames() + 1);
    }
  }
  request.mutable_pool()->set_seed(hash_text(host_.name()));
  if (vms > 0) insist([&] { return create_vms(host_, request, {}).status(); });
}

Instant Agent::beat() {
  const Instant began = Clock::now();
  const Result<Instant> next = loop_.beat();
  expect(next.status());
  Locked locked(host_.lock);
  const bool answered = !host_.registry_away;
  locked.unlock();
  well_ = answered && Clock::now() < began + kAliveInterval;
  if (answered) roster_.update(host_, migrations_);
  return *next;
}

void Agent::serve(const Fd& api_listener, const Fd& data_listener,
                  const HostRegistry::Channel& channel) {
  constexpr Duration kLinger = 3s;
  // `catch_up` has swept the events, and a real agent does so only once an hour.
  HostRegistry for_events(host_.name(), [&](const calls::Request& request) {
    return request.has_expire_events() ? calls::Answer() : channel(request);
  });
  for_events.membership().take_over(host_.registry.membership().memo(), {});
  EventLog events(for_events, host_.name());
  NoticeReader notices(options_, events);
  Uptime uptime(options_);
  // A MemoFile must last as long as its registry, so it gets one of its own.
  HostRegistry for_hooks(host_.name(), channel);
  MemoFile memo(options_, for_hooks);
  for_hooks.membership().take_over(host_.registry.membership().memo(), {});
  Cached<api::Census> census({1s, 1, 25s}, [&] {
    const Locked locked(host_.lock);
    return Census(host_.hypervisor).take();
  });
  const OwnState state;
  Service service(options_, events, notices, uptime, memo, state);
  DrainService drains(service);
  service.open_directly(parts_);
  service.open(census);
  const auto server = ApiServer::start(options_.listen, options_.security, {&service, &drains},
                                       Service::calls_for_viewers());
  expect(server.status());

  note_endings_in(&events);
  std::vector<Fd> connections;
  for (Instant needed_at = Clock::now(); Clock::now() < needed_at + kLinger;) {
    std::array<pollfd, 2> called{{{api_listener.get(), POLLIN}, {data_listener.get(), POLLIN}}};
    ::poll(called.data(), called.size(), Hypervisor::kTickInterval / 2ms);
    if (called[0].revents != 0)
      (*server)->serve(connections.emplace_back(accept_from(api_listener)));
    if (called[1].revents != 0) data_port_.greet(accept_from(data_listener));
    if (called[1].revents != 0 || !connections.empty() || !migrations_.attended().empty() ||
        parts_.drains.any_running())
      needed_at = Clock::now();
    std::erase_if(connections, [](const Fd& socket) {
      return !socket || wait_for(socket.get(), POLLRDHUP, 0s);
    });
    run_guests();
  }
  note_endings_in(nullptr);
}

void Agent::run_guests() {
  const Locked locked(host_.lock);
  for (const auto& vm : host_.hypervisor.copies()) {
    if (vm->execution().run_state() != Execution::RunState::kPausing) continue;
    HeapGuest::of(*vm).notice_time();
    host_.hypervisor.guest_signalled(*vm);
  }
  host_.hypervisor.tick();
  while (host_.hypervisor.tidy_some() || host_.hypervisor.store().trim_some()) continue;
}

void Agent::note_ending(const api::Migration& status) {
  const MutexLock lock(mutex_);
  if (events_ != nullptr) events_->note_ending(status);
}

void Agent::note_endings_in(EventLog* events) {
  const MutexLock lock(mutex_);
  events_ = events;
}

}  // namespace caravan::hollow
