#include "registry/arbiter.h"

#include <deque>

#include "registry/host_registry.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

// Move local-1 from a to b has leave.
class Arbiters : public testing::Test {
 protected:
  Arbiters() {
    restart();
    must(a_.open_migration(move_));
    must(a_.record_leave("local-1", 0));
  }

  void restart() {
    arbiter_.emplace(disk_, [this](const Arbiter::Keys& keys) {
      if (disk_full_) return error(Code::kResourceExhausted, "cannot write");
      disk_ = keys;
      return ok();
    });
  }

  HostRegistry& agent(const std::string& host, uint64_t incarnation = Arbiter::kFirstIncarnation) {
    return agents_.emplace_back(host, [this, incarnation](calls::Request request) {
      request.set_incarnation(incarnation);
      return arbiter_->answer(request.host(), request);
    });
  }

  const std::vector<records::Vm> vms_ = group_on({"a"}, 2);
  const records::Migration move_ = move_of(vms_, "local-1", {"b"});
  Arbiter::Keys disk_ = Arbiter::keys_for(move_, "192.0.2.1:8900", "192.0.2.2:8900");
  bool disk_full_ = false;
  std::optional<Arbiter> arbiter_;
  std::deque<HostRegistry> agents_;
  HostRegistry& a_ = agent("a");
  HostRegistry& b_ = agent("b");
};

TEST_F(Arbiters, ACommitOutlivesARestart) {
  EXPECT_EQ(must(b_.settle_doubt("local-1", Outcome::kCommit)), Outcome::kCommit);
  restart();
  EXPECT_EQ(must(a_.settle_doubt("local-1", Outcome::kAbort)), Outcome::kCommit);
}

TEST_F(Arbiters, NobodyHearsOfWhatIsNotOnDisk) {
  disk_full_ = true;
  EXPECT_EQ(b_.settle_doubt("local-1", Outcome::kCommit).status().code(), Code::kUnavailable);
  EXPECT_EQ(a_.migration("local-1").status().code(), Code::kUnavailable);
  disk_full_ = false;
  restart();
  EXPECT_EQ(must(a_.settle_doubt("local-1", Outcome::kAbort)), Outcome::kAbort);
}

TEST_F(Arbiters, OneThatHasLostItsKeysNeverSaysAbort) {
  disk_.clear();
  restart();
  EXPECT_FALSE(a_.open_migration(move_).ok());
  must(a_.close_migration(move_.status(), /*overwrite=*/true));
  EXPECT_EQ(a_.settle_doubt("local-1", Outcome::kAbort).status().code(), Code::kDataLoss);
  EXPECT_EQ(a_.settle_attempt("local-1", Outcome::kAbort, 0).status().code(), Code::kDataLoss);
}

TEST_F(Arbiters, ALaterAgentShutsTheLastOneOut) {
  must(agent("a", 2).open_ids());
  restart();
  EXPECT_EQ(a_.concede("local-1").status().code(), Code::kAborted);
  EXPECT_EQ(must(b_.host("a")).record.incarnation(), 2);
}

TEST_F(Arbiters, ItAnswersOnlyItsEndsAndOnlyForItsMove) {
  EXPECT_EQ(agent("c").settle_doubt("local-1", Outcome::kAbort).status().code(),
            Code::kPermissionDenied);
  EXPECT_EQ(a_.tombstone_vms(vms_).code(), Code::kInvalidArgument);
}

}  // namespace
}  // namespace caravan
