#include "member/local_etcd.h"

#include <absl/strings/match.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/impl/codegen/client_unary_call.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/support/sync_stream.h>
#include <httplib.h>

#include "base/process.h"
#include "member/client.h"
#include "proto/etcd.pb.h"
#include "registry/records/keys.h"
#include "registry/records/validation.h"
#include "security/grpc_security.h"

namespace caravan::member {
namespace {

using google::protobuf::Message;
using grpc::internal::RpcMethod;

constexpr Duration kLook = 1s;
constexpr Duration kWrite = 10s;
constexpr Duration kElection = 3s;

std::shared_ptr<grpc::Channel> dial_socket(const std::string& socket) {
  grpc::ChannelArguments arguments = direct_channel_arguments(kMaintenance);
  arguments.SetString(GRPC_ARG_DEFAULT_AUTHORITY, "localhost");
  return grpc::CreateCustomChannel("unix:" + socket, grpc::InsecureChannelCredentials(), arguments);
}

}  // namespace

Status check_etcd_version() {
  const Result<std::string> said = output_of({"etcd", "--version"});
  if (!said.ok()) return ok();  // The start of etcd fails too, and says better why.
  const std::string line = said->substr(0, said->find('\n'));
  if (line.starts_with("etcd Version: 3.4.")) return ok();
  return error(Code::kFailedPrecondition,
               "the etcd in $PATH says '{}', but a member reads etcd's private files, and knows "
               "only those of version 3.4; install Debian 12's etcd-server and etcd-client",
               printable(line));
}

LocalEtcd::LocalEtcd(const Folder& folder, std::string token)
    : folder_(folder), channel_(dial_socket(folder.socket())), token_(std::move(token)) {}

template <typename Response>
Result<Response> LocalEtcd::call(const std::string& method, const Message& request,
                                 Duration patience) {
  grpc::ClientContext context;
  // For a read, etcd takes only a token that is of its users' very revision.
  if (method != "KV/Range") context.AddMetadata("token", token_);
  context.set_deadline(std::chrono::system_clock::now() + patience);
  const std::string path = "/etcdserverpb." + method;
  Response response;
  RETURN_IF_ERROR(from_grpc(grpc::internal::BlockingUnaryCall<Message, Message>(
      channel_.get(), {path.c_str(), RpcMethod::NORMAL_RPC}, &context, request, &response)));
  return response;
}

Status LocalEtcd::catch_up() {
  etcd::RangeRequest read;
  read.set_key(keys::unused());
  const Status status = call<Nothing>("KV/Range", read, kLook).status();
  // 0.1.0's access control refuses the read, but only once etcd has caught up.
  return absl::StrContains(status.message(), "user name is empty") ? ok() : status;
}

Status LocalEtcd::describe(View& view) {
  ASSIGN_OR_RETURN(const auto status, call<EtcdStatus>("Maintenance/Status", Nothing(), kLook));
  view.set_cluster_id(status.header().cluster_id());
  view.set_revision(status.header().revision());
  view.set_size_bytes(status.size_bytes());
  view.set_used_bytes(status.used_bytes());
  for (const std::string& alarm : status.errors()) {
    if (absl::StrContains(alarm, "NOSPACE")) view.set_full(true);
  }
  const bool led = status.leader() != 0 && catch_up().ok();
  view.set_state(led ? View::WORKING : View::NO_LEADER);
  view.set_leader(led && status.leader() == status.header().member_id());
  ASSIGN_OR_RETURN(const auto list, call<EtcdSeats>("Cluster/MemberList", Nothing(), kLook));
  *view.mutable_seats() = list.seats();
  return ok();
}

Result<Place> LocalEtcd::place() {
  ASSIGN_OR_RETURN(const auto list, call<EtcdSeats>("Cluster/MemberList", Nothing(), kLook));
  Place place;
  place.set_seats(list.seats_size());
  for (const Seat& seat : list.seats()) {
    if (seat.id() == list.header().member_id() && !seat.peer_urls().empty())
      place.set_peer_url(seat.peer_urls(0));
  }
  return place;
}

Result<Hash> LocalEtcd::hash(const HashRequest& request) {
  RETURN_IF_ERROR(catch_up());
  Result<Hash> hash = call<Hash>("Maintenance/HashKV", request, kHashing);
  if (!absl::IsOutOfRange(hash.status())) return hash;
  // An idle or a full etcd stays at the revision of its last compaction, and hashes that only when
  // it is asked for its latest.
  const Result<Hash> latest = call<Hash>("Maintenance/HashKV", HashRequest(), kHashing);
  return latest.ok() && latest->header().revision() == request.revision() ? latest : hash;
}

Status LocalEtcd::snapshot(const Sink& sink) {
  if (!catch_up().ok()) return error(Code::kUnavailable, "etcd has no leader");
  grpc::ClientContext context;
  context.AddMetadata("token", token_);
  const std::unique_ptr<grpc::ClientReader<Chunk>> reader(
      grpc::internal::ClientReaderFactory<Chunk>::Create(
          channel_.get(), {"/etcdserverpb.Maintenance/Snapshot", RpcMethod::SERVER_STREAMING},
          &context, Nothing()));
  return drain(context, *reader, sink);
}

Duration LocalEtcd::time_a_write() {
  etcd::DeleteRangeRequest erasure;
  erasure.set_key(keys::unused());
  const Instant began = Clock::now();
  return call<Nothing>("KV/DeleteRange", erasure, kLook).ok() ? Clock::now() - began : kLook;
}

Result<LocalEtcd::Syncs> LocalEtcd::syncs() {
  httplib::Client client(folder_.socket(), 80);
  client.set_address_family(AF_UNIX);
  client.set_read_timeout(kLook);
  const httplib::Result page = client.Get("/metrics", {{"Host", "etcd"}});
  const auto figure = [&](const char* suffix) -> std::optional<double> {
    const std::string name = fmt::format("\netcd_disk_wal_fsync_duration_seconds_{} ", suffix);
    const size_t at = page ? page->body.find(name) : std::string::npos;
    if (at == std::string::npos) return std::nullopt;
    return std::strtod(&page->body[at + name.size()], nullptr);
  };
  const std::optional<double> count = figure("count");
  const std::optional<double> seconds = figure("sum");
  if (!count || !seconds) return error(Code::kUnavailable, "etcd gives no metrics");
  return Syncs{static_cast<int64_t>(*count), from_seconds(*seconds)};
}

Result<LocalEtcd::Company> LocalEtcd::company() {
  ASSIGN_OR_RETURN(const auto status, call<EtcdStatus>("Maintenance/Status", Nothing(), kLook));
  ASSIGN_OR_RETURN(const auto list, call<EtcdSeats>("Cluster/MemberList", Nothing(), kLook));
  Company company{.leads = status.leader() == status.header().member_id()};
  for (const Seat& seat : list.seats()) {
    if (seat.id() != status.header().member_id() && !seat.client_urls().empty())
      company.others.push_back(seat);
  }
  return company;
}

Status LocalEtcd::move_lead_to(const Seat& seat) {
  EtcdMoveLead request;
  request.set_target(seat.id());
  return call<Nothing>("Maintenance/MoveLeader", request, kElection).status();
}

Result<uint64_t> LocalEtcd::cluster_id() {
  ASSIGN_OR_RETURN(const auto status, call<EtcdStatus>("Maintenance/Status", Nothing(), kLook));
  return status.header().cluster_id();
}

Status LocalEtcd::make_room_if_full() {
  ASSIGN_OR_RETURN(const auto status, call<EtcdStatus>("Maintenance/Status", Nothing(), kLook));
  if (status.errors().empty()) return ok();
  RETURN_IF_ERROR(compact(status.header().revision()));
  RETURN_IF_ERROR(defragment());
  return clear_full_alarm();
}

Status LocalEtcd::mark_restored() {
  etcd::PutRequest mark;
  mark.set_key(keys::restored());
  return call<Nothing>("KV/Put", mark, kWrite).status();
}

Status LocalEtcd::add_seat(const Seat& seat) {
  EtcdAddSeat request;
  *request.mutable_peer_urls() = seat.peer_urls();
  return call<Nothing>("Cluster/MemberAdd", request, kWrite).status();
}

Status LocalEtcd::remove_seat(const Seat& seat) {
  Seat request;
  request.set_id(seat.id());
  return call<Nothing>("Cluster/MemberRemove", request, kWrite).status();
}

Status LocalEtcd::compact(int64_t revision) {
  EtcdCompaction request;
  request.set_revision(revision);
  request.set_physical(true);
  const Status status = call<Nothing>("KV/Compact", request, kMaintenance).status();
  return absl::IsOutOfRange(status) ? ok() : status;  // It has been compacted further.
}

Status LocalEtcd::defragment() {
  // This drops nothing, but waits for a compaction that another member has ordered to end here.
  RETURN_IF_ERROR(compact(1));
  const bool was_copy = folder_.has_copy();
  Status done = call<Nothing>("Maintenance/Defragment", Nothing(), kMaintenance).status();
  // The file is new, but what it holds is the member's own.
  if (!was_copy) folder_.note_witness(folder_.database_id()).IgnoreError();
  return done;
}

Status LocalEtcd::clear_full_alarm() {
  EtcdAlarmRequest request;
  ASSIGN_OR_RETURN(const auto raised, call<EtcdAlarms>("Maintenance/Alarm", request, kWrite));
  request.set_action(EtcdAlarmRequest::DEACTIVATE);
  request.set_alarm(NO_SPACE);
  for (const EtcdAlarms::Raised& alarm : raised.alarms()) {
    request.set_member_id(alarm.member_id());
    RETURN_IF_ERROR(call<Nothing>("Maintenance/Alarm", request, kWrite).status());
  }
  return ok();
}

}  // namespace caravan::member
