#include "member/client.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <thread>

#include "base/mutex.h"
#include "base/notifier.h"
#include "base/threads.h"
#include "registry/recovery/strays.h"
#include "security/dialling.h"
#include "security/grpc_security.h"
#include "security/handshake.h"

namespace caravan::member {
namespace {

constexpr Duration kDescribe = 4s;
constexpr Duration kPace = 2s;
constexpr Duration kChange = 15s;
constexpr Duration kHandshake = 4s;
constexpr Duration kPatientHandshake = 2min;
// etcd cannot defragment while it gives a snapshot, and answers nobody while it waits to.
constexpr int kStallSeconds = 10;

Result<HostPort> address_in(const std::string& url, const Security& security) {
  absl::string_view address = absl::StripSuffix(url, "/");
  if (!absl::ConsumePrefix(&address, security ? "https://" : "http://"))
    return invalid("{} must begin with {}", url, security ? "https://" : "http://");
  return HostPort::parse(std::string(address));
}

using Channel = std::shared_ptr<grpc::Channel>;

Result<Channel> dial(const std::string& url, const Security& security, Duration handshake) {
  ASSIGN_OR_RETURN(const HostPort member, address_in(url, security));
  const auto own = security ? security->credentials() : nullptr;
  return channel_to(member,
                    own ? grpc::SslCredentials({own->authority, own->key, own->certificate})
                        : grpc::InsecureChannelCredentials(),
                    direct_channel_arguments(kChange, handshake));
}

// A member that a whole fleet dials takes a new connection only after thousands of others, and a
// member that starts cannot relieve it without calling it first. So after a dial has timed out, one
// that outlasts the calls keeps a place in that queue, and is used once it is through. Thread-safe.
class PatientDials {
 public:
  static PatientDials& get() {
    static auto* const dials = new PatientDials;
    return *dials;
  }

  void begin(const std::string& url, const Security& security) {
    const MutexLock lock(mutex_);
    const auto [kept, fresh] = channels_.try_emplace({url, security.get()});
    if (fresh) kept->second = dial(url, security, kPatientHandshake).value_or(nullptr);
    if (kept->second) kept->second->GetState(/*try_to_connect=*/true);
  }

  // Null unless it is up. One that has failed or ended is dropped.
  Channel if_through(const std::string& url, const Security& security) {
    const MutexLock lock(mutex_);
    const auto kept = channels_.find({url, security.get()});
    if (kept == channels_.end() || !kept->second) return nullptr;
    const grpc_connectivity_state state = kept->second->GetState(false);
    if (state == GRPC_CHANNEL_READY) return kept->second;
    if (state != GRPC_CHANNEL_CONNECTING) channels_.erase(kept);
    return nullptr;
  }

 private:
  Mutex mutex_;
  std::map<std::pair<std::string, const Keyring*>, Channel> channels_ GUARDED_BY(mutex_);
};

Result<Channel> channel_to_member(const std::string& url, const Security& security) {
  if (Channel through = PatientDials::get().if_through(url, security)) return through;
  return dial(url, security, kHandshake);
}

std::vector<View> describe_all(const std::vector<std::string>& urls, const Security& security) {
  std::vector<View> views(urls.size());
  std::vector<Task> askers;
  for (size_t i = 0; i < urls.size(); ++i)
    askers.emplace_back([&, i] { views[i] = MemberClient(urls[i], security).describe(); });
  askers.clear();
  return views;
}

}  // namespace

MemberClient::MemberClient(std::string url, const Security& security)
    : url_(std::move(url)), security_(security), channel_(channel_to_member(url_, security)) {}

template <typename Request, typename Response>
Result<Response> MemberClient::call(grpc::Status (Member::Stub::*method)(grpc::ClientContext*,
                                                                         const Request&, Response*),
                                    const Request& request, Duration patience) {
  RETURN_IF_ERROR(channel_.status());
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + patience);
  Response response;
  const Instant began = Clock::now();
  const Status status = from_grpc((Member::Stub(*channel_).*method)(&context, request, &response));
  if (status.ok()) return response;
  const bool is_members = !security_ || security_->holder().role == Principal::Role::kEtcd;
  if (is_members && Clock::now() >= began + kPace &&
      (*channel_)->GetState(false) != GRPC_CHANNEL_READY)
    PatientDials::get().begin(url_, security_);
  return status;
}

Result<Hash> MemberClient::hash(const HashRequest& request) {
  return call(&Member::Stub::GetHash, request, kHashing);
}

Result<Pace> MemberClient::pace() { return call(&Member::Stub::GetPace, Nothing(), kPace); }

Result<View> MemberClient::view() { return call(&Member::Stub::Describe, Nothing(), kDescribe); }

View MemberClient::describe() {
  const Result<View> answer = view();
  View view = answer.value_or(View());
  view.set_url(url_);
  if (absl::IsUnimplemented(answer.status())) {
    view.set_detail("it is a bare etcd, which `caravan etcd serve` must replace");
  } else if (!answer.ok()) {
    const std::string failure = message_of(answer.status());
    const std::string fault =
        handshake_fault(failure, address_in(url_, security_).value_or(HostPort()), security_);
    view.set_detail(fault.empty() ? failure : fault);
  }
  return view;
}

Status MemberClient::snapshot(const Sink& sink) {
  RETURN_IF_ERROR(channel_.status());
  grpc::ClientContext context;
  Member::Stub stub(*channel_);
  return drain(context, *stub.Snapshot(&context, Nothing()), sink);
}

Status MemberClient::add_seat(const Seat& seat) {
  return call(&Member::Stub::AddSeat, seat, kChange).status();
}

Status MemberClient::remove_seat(const Seat& seat) {
  return call(&Member::Stub::RemoveSeat, seat, kChange).status();
}

Status MemberClient::defragment() {
  return call(&Member::Stub::Defragment, Nothing(), kMaintenance).status();
}

std::vector<View> survey(const std::vector<std::string>& urls, const Security& security) {
  const std::vector<View> heard = describe_all(urls, security);
  std::vector<View> views = heard;
  for (View& view : views) {
    const auto is_larger = [&](const View& other) { return other.listed() > view.listed(); };
    if (view.listed() == 0 || Expectation{urls.size()}.is_met_by(view.listed()) ||
        view.state() != View::WORKING || std::ranges::none_of(heard, is_larger))
      continue;
    View stray;
    stray.set_url(view.url());
    stray.set_detail(
        fmt::format("it is of another cluster, since its --members lists only {}", view.listed()));
    view = stray;
  }
  return with_the_rest(std::move(views), security);
}

std::vector<View> with_the_rest(std::vector<View> views, const Security& security) {
  std::map<std::string, std::string> unasked;  // Their URLs, by name. A newcomer has neither.
  for (const View& view : views) {
    for (const Seat& seat : view.seats()) {
      if (!seat.client_urls().empty()) unasked[seat.name()] = seat.client_urls(0);
    }
  }
  const auto name_the_silent = [&] {
    for (View& view : views) {
      for (const auto& [name, url] : unasked) {
        if (view.name().empty() && view.url() == url) view.set_name(name);
      }
    }
  };
  name_the_silent();
  for (const View& view : views) unasked.erase(view.name());
  std::vector<std::string> more;
  for (const auto& [name, url] : unasked) more.push_back(url);
  std::ranges::move(describe_all(more, security), std::back_inserter(views));
  name_the_silent();
  std::ranges::stable_sort(views, {}, &View::name);
  return views;
}

Status drain(grpc::ClientContext& context, grpc::ClientReader<Chunk>& stream, const Sink& sink) {
  std::atomic<int> idle_s = 0;
  Notifier over;
  const std::jthread watching = own_thread([&] {
    while (over.wait(1s) && ++idle_s <= kStallSeconds) continue;
    context.TryCancel();
  });
  Status taken;
  for (Chunk chunk; taken.ok() && stream.Read(&chunk); idle_s = 0) taken = sink(chunk.bytes());
  if (!taken.ok()) context.TryCancel();
  const Status ended = from_grpc(stream.Finish());
  over.close();
  taken.Update(absl::IsCancelled(ended) ? error(Code::kUnavailable, "the snapshot stalled")
                                        : ended);
  return taken;
}

}  // namespace caravan::member
