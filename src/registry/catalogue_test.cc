#include "registry/catalogue.h"

#include "registry/keys.h"
#include "registry/listing.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using store::Query;
using testing::ElementsAre;
using testing::IsEmpty;

class CatalogueTest : public RegistryFixture {
 protected:
  // It also holds the catalogue that has followed every change to one that is read afresh.
  std::vector<std::string> vms(Query query = {}) {
    query.set_of(Query::VMS);
    const store::Page page = must(catalogue_.list(query));
    EXPECT_EQ(page.DebugString(), must(Catalogue(*store_).list(query)).DebugString());
    std::vector<std::string> places;
    for (const records::Vm& vm : page.vms()) places.push_back(vm.name() + "@" + vm.host());
    return places;
  }

  records::Vm add(const Incarnation& host, const std::string& name, uint64_t uid = 1) {
    records::Vm vm = group_on(host, 1).front();
    vm.set_name(name);
    vm.set_uid(uid);
    must(registry_.add_vms(host, {&vm, 1}));
    return vm;
  }

  Incarnation join(const std::string& name, const std::map<std::string, std::string>& labels) {
    records::Host host = host_at(name, "192.0.2.1:1");
    host.mutable_labels()->insert(labels.begin(), labels.end());
    return must(registry_.register_host(host));
  }

  std::vector<std::string> hosts(const Query& query) {
    std::vector<std::string> names;
    for (const HostEntry& host : must(find_hosts(*store_, query)))
      names.push_back(host.record.name());
    return names;
  }

  Catalogue catalogue_{*store_};
};
ON_BOTH_STORES(CatalogueTest);

TEST_P(CatalogueTest, GivesTheTrueOwnerAtEveryStepOfAMove) {
  Query on_b;
  on_b.set_owner("b");
  EXPECT_THAT(vms(), IsEmpty());
  const records::Migration move = move_of(std::vector{add(a_, "web")}, "m1", b_);
  const records::Vm db = add(a_, "db");
  must(registry_.open_migration(a_, move));
  EXPECT_THAT(vms(), ElementsAre("db@a", "web@a"));
  must(registry_.commit(b_, move, 0));
  EXPECT_THAT(vms(), ElementsAre("db@a", "web@b"));
  EXPECT_THAT(vms(on_b), ElementsAre("web@b"));
  must(registry_.transfer_ownership(move));
  must(registry_.remove_vms({&db, 1}));
  EXPECT_THAT(vms(), ElementsAre("web@b"));
  must(store_->transact({.writes = {{keys::vm("web"), "\xff"}}}));
  EXPECT_THAT(vms(), IsEmpty());
}

TEST_P(CatalogueTest, ANamesakeDoesNotInheritLabels) {
  Query query;
  (*query.mutable_labels())["role"] = "db";
  records::Labels labels;
  labels.set_uid(1);
  *labels.mutable_labels() = query.labels();
  add(a_, "one", 1);
  add(a_, "two", 2);
  add(a_, "plain", 1);
  EXPECT_THAT(vms(query), IsEmpty());
  for (const char* name : {"gone", "one", "two"})
    must(store_->transact({.writes = {{keys::labels(name), labels.SerializeAsString()}}}));
  EXPECT_THAT(vms(query), ElementsAre("one@a"));
}

TEST_P(CatalogueTest, ASelectorPicksHostsTheirNeighboursAndTheirVms) {
  add(join("x", {{"site", "oslo"}, {"rack", "1"}}), "in");
  add(join("y", {{"site", "oslo"}, {"rack", "2"}}), "out");
  join("z", {{"site", "lima"}, {"rack", "2"}});
  Query query;
  (*query.mutable_selector())["rack"] = "1";
  EXPECT_THAT(hosts(query), ElementsAre("x"));
  EXPECT_THAT(vms(query), ElementsAre("in@x"));
  query.set_with_neighbours(true);
  EXPECT_THAT(hosts(query), ElementsAre("x", "y"));
  join("w", {{"rack", "1"}});
  EXPECT_THAT(hosts(query), ElementsAre("a", "b", "c", "w", "x", "y", "z"));
}

TEST_P(CatalogueTest, AHostLearnsOfOnlySomeOfManyHoldersAndItsNeighbourIsAmongThem) {
  records::Template image;
  image.set_name("web");
  image.set_pages(1);
  image.set_digest("d1");
  for (size_t i = 0; i < 2 * kEnoughHolders; ++i) {
    const std::string name = fmt::format("h{}", i);
    must(registry_.hold_template(join(name, {{"site", name}}), image));
  }
  EXPECT_EQ(must(registry_.holders_of("web")).size(), 2 * kEnoughHolders);
  for (int i = 0; i < 10; ++i) {
    const std::string site = fmt::format("h{}", i);
    join("asker", {{"site", site}});
    std::set<std::string> told;
    for (const HostEntry& host : must(registry_.holders_of("web", "asker")))
      told.insert(host.record.name());
    EXPECT_EQ(told.size(), kEnoughHolders);
    EXPECT_TRUE(told.contains(site));
  }
}

TEST_P(CatalogueTest, AListingAndItsLimitGoOnFromPageToPage) {
  constexpr size_t kLabelBytes = 16'000;
  std::vector<std::string> names = {"a", "b", "c"};
  std::map<std::string, std::string> labels;
  while (labels.size() < Catalogue::kPageBytes / kLabelBytes / 3)
    labels[std::to_string(labels.size())] = std::string(kLabelBytes, 'x');
  for (int i = 0; i < 9; ++i) join(names.emplace_back(fmt::format("h{}", i)), labels);
  Query query;
  EXPECT_EQ(must(catalogue_.list(query)).next(), "h4");
  EXPECT_EQ(hosts(query), names);
  names.resize(9);
  query.set_limit(names.size());
  EXPECT_EQ(hosts(query), names);
}

}  // namespace
}  // namespace caravan
