#include "member/member.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/sha.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>

#include "agent/web/scrape.h"
#include "base/http/http_server.h"
#include "base/notifier.h"
#include "base/process.h"
#include "base/random.h"
#include "base/threads.h"
#include "member/agreement.h"
#include "member/child.h"
#include "member/client.h"
#include "member/folder.h"
#include "member/health.h"
#include "member/joining_service.h"
#include "member/notes.h"
#include "member/pace.h"
#include "member/peer_port.h"
#include "member/renewer.h"
#include "member/service.h"
#include "member/upkeep.h"
#include "registry/store/catalogue.h"
#include "security/grpc_security.h"

namespace caravan::member {
namespace {

using Step = Guidance::Step;

constexpr Duration kGuardPause = 200ms;
constexpr Duration kStartPause = 5ms;
constexpr Duration kUpkeepPause = 1s;
// How long a member whose etcd could not go first leaves the others to work without it.
constexpr Duration kStandAside = 30s;
constexpr Duration kComparisonPause = 5min;
constexpr int kFirstSignalCode = 128;

class Process {
 public:
  Process(const Options& options, Folder folder, const std::string& key, Fd endings)
      : options_(options),
        folder_(std::move(folder)),
        endings_(std::move(endings)),
        etcd_(folder_, EtcdSocket::administrators_token(key)),
        socket_(std::make_shared<EtcdSocket>(folder_.socket())),
        store_(std::make_shared<Catalogue>(socket_)),
        notes_(folder_.path(), *store_, options.security) {}

  // CANCELLED if it was asked to end.
  Status run();

 private:
  Status serve();
  Result<Guidance> guard(Disk& disk, Instant deadline);
  Result<std::string> take_new_seat(const std::string& through, const Disk& disk);
  Result<FirstStart> prepare(const Guidance& verdict, const Disk& disk);
  Result<int> watch_etcd();
  void tend(Notifier& over);
  bool open();
  Status finish_start();
  Status compare();
  Status open_registry();

  View describe();
  Status check_ready();
  void enter(View::State state, const std::string& detail);
  Status pause(Duration time) const;

  const Options& options_;
  const Folder folder_;
  const Fd endings_;
  std::optional<Child> child_;  // It outlives our connections, which would hold up its end.
  LocalEtcd etcd_;
  PaceKeeper pace_keeper_{etcd_, options_.security};
  const std::shared_ptr<EtcdSocket> socket_;
  const std::shared_ptr<Catalogue> store_;
  Notes notes_;
  Renewer renewer_{*store_, options_.security, options_.certs};
  RegistryServer* server_ = nullptr;
  bool leads_ = false;  // No majority worked as its etcd started.
  std::atomic<Agreement> agreement_ = Agreement::kUnknown;
  std::atomic<uint64_t> cluster_id_ = 0;
  Instant compared_at_;
  Duration copys_pause_{};  // It grows, since a member may stay away for days.

  Mutex mutex_;
  View::State state_ GUARDED_BY(mutex_) = View::STARTING;
  std::string detail_ GUARDED_BY(mutex_) = "it has only just started";
};

Status Process::run() {
  RegistryServer server(
      store_, options_.security,
      {.ready = [&] { return check_ready(); },
       .unlock_etcd =
           [&](auto& vet) { return socket_->unlock(folder_.run() / Folder::kKeyName, vet); },
       .open = [&] { return open_registry(); },
       .note_host = [&](const std::string& host) { notes_.note_host(host); },
       .note_certificate =
           [&](const Certificate& shown, const grpc::ServerContext& call) {
             if (Renewer::is_ripe(shown))
               renewer_.note(shown, peer_certificate(call.auth_context().get()));
           },
       .is_slow = [&] { return !pace_keeper_.pace().fault().empty(); },
       .store_for_call = [&] { return store_->for_one_call(); },
       .members = options_.peers.all().size(),
       .cluster_id = [&] { return cluster_id_.load(); }});
  server_ = &server;
  server.add(make_joining_service(server, options_.certs));
  server.add(make_service(server, etcd_, pace_keeper_, [&] { return describe(); }));
  RETURN_IF_ERROR(server.listen(options_.listen));
  HttpServer http({});
  if (options_.http) {
    const auto metrics = [&](const std::string&) {
      View view = describe();
      if (view.state() == View::WORKING) view.set_awaited_hosts(count_awaited(*store_).value_or(0));
      return HttpReply{metrics_of(view, {server.calls(), store_->reads_from_memory(),
                                         socket_->transactions(), socket_->log_entries()}),
                       Scrape::kContentType};
    };
    http.get("/metrics", metrics, HttpServer::Names::kAny);
    RETURN_IF_ERROR(http.start(*options_.http).status());
  }
  return serve();
}

Status Process::serve() {
  ASSIGN_OR_RETURN(Disk disk, folder_.inspect());
  for (Instant deadline = kNever;;) {
    ASSIGN_OR_RETURN(const Guidance verdict, guard(disk, deadline));
    ASSIGN_OR_RETURN(const FirstStart first, prepare(verdict, disk));
    agreement_ = Agreement::kUnknown;
    if (disk.holds() == Disk::LOG) folder_.renew_witness().IgnoreError();
    leads_ = verdict.step == Step::kLead;
    enter(View::STARTING, "its etcd has yet to catch up");
    ::unlink(folder_.socket().c_str());
    ASSIGN_OR_RETURN(Child started,
                     Child::start(etcd_command(options_, first), folder_.run(), folder_.lock()));
    child_.emplace(std::move(started));
    ASSIGN_OR_RETURN(const int code, watch_etcd());
    RETURN_IF_ERROR(folder_.check_room());
    // A leader that knows a member to have had more of the log makes that member's etcd panic.
    const bool blames_disk = verdict.step == Step::kFollow ||
                             (verdict.step == Step::kLead && disk.holds() == Disk::LOG &&
                              !options_.peers.others.empty());
    if (agreement_ != Agreement::kOutvoted &&
        (!blames_disk || code >= kFirstSignalCode || check_ready().ok()))
      return error(Code::kInternal, "etcd ended with code {}; its log, above, says why", code);
    spdlog::warn("etcd cannot start from this folder, which is old or damaged");
    // The cause may lie elsewhere and pass, and the others may need this folder after all.
    deadline = Clock::now() + kStandAside;
    disk.Clear();
    disk.set_holds(Disk::RUIN);
  }
}

Result<Guidance> Process::guard(Disk& disk, Instant deadline) {
  const Peers& peers = options_.peers;
  std::unique_ptr<PeerPort> port;
  if (!peers.others.empty()) {
    ASSIGN_OR_RETURN(port,
                     PeerPort::open(options_.peer_ip(), peers.self.port, options_.security, disk));
  } else if (disk.holds() == Disk::RUIN) {
    return invalid(
        "{} has data but no sound log; restore a snapshot, which `caravan etcd "
        "snapshot --data-dir` can make of it",
        folder_.path().string());
  }
  // One that is there already may have been made for another disk.
  if (folder_.take_voucher()) {
    spdlog::warn("{}.vouched is removed, since it counts only if it is made while the member waits",
                 folder_.path().string());
  }
  while (true) {
    if (disk.holds() == Disk::LOG && folder_.take_voucher()) {
      spdlog::warn("an operator has vouched for this member's disk");
      return Guidance{Step::kLead};
    }
    std::vector<Sighting> others(peers.others.size());
    std::vector<Task> looks;
    for (size_t i = 0; i < others.size(); ++i)
      looks.emplace_back([&, i] { others[i] = look_at(peers.others[i], options_.security); });
    looks.clear();
    Guidance verdict = judge(peers.self.name, disk, others);
    if (verdict.step == Step::kWait) {
      if (Clock::now() > deadline)
        return error(Code::kInternal, "etcd did not start; its log, above, says why");
      enter(View::WAITING, verdict.text);
      RETURN_IF_ERROR(pause(kGuardPause));
    } else if (verdict.step == Step::kPledge) {
      ASSIGN_OR_RETURN(disk, folder_.pledge(disk, verdict.text, peers));
      if (port) port->show(disk);
    } else if (verdict.step != Step::kRejoin) {
      return verdict;
    } else if (const Result<std::string> members = take_new_seat(verdict.text, disk);
               members.ok()) {
      return Guidance{Step::kRejoin, *members};
    } else {
      enter(View::WAITING, "it needs a new seat: " + message_of(members.status()));
      RETURN_IF_ERROR(pause(kGuardPause));
    }
  }
}

// A seat's votes and acknowledgements went with its disk, so only a new seat is honest. This gives
// the cluster's members as etcd takes them. After a failure it can be called again.
Result<std::string> Process::take_new_seat(const std::string& through, const Disk& disk) {
  const Peers& peers = options_.peers;
  RETURN_IF_ERROR(folder_.check_room());
  MemberClient other(through, options_.security);
  const auto look = [&]() -> Result<View> {
    View view = other.describe();
    if (view.state() == View::WORKING) return view;
    return error(Code::kUnavailable, "{} has stopped working", through);
  };
  ASSIGN_OR_RETURN(View cluster, look());
  if (cluster.listed() != peers.all().size()) {
    return invalid(
        "the --members of {} lists {}, and this one's {}; to change the number of members, restore "
        "a snapshot on the new ones",
        cluster.name(), cluster.listed(), peers.all().size());
  }
  ASSIGN_OR_RETURN(const Seat* old, seat_of(peers, cluster));
  RETURN_IF_ERROR(check_others_agree(peers.self.name, cluster, options_.security));
  if (old != nullptr) {
    if (disk.holds() != Disk::NOTHING &&
        std::ranges::count(old->peer_urls(), peers.self.url()) == 0)
      return invalid(
          "another machine has replaced this one; to undo that, empty this one's folder");
    // Two machines that had one name would unseat each other for ever.
    for (const std::string& url : old->client_urls()) {
      if (url != options_.registry_url() &&
          MemberClient(url, options_.security).describe().state() == View::WORKING) {
        return invalid("a member of this name works at {}", url);
      }
    }
    spdlog::warn("giving up the seat {:x}, whose data this member lacks", old->id());
    RETURN_IF_ERROR(other.remove_seat(*old));
  }
  RETURN_IF_ERROR(folder_.set_outdated_aside());
  Seat seat;
  seat.add_peer_urls(peers.self.url());
  RETURN_IF_ERROR(other.add_seat(seat));
  // etcd asks any one member for the list, and ends if that has yet to hear of the new seat. A
  // member that describes itself catches up first.
  survey({through}, options_.security);
  ASSIGN_OR_RETURN(cluster, look());
  Peers seated = peers;
  std::erase_if(seated.others, [&](const Peer& peer) {
    return std::ranges::none_of(cluster.seats(), [&](const Seat& each) {
      return std::ranges::count(each.peer_urls(), peer.url()) > 0;
    });
  });
  return seated.to_string();
}

Result<FirstStart> Process::prepare(const Guidance& verdict, const Disk& disk) {
  if (verdict.step == Step::kRejoin) return FirstStart{verdict.text};
  if (disk.holds() == Disk::PLEDGE) RETURN_IF_ERROR(folder_.unpack(disk, options_.peers));
  return FirstStart{options_.peers.to_string(), disk.token()};
}

// Gives etcd's exit code.
Result<int> Process::watch_etcd() {
  {
    Notifier over;
    const std::jthread tending = own_thread([&] { tend(over); });
    const absl::Cleanup stop = [&] { over.close(); };
    std::array<pollfd, 2> events{{{endings_.get(), POLLIN}, {child_->ended(), POLLIN}}};
    while (::poll(events.data(), events.size(), -1) <= 0) continue;
  }
  RETURN_IF_ERROR(pause(0s));
  return child_->wait();
}

void Process::tend(Notifier& over) {
  while (!open()) {
    if (!over.wait(kStartPause)) return;
  }
  // Upkeep may take minutes.
  const std::jthread pacing = own_thread([&] {
    for (Instant due; !options_.peers.others.empty() && over.wait(due - Clock::now());) {
      due = Clock::now() + kUpkeepPause;
      pace_keeper_.step();
    }
  });
  Upkeep upkeep(etcd_, options_.security, [&] { return describe(); });
  Status last;
  while (true) {
    // Nobody may call this member. A caller is told of any failure.
    if (notes_.has_hosts_to_give_back()) server_->open().IgnoreError();
    if (!over.wait(kUpkeepPause)) return;
    Status outcome = upkeep.step();
    outcome.Update(notes_.tend());
    outcome.Update(renewer_.renew_some());
    const Duration pause = folder_.has_copy() ? copys_pause_ : kComparisonPause;
    if (agreement_ == Agreement::kDisputed || Clock::now() > compared_at_ + pause)
      outcome.Update(compare());
    if (!outcome.ok() && std::exchange(last, outcome) != outcome)
      spdlog::warn("upkeep: {}", message_of(outcome));
  }
}

bool Process::open() {
  // A channel that finds no socket backs off for longer than etcd takes to start.
  if (::access(folder_.socket().c_str(), F_OK) != 0 || !etcd_.catch_up().ok()) return false;
  const Status opened = finish_start();
  if (opened.ok() && leads_) server_->roll_call().begin();
  if (opened.ok())
    enter(View::WORKING, "");
  else
    enter(View::STARTING, "it cannot finish its start: " + message_of(opened));
  return opened.ok();
}

Status Process::finish_start() {
  if (::access(folder_.restored().c_str(), F_OK) == 0) {
    RETURN_IF_ERROR(etcd_.make_room_if_full());
    RETURN_IF_ERROR(etcd_.mark_restored());
  }
  ASSIGN_OR_RETURN(cluster_id_, etcd_.cluster_id());
  ASSIGN_OR_RETURN(const Place place, etcd_.place());
  // While another member replaces itself, the cluster has a seat too few.
  if (place.seats() >= options_.peers.all().size()) RETURN_IF_ERROR(folder_.note_place(place));
  RETURN_IF_ERROR(folder_.settle());
  return compare();
}

Status Process::compare() {
  View own;
  own.set_name(options_.peers.self.name);
  own.set_listed(options_.peers.all().size());
  RETURN_IF_ERROR(etcd_.describe(own));
  const std::string database = folder_.database_id();
  own.set_copied(folder_.has_copy());
  if (own.copied()) folder_.note_witness("").IgnoreError();
  ASSIGN_OR_RETURN(const Comparison found, compare_data(etcd_, own, options_.security));
  agreement_ = found.verdict(agreement_);
  compared_at_ = Clock::now();
  const bool is_witness =
      (found.is_unanimous() || !own.copied()) && folder_.note_witness(database).ok();
  copys_pause_ = is_witness ? 0s : std::min(2 * copys_pause_ + kUpkeepPause, kComparisonPause);
  if (agreement_ == Agreement::kUnknown)
    return error(Code::kUnavailable, "no other member has compared its data with this one's");
  if (agreement_ != Agreement::kOutvoted) return ok();
  if (child_) child_->kill();
  return error(Code::kDataLoss, "its data is not that of the other members");
}

Status Process::open_registry() {
  return notes_.open([&]() -> Result<MemberStart> {
    // A lone member has nobody to tell it whether a copy of its folder is the latest.
    const uint64_t copy = options_.peers.others.empty() ? folder_.birth() : 0;
    const std::string key = options_.security ? options_.security->credentials()->key : "";
    std::array<unsigned char, SHA256_DIGEST_LENGTH> secret{};
    SHA256(reinterpret_cast<const unsigned char*>(key.data()), key.size(), secret.data());
    return MemberStart{cluster_id_ ^ copy, {secret.begin(), secret.end()}, fresh_seed()};
  });
}

View Process::describe() {
  View view;
  view.set_name(options_.peers.self.name);
  view.set_url(options_.registry_url());
  view.set_quota_bytes(options_.quota_bytes);
  view.set_listed(options_.peers.all().size());
  view.set_disputed(agreement_ == Agreement::kDisputed);
  view.set_copied(folder_.has_copy());
  view.set_unix_ms(unix_ms());
  {
    const MutexLock lock(mutex_);
    view.set_state(state_);
    view.set_detail(detail_);
  }
  // No other member may follow it yet, and answer in its place.
  if (server_->roll_call().is_on() && !options_.peers.others.empty()) {
    view.set_state(View::STARTING);
    view.set_detail("it listens for hosts that know of later data");
  }
  if (view.state() != View::WORKING) return view;
  if (const Status asked = etcd_.describe(view); !asked.ok()) {
    view.set_state(View::NO_LEADER);
    view.set_detail("its etcd does not answer: " + message_of(asked));
  }
  if (const Pace pace = pace_keeper_.pace(); !pace.fault().empty()) {
    view.set_slow(true);
    view.set_detail(pace.fault());
  }
  return view;
}

Status Process::check_ready() {
  const MutexLock lock(mutex_);
  if (state_ == View::WORKING && agreement_ == Agreement::kConfirmed) return ok();
  return error(
      Code::kUnavailable, "the member {} is not ready: {}", options_.peers.self.name,
      state_ == View::WORKING ? "another member's data differs, and a third must decide" : detail_);
}

void Process::enter(View::State state, const std::string& detail) {
  const MutexLock lock(mutex_);
  state_ = state;
  if (std::exchange(detail_, detail) == detail) return;
  if (state == View::WORKING) return spdlog::info("serving at {}", options_.registry_url());
  spdlog::info("{}: {}", state == View::WAITING ? "waiting" : "starting", detail);
}

Status Process::pause(Duration time) const {
  return wait_for(endings_.get(), POLLIN, time) ? error(Code::kCancelled, "asked to end") : ok();
}

}  // namespace

Status run_member(const Options& options, const sigset_t& endings) {
  RETURN_IF_ERROR(check_certificate(options));
  RETURN_IF_ERROR(check_etcd_version());
  allow_all_descriptors();
  Fd signals(::signalfd(-1, &endings, SFD_CLOEXEC));
  if (!signals) return os_error("cannot wait for signals");
  ASSIGN_OR_RETURN(Folder folder, Folder::open(options.data_dir));
  RETURN_IF_ERROR(folder.check_place(options.peers));
  ASSIGN_OR_RETURN(const std::string key, folder.make_key());
  const Status outcome = Process(options, std::move(folder), key, std::move(signals)).run();
  return absl::IsCancelled(outcome) ? ok() : outcome;
}

}  // namespace caravan::member
