#include "registry/records/clones.h"

#include "registry/calls/calls_testing.h"

namespace caravan {
namespace {

constexpr const char* kOwn = "ipv4:192.0.2.1:50000";
constexpr const char* kOther = "ipv6:%5B2001:db8::9%5D:50000";

class Clones : public CallsFixture {
 protected:
  Clones() { rebooted_.set_network("another boot"); }

  const records::Host last_ = must(registry_.host("a")).record;
  records::Host rebooted_ = last_;
};

TEST_F(Clones, OneGivesItselfAwayByWhereItCallsFrom) {
  must(note_origin(*store_, last_, kOwn));
  must(check_not_a_clone(*store_, rebooted_, kOther));
  must(a_.add_vms(group_on({"a"}, 1)));
  EXPECT_THAT(check_not_a_clone(*store_, rebooted_, kOther),
              FailsWith(Code::kFailedPrecondition, "calls from 2001:db8::9,"));
  must(check_not_a_clone(*store_, rebooted_, kOwn));
  must(check_not_a_clone(*store_, last_, kOther));
}

TEST_F(Clones, AHostWhoseAddressIsTranslatedComesBackUnaided) {
  must(note_origin(*store_, last_, kOther));
  must(a_.add_vms(group_on({"a"}, 1)));
  EXPECT_TRUE(check_not_a_clone(*store_, rebooted_, "ipv4:192.0.2.9:50000").ok());
}

}  // namespace
}  // namespace caravan
