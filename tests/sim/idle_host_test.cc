// What a host that has no VMs refuses, and why.

#include "agent/vms/vm_factory.h"
#include "base/units.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using testing::HasSubstr;

using IdleHost = Stage;

TEST_F(IdleHost, APoolThatDoesNotFitIsNotCountedInWhatItUses) {
  ASSERT_TRUE(create_template(source, image).ok());
  const std::string used = format_frames(source.agent().hypervisor().store().used());
  api::CreateVmsRequest request;
  request.set_template_name(image.name);
  request.add_guests()->set_name("v");
  request.mutable_pool()->set_frames(2 * kRoomy);
  const Status made =
      source.call([&](Agent& agent) { return create_vms(agent.host(), request).status(); });
  EXPECT_THAT(message_of(made), HasSubstr(": " + used + " of its"));
}

}  // namespace
}  // namespace caravan::sim
