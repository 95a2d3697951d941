#include "cli/move.h"

#include <grpcpp/server_builder.h>

#include "registry/registry_testing.h"

namespace caravan {
namespace {

using Context = grpc::ServerContext;

// A source whose drain is over as soon as it has begun.
class PromptSource final : public api::Agent::Service {
 public:
  std::string address() const { return fmt::format("127.0.0.1:{}", port_); }

  grpc::Status GetHost(Context*, const api::Empty*, api::Host*) override { return {}; }
  grpc::Status CheckTemplates(Context*, const api::Names*, api::TemplateList*) override {
    return {};
  }
  grpc::Status ListVms(Context*, const api::Names*, api::VmList*) override { return {}; }
  grpc::Status StartMigration(Context*, const api::StartMigrationRequest*,
                              api::Migration* status) override {
    *status = ending();
    return {};
  }

  static api::Migration ending() {
    api::Migration status = move_of(group_on({"a"}, 1), "m1", {"b"}).status();
    status.set_state(api::Migration::COMMITTED);
    return status;
  }

 private:
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_ =
      grpc::ServerBuilder()
          .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_)
          .RegisterService(this)
          .BuildAndStart();
};

// Two come before the migration, three while it runs, and two after it.
TEST(Drain, TheCommandAsksTheRegistrySevenTimes) {
  const auto store = std::make_shared<MemoryStore>();
  Registry registry(store);
  const PromptSource source;
  for (const char* name : {"a", "b"}) {
    records::Host host = host_at(name, source.address());
    host.set_version(CARAVAN_VERSION);
    must(registry.register_host(host));
  }
  must(registry.cordon("a", "ada"));  // As the source does.
  must(registry.close_migration(PromptSource::ending(), /*overwrite=*/true));

  const auto counted = std::make_shared<UnrulyStore>(store);
  MoveFlags flags;
  flags.source = "a";
  flags.destination = "b";
  const Report report = must(drain(Client(counted, nullptr), flags));
  EXPECT_EQ((*report.json)["source_empty"], true) << report.text;
  EXPECT_EQ(counted->requests(), 7);
}

}  // namespace
}  // namespace caravan
