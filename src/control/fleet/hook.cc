#include "control/fleet/hook.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <openssl/hmac.h>
#include <unistd.h>

#include <array>

#include "base/check.h"
#include "base/process.h"

namespace caravan {

std::string plan_of(const api::Roll& roll) {
  api::Roll plan;
  plan.set_id(roll.id());
  *plan.mutable_options() = roll.options();
  for (const api::RollHost& host : roll.hosts()) plan.add_hosts()->set_name(host.name());
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream sink(&bytes);
    google::protobuf::io::CodedOutputStream stream(&sink);
    stream.SetSerializationDeterministic(true);  // The selector is a map.
    plan.SerializeToCodedStream(&stream);
  }
  return bytes;
}

std::string seal_of(const api::Roll& roll, const Security& security) {
  const std::string key = security ? security->key : "";
  const std::string text = plan_of(roll);
  std::array<unsigned char, 32> seal{};
  CHECK(::HMAC(::EVP_sha256(), key.data(), static_cast<int>(key.size()),
               reinterpret_cast<const unsigned char*>(text.data()), text.size(), seal.data(),
               nullptr) != nullptr);
  return absl::BytesToHexString({reinterpret_cast<const char*>(seal.data()), seal.size()});
}

Status run_hook(const std::string& command, const std::string& host) {
  const SpawnOptions options{.descriptors = {SpawnOptions::kDevNull, STDERR_FILENO, STDERR_FILENO},
                             .apart = true};
  ASSIGN_OR_RETURN(
      const pid_t child,
      spawn({"env", "CARAVAN_HOST=" + host, "sh", "-c", command, "hook", host}, options));
  const int code = wait_for_exit(child);
  return code == 0 ? ok() : error(Code::kInternal, "its hook exited with {}", code);
}

}  // namespace caravan
