#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/message.h>

namespace caravan {

// Changes, adds or removes one field, anywhere within a message. It goes by reflection, so a new
// field of the wire protocol is fuzzed as soon as it exists.
void tamper(google::protobuf::Message& message, FuzzedDataProvider& input);

}  // namespace caravan
