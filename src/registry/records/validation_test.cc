#include "registry/records/validation.h"

#include <limits>

#include "registry/records/keys.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;

constexpr const char* kOption = "-oProxyCommand=mischief";
constexpr const char* kEscape = "\x1b[2J";

TEST(Printable, KeepsLettersOfAnyScriptAndNoControls) {
  EXPECT_EQ(printable("Tromsø 東京"), "Tromsø 東京");
  EXPECT_EQ(printable("a\x1b[2J\r\x7f\nb\u009bc"), "a?[2J?? b?c");
  EXPECT_EQ(printable("\xff\xc2"), "??");

  std::string flood = "a";
  while (flood.size() < 1'000'000) flood += "ø";
  EXPECT_LT(printable(flood).size(), 20'000);
  EXPECT_THAT(printable(flood), testing::EndsWith("ø"));
}

class PlantedRecords : public testing::Test {
 protected:
  void put(const std::string& key, const std::string& value) {
    must(store_->transact({.writes = {{key, value}}}));
  }
  void put(const std::string& key, const google::protobuf::Message& record) {
    put(key, record.SerializeAsString());
  }

  std::vector<std::string> host_names() {
    std::vector<std::string> names;
    for (const HostEntry& host : must(registry_.hosts())) names.push_back(host.record.name());
    return names;
  }

  std::shared_ptr<Store> store_ = std::make_shared<MemoryStore>();
  Registry registry_{store_};
  Incarnation a_ = must(registry_.register_host(host_at("a", "192.0.2.1:7400")));
  Incarnation b_ = must(registry_.register_host(host_at("b", "192.0.2.2:7400")));
};

TEST_F(PlantedRecords, WhatIsNotAHostIsNotListed) {
  put(keys::host_record(kOption), host_at(kOption, "192.0.2.9:7400"));
  put(keys::cordoned("without-a-record"), keys::kNo);
  EXPECT_THAT(host_names(), ElementsAre("a", "b"));
  EXPECT_FALSE(registry_.host(kOption).ok());
}

TEST_F(PlantedRecords, AHostWithADamagedRecordIsUnreachableUntilItsAgentStartsAgain) {
  for (const std::string& value :
       {host_at(kOption, "192.0.2.1:7400").SerializeAsString(),
        host_at("b", "192.0.2.1:7400").SerializeAsString(),
        host_at("a", "unix:/run/secret").SerializeAsString(), std::string("\xff\xff")}) {
    put(keys::host_record("a"), value);
    EXPECT_THAT(host_names(), ElementsAre("a", "b"));
    EXPECT_FALSE(must(registry_.hosts()).front().alive);
    EXPECT_THAT(registry_.host("a"), FailsWith(Code::kDataLoss, "/caravan/hosts/a/record"));

    const Incarnation next = must(registry_.register_host(host_at("a", "192.0.2.1:7400")));
    EXPECT_GT(next.number, std::exchange(a_, next).number);
    EXPECT_TRUE(must(registry_.host("a")).alive);
  }
}

TEST_F(PlantedRecords, FreeTextIsPrintable) {
  records::Host host = host_at("a", "192.0.2.1:7400");
  (*host.mutable_labels())[kEscape] = kEscape;
  put(keys::host_record("a"), host);
  put(keys::cordoned("a"), "by \xff\x1b");
  const HostEntry entry = must(registry_.host("a"));
  EXPECT_EQ(entry.record.labels().size(), 1);
  EXPECT_EQ(entry.record.labels().at("?[2J"), "?[2J");
  EXPECT_EQ(entry.cordoned_by, "??");

  api::Migration status = move_of(group_on(a_, 1), "m1", b_).status();
  status.set_reason(kEscape);
  status.set_seconds(std::numeric_limits<double>::infinity());
  put(keys::final_status("m1"), status);
  EXPECT_EQ(must(registry_.migration("m1")).record.status().reason(), "?[2J");
  EXPECT_EQ(must(registry_.migration("m1")).record.status().seconds(), 0);

  put(keys::host_record("a"), host_at(kEscape, ""));
  EXPECT_THAT(registry_.host("a"), FailsWith(Code::kDataLoss, "'?[2J'"));
}

TEST_F(PlantedRecords, AHostCannotPublishTemplatesInAnothersName) {
  api::Host figures;
  figures.add_templates()->set_name("web");
  figures.mutable_templates(0)->set_host("b");
  put(keys::figures("a"), figures);
  put(keys::figures("b"), figures);
  EXPECT_EQ(must(registry_.host("a")).figures.templates_size(), 0);
  EXPECT_EQ(must(registry_.host("b")).figures.templates_size(), 1);
}

TEST_F(PlantedRecords, ADamagedHolderDoesNotTakeATemplatesName) {
  records::Template web;
  web.set_name("web");
  put(keys::template_holder("web", "empty"), web);
  web.set_pages(1);
  put(keys::template_holder("web", "0"), "\xff\xff");
  put(keys::template_holder("web", kOption), web);
  EXPECT_THAT(registry_.find_template("web"), FailsWith(Code::kNotFound, "web"));
  web.set_digest("11");
  must(registry_.hold_template(a_, web));
  EXPECT_EQ(must(registry_.find_template("web")).digest(), "11");
  EXPECT_THAT(registry_.drop_template_unless_last(a_, web, always_vouches),
              FailsWith(Code::kFailedPrecondition, "last copy"));
}

TEST_F(PlantedRecords, OneDamagedVmHidesNoOtherAndItsOwnerRepairsIt) {
  const std::vector<records::Vm> vms = group_on(a_, 2);
  must(registry_.add_vms(a_, vms));
  put(keys::vm("vm0"), "\xff\xff");
  put(keys::vm("alias"), vms[1]);
  put(keys::vm("odd0"), group_on({kOption}, 1, "odd").front());
  put(keys::vm_on("a", "../0"), group_on(a_, 1, "../").front());
  put(keys::moving("without-a-record"), "");
  EXPECT_EQ(must(registry_.vms()).size(), 1);
  EXPECT_EQ(must(registry_.vms_on("a")).size(), 2);
  EXPECT_THAT(registry_.vm("alias"), FailsWith(Code::kNotFound, "alias"));
}

TEST_F(PlantedRecords, OneDamagedMigrationHidesNoOther) {
  const std::vector<records::Vm> vms = group_on(a_, 1);
  must(registry_.add_vms(a_, vms));
  must(registry_.open_migration(a_, move_of(vms, "sound", b_)));

  records::Migration stateless = move_of(vms, "m4", b_);
  stateless.mutable_status()->set_state(static_cast<api::Migration::State>(-1));
  const std::map<std::string, std::string> planted = {
      {"m1", "\xff\xff"},
      {"m2", move_of(vms, "sound", b_).SerializeAsString()},
      {"m3", move_of(vms, "m3", {kOption}).SerializeAsString()},
      {"m4", stateless.SerializeAsString()},
      {"m5", move_of({vms[0], vms[0]}, "m5", b_).SerializeAsString()},
      {kOption, move_of(vms, kOption, b_).SerializeAsString()}};
  for (const auto& [id, value] : planted) {
    put(keys::migration_record(id), value);
    put(keys::open("a", id), keys::kSource);
    put(keys::claim("a", id), "0");
    EXPECT_THAT(registry_.migration(id), FailsWith(Code::kDataLoss, "is damaged"));
  }
  EXPECT_EQ(must(registry_.migrations({.all_open = true})).size(), 1);
  EXPECT_EQ(must(registry_.open_migrations_of("a")).size(), 1);
  must(registry_.expire_migrations(a_, 1, [](const std::string&) { return false; }));
}

}  // namespace
}  // namespace caravan
