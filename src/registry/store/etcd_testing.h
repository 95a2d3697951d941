#pragma once

// For tests only: a real etcd cluster, with a registry in this process before each member.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <string>
#include <vector>

#include "base/socket.h"
#include "registry/calls/server.h"
#include "registry/store/catalogue.h"
#include "registry/store/etcd_store.h"
#include "registry/store/memory_store.h"
#include "security/testing.h"
#include "security/x509.h"

namespace caravan {

class TestEtcd {
 public:
  // With an authority it speaks TLS, and demands a client certificate. Returns once it serves.
  explicit TestEtcd(size_t size = 1, const TestAuthority* authority = nullptr) : members_(size) {
    std::vector<std::string> peers;
    for (size_t i = 0; i < size; ++i) {
      members_[i].peer_url = reserve_url();
      peers.push_back(fmt::format("m{}={}", i, members_[i].peer_url));
    }
    std::vector<std::string> flags = {fmt::format("--initial-cluster={}", fmt::join(peers, ","))};
    for (size_t i = 0; i < size; ++i) start(i, flags);
    for (size_t i = 0; i < size; ++i)
      serve(i, authority != nullptr ? authority->of_member() : nullptr);

    if (authority != nullptr) security_ = authority->of_operator();
    for (const Member& member : members_) {
      const auto store = must(connect_to_etcd(member.url, security_));
      must(patiently([&] { return store->transact({.ordered = true}).status(); }));
    }
  }
  TestEtcd(const TestEtcd&) = delete;

  ~TestEtcd() {
    for (const Member& member : members_) ::kill(member.pid, SIGKILL);
    for (const Member& member : members_) ::waitpid(member.pid, nullptr, 0);
  }

  // Tries again while etcd is unavailable, for up to a minute.
  template <typename Call>
  static Status patiently(Call call) {
    const Instant deadline = Clock::now() + 60s;
    Status status = call();
    while (absl::IsUnavailable(status) && Clock::now() < deadline) status = call();
    return status;
  }

  // Those of all members, starting with `first`.
  std::string urls(size_t first = 0) const {
    std::string urls = members_[first].url;
    for (size_t i = 1; i < members_.size(); ++i) {
      urls += "," + members_[(first + i) % members_.size()].url;
    }
    return urls;
  }

  std::shared_ptr<Store> connect(size_t first = 0) const {
    return must(connect_to_etcd(urls(first), security_));
  }

  std::shared_ptr<EtcdSocket> socket(size_t member) const {
    return std::make_shared<EtcdSocket>(folder_.path() / fmt::format("m{}:0", member));
  }

  // To its etcd alone.
  void signal(size_t member, int signal) const {
    const pid_t pid = members_[member].pid;
    siginfo_t ignored{};
    CHECK(::kill(pid, signal) == 0);
    if (signal != SIGCONT) ::waitid(P_PID, pid, &ignored, WEXITED | WSTOPPED | WNOWAIT);
  }

  // The member that has won the latest election, by its own log.
  size_t leader() const {
    const std::string kWon = "became leader at term ";
    std::pair<int, size_t> latest;
    for (size_t i = 0; i < members_.size(); ++i) {
      std::ifstream log(log_path(i));
      for (std::string line; std::getline(log, line);) {
        if (const size_t at = line.find(kWon); at != std::string::npos) {
          latest = std::max(latest, {std::stoi(line.substr(at + kWon.size())), i});
        }
      }
    }
    CHECK(latest.first > 0);
    return latest.second;
  }

 private:
  struct Member {
    std::string url;
    std::string peer_url;
    pid_t pid = 0;
    std::unique_ptr<RegistryServer> registry;
  };

  // A socket that is bound but not listening keeps the port from being handed to anyone else, and
  // still lets etcd listen on it.
  std::string reserve_url() {
    const Fd& socket = ports_.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int on = 1;
    const sockaddr_in any{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    CHECK(::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0);
    CHECK(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any) == 0);
    return "http://" + Endpoint::of_socket(socket).to_string();
  }

  void serve(size_t index, const Security& identity) {
    Member& member = members_[index];
    const auto copy = std::make_shared<Catalogue>(socket(index));
    member.registry = std::make_unique<RegistryServer>(
        copy, identity, MemberHooks{.store_for_call = [copy] { return copy->for_one_call(); }});
    must(member.registry->listen(must(Endpoint::parse("127.0.0.1:0"))));
    member.url = (identity ? "https://" : "http://") + member.registry->address().to_string();
  }

  std::string log_path(size_t member) const {
    return folder_.path() / fmt::format("m{}.log", member);
  }

  void start(size_t index, std::vector<std::string> command) {
    Member& member = members_[index];
    const std::string name = fmt::format("m{}", index);
    const std::string url = fmt::format("unix://{}:0", name);
    command.insert(command.begin(), {"etcd", "--name", name, "--data-dir", folder_.path() / name,
                                     "--listen-client-urls", url, "--advertise-client-urls", url,
                                     "--listen-peer-urls", member.peer_url,
                                     "--initial-advertise-peer-urls", member.peer_url});
    std::vector<char*> arguments(command.size() + 1);
    std::ranges::transform(command, arguments.begin(), [](auto& word) { return word.data(); });
    const Fd log = must(open_file(log_path(index), O_WRONLY | O_CREAT));

    member.pid = ::fork();
    CHECK(member.pid >= 0);
    if (member.pid != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);  // Even if the test crashes.
    ::dup2(log.get(), STDOUT_FILENO);
    ::dup2(log.get(), STDERR_FILENO);
    if (::chdir(folder_.path().c_str()) == 0) ::execvp(arguments[0], arguments.data());
    ::_exit(127);
  }

  ScratchFolder folder_;
  Security security_;
  std::vector<Fd> ports_;
  std::vector<Member> members_;
};

// A fixture for tests that must hold for MemoryStore and for etcd alike.
enum class Backend { kMemory, kEtcd };

class StoreFixture : public testing::TestWithParam<Backend> {
 public:
  static std::string name_of(const testing::TestParamInfo<Backend>& info) {
    return info.param == Backend::kMemory ? "Memory" : "Etcd";
  }

 protected:
  std::unique_ptr<TestEtcd> etcd_ =
      GetParam() == Backend::kEtcd ? std::make_unique<TestEtcd>() : nullptr;
  std::shared_ptr<MemoryStore> memory_ = std::make_shared<MemoryStore>();
  std::shared_ptr<Store> store_ = etcd_ ? etcd_->connect() : memory_;
};

#define ON_BOTH_STORES(suite)                                                          \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::Values(Backend::kMemory, Backend::kEtcd), \
                           StoreFixture::name_of)

}  // namespace caravan
