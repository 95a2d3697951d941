#include "registry/store/etcd_socket.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/impl/codegen/client_unary_call.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/impl/rpc_method.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "base/file.h"
#include "base/ids.h"
#include "proto/etcd.pb.h"
#include "registry/records/keys.h"
#include "registry/store/etcd_watch.h"
#include "registry/upgrade/format.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

using google::protobuf::Message;

// etcd hangs up on clients that ping more often than every 5 s.
constexpr Duration kPingInterval = 10s;

template <typename Request>
void set_range(Request& request, const KeyRange& range) {
  request.set_key(range.begin);
  if (range.end != KeyRange::only(range.begin).end) request.set_range_end(range.end);
}

void encode(const Condition& condition, etcd::Compare& compare) {
  set_range(compare, condition.range);
  if (condition.value) {
    compare.set_target(etcd::Compare::VALUE);
    compare.set_relation(etcd::Compare::EQUAL);
    compare.set_value(*condition.value);
  } else {
    compare.set_target(etcd::Compare::MOD);
    compare.set_relation(etcd::Compare::LESS);
    compare.set_mod_revision(raw(condition.revision) + 1);
  }
}

void encode(const Write& write, etcd::RequestOp& operation) {
  if (!write.value) return operation.mutable_delete_range()->set_key(write.key);
  etcd::PutRequest& put = *operation.mutable_put();
  put.set_key(write.key);
  put.set_value(*write.value);
  put.set_lease(raw(write.lease));
}

void encode(const Read& read, etcd::RequestOp& operation) {
  etcd::RangeRequest& range = *operation.mutable_range();
  set_range(range, read.range);
  range.set_limit(static_cast<int64_t>(read.limit));
  range.set_revision(raw(read.revision));
}

void encode(const Transaction& transaction, etcd::TxnRequest& request) {
  for (const Condition& condition : transaction.conditions) {
    encode(condition, *request.add_compare());
  }
  if (transaction.ordered) encode(Write::erase(keys::unused()), *request.add_success());
  for (const Write& write : transaction.writes) encode(write, *request.add_success());
  for (const Transaction& part : transaction.parts) {
    encode(part, *request.add_success()->mutable_txn());
  }
  for (const Read& read : transaction.reads) {
    encode(read, *request.add_success());
    if (!transaction.conditions.empty()) encode(read, *request.add_failure());
  }
}

void collect(const etcd::TxnResponse& response, Snapshot& snapshot) {
  for (const etcd::ResponseOp& result : response.responses()) {
    if (result.has_txn()) collect(result.txn(), snapshot);
    for (const etcd::KeyValue& found : result.range().kvs()) {
      snapshot.entries[found.key()] = {found.value(), LeaseId{found.lease()}};
    }
  }
}

Status explain(const grpc::Status& status) {
  const std::string& message = status.error_message();
  if (absl::StrContains(message, "user name is empty")) return awaits_upgrade();
  if (absl::StrContains(message, "database space exceeded")) {
    return error(
        Code::kResourceExhausted,
        "etcd is full (database space exceeded), and takes no writes; see `caravan etcd status`");
  }
  switch (status.error_code()) {
    case grpc::OK:
    case grpc::NOT_FOUND:
    case grpc::INVALID_ARGUMENT:
      return from_grpc(status);
    case grpc::DEADLINE_EXCEEDED:
      return error(Code::kUnavailable, "a member's etcd gave no reply");
    default:
      if (message.starts_with("etcdserver:")) return Status(Code::kUnavailable, message);
      return error(Code::kUnavailable, "a member cannot reach its etcd: {}", message);
  }
}

grpc::Status read_range(grpc::Channel& channel, const etcd::RangeRequest& request,
                        etcd::RangeResponse& response, const std::stop_token& stop) {
  grpc::ClientContext context;
  const std::stop_callback cancel(stop, [&] { context.TryCancel(); });
  return grpc::internal::BlockingUnaryCall<Message, Message>(
      &channel, {"/etcdserverpb.KV/Range", grpc::internal::RpcMethod::NORMAL_RPC}, &context,
      request, &response);
}

etcd::LeaseRequest naming(LeaseId lease) {
  etcd::LeaseRequest request;
  request.set_id(raw(lease));
  return request;
}

}  // namespace

EtcdSocket::EtcdSocket(const std::filesystem::path& socket)
    : channel_(grpc::CreateCustomChannel("unix:" + socket.string(),
                                         grpc::InsecureChannelCredentials(),
                                         direct_channel_arguments(kPingInterval))) {}

Result<Store::Reply> EtcdSocket::transact(const Transaction& transaction) {
  if (transaction.has_writes()) return writes_.write(transaction);
  if (!ReadBatches::takes(transaction)) return send(transaction);
  return (transaction.ordered ? ordered_ : plain_).read(transaction);
}

Result<Store::Reply> EtcdSocket::send_with(const std::string& token,
                                           const Transaction& transaction) {
  etcd::TxnRequest request;
  encode(transaction, request);
  // etcd would answer one without operations from this member's copy, however stale that is.
  if (request.success().empty())
    encode(Read{KeyRange::only(keys::unused())}, *request.add_success());
  ++transactions_;
  if (transaction.ordered || !transaction.writes.empty() || !transaction.parts.empty())
    ++log_entries_;
  etcd::TxnResponse response;
  const Status status = call("/etcdserverpb.KV/Txn", request, response, token);
  if (absl::IsNotFound(status))
    return error(Code::kUnavailable, "etcd was so slow that a new lease ended before its use");
  RETURN_IF_ERROR(status);
  Reply reply;
  reply.revision = Revision{response.header().revision()};
  reply.applied = response.succeeded();
  collect(response, reply);
  return reply;
}

Result<std::vector<Store::Reply>> EtcdSocket::send_each(
    const std::vector<const Transaction*>& transactions) {
  std::vector<Reply> replies(transactions.size());
  if (transactions.size() == 1) {
    ASSIGN_OR_RETURN(replies.front(), send(*transactions.front()));
    return replies;
  }
  etcd::TxnRequest request;
  for (const Transaction* const each : transactions)
    encode(*each, *request.add_success()->mutable_txn());
  // This is never carried out. Without it etcd would take the batch even while it is full, since it
  // does not look into the parts.
  encode(Write{keys::unused(), ""}, *request.add_failure());
  ++transactions_;
  ++log_entries_;
  etcd::TxnResponse response;
  RETURN_IF_ERROR(call("/etcdserverpb.KV/Txn", request, response));
  CHECK(response.responses_size() == std::ssize(replies));
  for (int i = 0; i < response.responses_size(); ++i) {
    replies[i].revision = Revision{response.header().revision()};
    replies[i].applied = response.responses(i).txn().succeeded();
    collect(response.responses(i).txn(), replies[i]);
  }
  return replies;
}

Result<LeaseId> EtcdSocket::grant_lease(std::chrono::seconds ttl) {
  etcd::LeaseGrantRequest request;
  request.set_ttl_s(ttl.count());
  etcd::LeaseResponse response;
  RETURN_IF_ERROR(call("/etcdserverpb.Lease/LeaseGrant", request, response));
  return LeaseId{response.id()};
}

// To etcd this is a stream, but a stream of one message each way is the same on the wire.
Result<bool> EtcdSocket::renew_lease(LeaseId lease) {
  etcd::LeaseResponse response;
  RETURN_IF_ERROR(call("/etcdserverpb.Lease/LeaseKeepAlive", naming(lease), response));
  return response.ttl_s() > 0;
}

Status EtcdSocket::revoke_lease(LeaseId lease) {
  etcd::LeaseResponse response;
  const Status status = call("/etcdserverpb.Lease/LeaseRevoke", naming(lease), response);
  return absl::IsNotFound(status) ? ok() : status;
}

// For each page, etcd 3.4 walks all the rest of the range. So pages are as long as their bytes
// allow.
Result<EtcdSocket::Everything> EtcdSocket::read_everything(const std::stop_token& stop) {
  constexpr int64_t kMostKeys = 100'000;
  constexpr int64_t kBytes = 16 << 20;
  etcd::RangeRequest request;
  request.set_key(std::string(1, '\0'));
  request.set_range_end(std::string(1, '\0'));
  request.set_limit(kPageKeys);
  Everything all;
  while (true) {
    etcd::RangeResponse page;
    const grpc::Status status = read_range(*channel_, request, page, stop);
    if (status.error_code() == grpc::RESOURCE_EXHAUSTED && request.limit() > 1) {
      request.set_limit(request.limit() / 2);
      continue;
    }
    RETURN_IF_ERROR(explain(status));
    if (request.revision() == 0) request.set_revision(page.header().revision());
    all.revision = Revision{request.revision()};
    const auto bytes = static_cast<int64_t>(page.ByteSizeLong());
    for (etcd::KeyValue& found : *page.mutable_kvs()) all.keys.push_back(change_of(found));
    if (!page.more()) return all;
    request.set_key(all.keys.back().write.key + '\0');
    request.set_limit(std::clamp<int64_t>(request.limit() * kBytes / bytes, 1, kMostKeys));
  }
}

Status EtcdSocket::check_uncompacted(Revision revision, const std::stop_token& stop) {
  etcd::RangeRequest request;
  request.set_key(keys::unused());
  request.set_revision(raw(revision));
  request.set_serializable(true);
  etcd::RangeResponse nothing;
  return explain(read_range(*channel_, request, nothing, stop));
}

std::string EtcdSocket::token_flag(const std::filesystem::path& key_file) {
  return "--auth-token=jwt,sign-method=HS256,priv-key=" + key_file.string();
}

// A JSON web token that names etcd's administrator. That user has no password, and the socket
// carries no certificate. The revision is one that etcd's table of users has not reached.
std::string EtcdSocket::administrators_token(const std::string& key) {
  const std::string text =
      absl::WebSafeBase64Escape(R"({"alg":"HS256","typ":"JWT"})") + "." +
      absl::WebSafeBase64Escape(R"({"username":"root","revision":1000000000000})");
  std::array<unsigned char, 32> mac{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), mac.data(), nullptr);
  return text + "." + absl::WebSafeBase64Escape(std::string(mac.begin(), mac.end()));
}

Status EtcdSocket::unlock(const std::filesystem::path& key_file,
                          const std::function<Status(const std::string&)>& vet) {
  ASSIGN_OR_RETURN(const std::string key, read_file(key_file, 4096));
  const std::string token = administrators_token(key);
  // etcd takes that token only for a read that goes through its log.
  ASSIGN_OR_RETURN(
      const Reply found,
      send_with(token, {.reads = {{KeyRange::only(keys::revocations())}}, .ordered = true}));
  RETURN_IF_ERROR(vet(found.value_of(keys::revocations())));
  etcd::Empty nothing;
  return call("/etcdserverpb.Auth/AuthDisable", etcd::Empty(), nothing, token);
}

Status EtcdSocket::call(const char* method, const Message& request, Message& response,
                        const std::string& token) {
  grpc::ClientContext context;
  context.set_deadline(to_deadline(Clock::now() + kPatience));
  context.AddMetadata("hasleader", "true");  // A member that is cut off then refuses at once.
  if (!token.empty()) context.AddMetadata("token", token);
  return explain(grpc::internal::BlockingUnaryCall(channel_.get(),
                                                   {method, grpc::internal::RpcMethod::NORMAL_RPC},
                                                   &context, request, &response));
}

}  // namespace caravan
