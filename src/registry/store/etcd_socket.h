#pragma once

// A member's own etcd, which listens on a Unix socket, in plain text.

#include <google/protobuf/message.h>
#include <grpcpp/channel.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <stop_token>
#include <string>

#include "base/clock.h"
#include "registry/store/key_history.h"
#include "registry/store/read_batches.h"
#include "registry/store/store.h"
#include "registry/store/write_batches.h"

namespace caravan {

// Each call is tried once. It fails with INVALID_ARGUMENT if it can never succeed, with
// RESOURCE_EXHAUSTED if etcd is full, with `awaits_upgrade` while its own access control is on, and
// otherwise with UNAVAILABLE, within about `kPatience`.
class EtcdSocket final : public Store {
 public:
  // Less than a client's, so that the client learns the cause.
  static constexpr Duration kPatience = 3s;

  explicit EtcdSocket(const std::filesystem::path& socket);

  Result<Reply> transact(const Transaction& transaction) override;
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override;
  Result<bool> renew_lease(LeaseId lease) override;
  Status revoke_lease(LeaseId lease) override;

  // For the catalogue. These take as long as they need, unless they are stopped.
  struct Everything {
    Revision revision = Revision::kNone;
    std::vector<Change> keys;
  };
  Result<Everything> read_everything(const std::stop_token& stop);
  Status check_uncompacted(Revision revision, const std::stop_token& stop);

  uint64_t transactions() const { return transactions_; }  // That it has sent.
  uint64_t log_entries() const { return log_entries_; }    // Those of them that went by the log.

  // Turns etcd's own access control off, if it is on and `vet` accepts etcd's list of revocations.
  // etcd must have been started with `token_flag(key_file)`, for a file of random letters that only
  // this member can read.
  Status unlock(const std::filesystem::path& key_file,
                const std::function<Status(const std::string& revocations)>& vet);
  static std::string token_flag(const std::filesystem::path& key_file);
  static std::string administrators_token(const std::string& key);

  // For etcd's other services.
  const std::shared_ptr<grpc::Channel>& channel() const { return channel_; }

 private:
  Result<Reply> send(const Transaction& transaction) { return send_with("", transaction); }
  Result<Reply> send_with(const std::string& token, const Transaction& transaction);
  Result<std::vector<Reply>> send_each(const std::vector<const Transaction*>& transactions);
  // etcd's NOT_FOUND comes through too.
  Status call(const char* method, const google::protobuf::Message& request,
              google::protobuf::Message& response, const std::string& token = "");

  const std::shared_ptr<grpc::Channel> channel_;
  std::atomic<uint64_t> transactions_ = 0;
  std::atomic<uint64_t> log_entries_ = 0;
  // Plain reads, such as the one before a commit, do not wait for the log.
  ReadBatches plain_{std::bind_front(&EtcdSocket::send, this), kPatience / 10};
  ReadBatches ordered_{std::bind_front(&EtcdSocket::send, this), kPatience / 10};
  WriteBatches writes_{std::bind_front(&EtcdSocket::send_each, this), kPatience / 30};
};

}  // namespace caravan
