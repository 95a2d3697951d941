// Each order that an operator gives through the registry meets each mishap at each of its writes,
// and another operator gives the contrary order meanwhile. That one must stand.

#include <random>

#include "base/ids.h"
#include "control/client/vms.h"
#include "control/placement/rule_store.h"
#include "control/roll/cordon.h"
#include "control/roll/launch.h"
#include "control/roll/roll.h"
#include "control/roll/roll_store.h"
#include "registry/records/host_removal.h"
#include "registry/records/keys.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

enum class Mishap {
  kReplyIsLost,   // The request is then sent again.
  kNoReplyComes,  // It has been carried out, and the call fails.
  kComesLate,     // The call fails, and the request arrives after the contrary order.
};

// The way to the registry. It also keeps a copy of every write, to deliver at the very end.
class BadWay final : public Store {
 public:
  BadWay(Store& store, Mishap mishap, size_t at_write, std::function<void()> meanwhile)
      : store_(store), mishap_(mishap), at_write_(at_write), meanwhile_(std::move(meanwhile)) {}

  bool has_struck() const { return copies_.size() > at_write_; }
  void deliver_copies(uint64_t seed) {
    std::shuffle(copies_.begin(), copies_.end(), std::mt19937_64(seed));
    for (const Transaction& copy : copies_) must(store_.transact(copy));
  }

  Result<Reply> transact(const Transaction& transaction) override {
    const bool is_event =
        !transaction.writes.empty() && transaction.writes[0].key.starts_with(keys::events());
    if (!transaction.has_writes() || is_event) return store_.transact(transaction);
    copies_.push_back(transaction);
    if (copies_.size() != at_write_ + 1) return store_.transact(transaction);
    if (mishap_ != Mishap::kComesLate) must(store_.transact(transaction));
    meanwhile_();
    if (mishap_ == Mishap::kReplyIsLost) return store_.transact(transaction);
    return error(Code::kUnavailable, "no answer");
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return store_.grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return store_.renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_.revoke_lease(lease); }

 private:
  Store& store_;
  const Mishap mishap_;
  const size_t at_write_;
  const std::function<void()> meanwhile_;
  std::vector<Transaction> copies_;
};

using Order = std::function<Status(const Client&)>;

records::Vm the_vm(uint64_t uid = 1) { return group_on({"a"}, 1, "vm", uid)[0]; }

Order label(const LabelChange& change) {
  return [=](const Client& client) {
    RETURN_IF_ERROR(change_labels(client.store(), the_vm(), change));
    return put_in_force(client.store());
  };
}

Order create_rule(const std::string& name) {
  return [=](const Client& client) {
    api::Rule rule;
    rule.set_name(name);
    RETURN_IF_ERROR(add_rule(client.store(), rule));
    return put_in_force(client.store());
  };
}

Order remove_rule(const std::string& name) {
  return [=](const Client& client) { return delete_rule(client.store(), name); };
}

Order cordon(const std::string& host) {
  return [=](const Client& client) { return take_cordon(client, host); };
}

Order uncordon(const std::string& host) {
  return [=](const Client& client) { return client.registry().uncordon(host); };
}

Order pick(const std::string& digest) {
  return
      [=](const Client& client) { return client.registry().pick_template("t", digest).status(); };
}

Order roll_of(const std::string& host) {
  return [=](const Client& client) {
    api::RollOptions options;
    (*options.mutable_selector())["site"] = host;
    options.set_max_parallel(1);
    options.set_max_unavailable(1);
    Fleet fleet;
    fleet[host].set_name(host);
    *fleet[host].mutable_labels() = options.selector();
    return start_roll(client, must(make_roll("r-" + host, options, fleet, 1))).status();
  };
}

Order steer(const std::function<Status(api::Roll&)>& change, const std::string& id = "r-a") {
  return [=](const Client& client) { return change_roll(client, id, change).status(); };
}

Status pause(api::Roll& roll) { return pause_roll(roll, "ada"); }
Status cancel(api::Roll& roll) { return cancel_roll(roll, "ada"); }
Status retry(api::Roll& roll) { return retry_hosts(roll, {"a"}, 1); }
Status accept(api::Roll& roll) { return accept_hosts(roll, {"a"}); }

// These two are a runner's.
Status fail_host(api::Roll& roll) {
  roll.mutable_hosts(0)->set_step(api::RollHost::FAILED);
  return ok();
}
Status end_cancelled(api::Roll& roll) {
  roll.set_state(api::Roll::CANCELLED);
  return ok();
}

Result<Incarnation> join(const Client& client, const std::string& host) {
  return client.registry().register_host(host_at(host, "127.0.0.1:1"));
}

Status delete_vm(const Client& client) {
  const records::Vm vm = the_vm();
  return client.registry().tombstone_unless_moving({&vm, 1}, {}, {}).status();
}

Status return_with_a_namesake(const Client& client) {
  ASSIGN_OR_RETURN(const Incarnation a, join(client, "a"));
  const records::Vm vm = the_vm(2);
  return client.registry().add_vms(a, {&vm, 1});
}

Status delete_host_a(const Client& client) {
  ASSIGN_OR_RETURN(const Store::Reply now, client.store().transact({}));
  return remove_host(client.store(), {.host = "a", .since = now.revision, .vms = {the_vm()}})
      .status();
}

// Host a is down, has a VM, and has failed in roll r-a. Host b is cordoned, there is a rule "old",
// and b and c have different templates of one name.
void populate(const Client& client) {
  const Incarnation a = must(join(client, "a"));
  const records::Vm vm = the_vm();
  must(client.registry().add_vms(a, {&vm, 1}));
  must(client.registry().sign_off(a));
  for (const std::string host : {"b", "c"}) {
    records::Holding holding;
    holding.set_name("t");
    records::Template& copy = *holding.add_copies();
    copy.set_name("t");
    copy.set_digest(host);
    copy.set_pages(1);
    must(client.registry().report_template(must(join(client, host)), holding));
  }
  for (const Order& order :
       {cordon("b"), create_rule("old"), label({{{"old", "1"}}}), roll_of("a"), steer(fail_host)})
    must(order(client));
}

struct Case {
  std::string name;
  Order order;
  Order contrary;
};

std::vector<Case> cases() {
  return {{"VmLabel", label({{{"new", "1"}}}), label({.removed = {"new"}})},
          {"VmLabelRemove", label({.removed = {"old"}}), label({{{"old", "1"}}})},
          {"VmDeleteForce", delete_vm, return_with_a_namesake},
          {"RuleCreate", create_rule("new"), remove_rule("new")},
          {"RuleDelete", remove_rule("old"), create_rule("old")},
          {"HostCordon", cordon("c"), uncordon("c")},
          {"HostUncordon", uncordon("b"), cordon("b")},
          {"HostDelete", delete_host_a, return_with_a_namesake},
          {"TemplatePick", pick("b"), pick("c")},
          {"FleetRoll", roll_of("b"), steer(end_cancelled, "r-b")},
          {"FleetPause", steer(pause), steer(resume_roll)},
          {"FleetResume", steer(resume_roll), steer(pause)},
          {"FleetCancel", steer(cancel), steer(end_cancelled)},
          {"FleetRetry", steer(retry), steer(fail_host)},
          {"FleetAccept", steer(accept), steer(fail_host)}};
}

// A new edition only makes commands read the rules again.
std::map<std::string, std::string> contents_of(Store& store) {
  std::map<std::string, std::string> contents;
  for (const auto& [key, entry] : must(store.read({KeyRange::under(keys::all())})).entries)
    contents[key] = entry.value;
  contents.erase(keys::proviso("edition"));
  return contents;
}

// False if the order makes no such write.
bool try_order(const Case& tried, Mishap mishap, size_t at_write, uint64_t seed) {
  SCOPED_TRACE(fmt::format("mishap {} at write {}, seed {}", raw(mishap), at_write, seed));
  const auto store = std::make_shared<MemoryStore>();
  const Client other(with_receipts(store), nullptr);
  populate(other);
  std::map<std::string, std::string> after_contrary;
  const auto way = std::make_shared<BadWay>(*store, mishap, at_write, [&] {
    if (mishap == Mishap::kComesLate) must(tried.order(other));
    must(tried.contrary(other));
    after_contrary = contents_of(*store);
  });
  const Status outcome = tried.order(Client(with_receipts(way), nullptr));
  if (mishap == Mishap::kReplyIsLost || !way->has_struck()) {
    EXPECT_EQ(outcome, ok());
  } else {
    EXPECT_THAT(outcome, FailsWith(Code::kUnavailable, "may have"));
  }
  if (!way->has_struck()) return false;
  way->deliver_copies(seed);
  EXPECT_EQ(contents_of(*store), after_contrary);
  return true;
}

using Orders = testing::TestWithParam<Case>;
INSTANTIATE_TEST_SUITE_P(, Orders, testing::ValuesIn(cases()),
                         [](const auto& each) { return each.param.name; });

std::ostream& operator<<(std::ostream& out, const Case& tried) { return out << tried.name; }

TEST_P(Orders, ActAtMostOnceAndNeverAfterALaterOne) {
  for (const Mishap mishap : {Mishap::kReplyIsLost, Mishap::kNoReplyComes, Mishap::kComesLate}) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      size_t writes = 0;
      while (try_order(GetParam(), mishap, writes, seed)) ++writes;
      EXPECT_GT(writes, 0);
    }
  }
}

}  // namespace
}  // namespace caravan
