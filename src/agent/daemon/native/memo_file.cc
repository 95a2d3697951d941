#include "agent/daemon/native/memo_file.h"

#include <fcntl.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <unistd.h>

#include "agent/daemon/badge.h"
#include "base/file.h"
#include "base/own_address.h"
#include "base/random.h"

namespace caravan {

MemoFile::MemoFile(const AgentOptions& options, HostRegistry& registry)
    : host_(options.name), file_(options.state_dir / (host_ + ".memo")), registry_(registry) {
  const uint64_t fleet = hash_text(key_of_authority(options));
  records::Memo memo;
  if (const Result<Fd> file = open_file(file_, O_RDONLY | O_NONBLOCK); file.ok()) {
    google::protobuf::io::FileInputStream bytes(file->get());
    if (!google::protobuf::util::ParseDelimitedFromZeroCopyStream(&memo, &bytes, nullptr) ||
        memo.fleet() != fleet)
      memo.Clear();
  }
  memo.set_fleet(fleet);
  // The folder may have been copied from another machine.
  const Result<Endpoint> address = Endpoint::parse(memo.registration().api_address());
  if (!address.ok() || !is_of_this_machine(*address) || memo.registration().name() != host_)
    memo.clear_registration();
  const auto revocations = [keyring = options.security] {
    // Several lists may be too long for one call, which would keep the host out.
    return keyring ? keyring->revocations().pem.substr(0, Revocations::kMaxBytes) : "";
  };
  registry.membership().take_over(memo, {[this] { writer_.request(); }, revocations});
}

Result<bool> MemoFile::note_hook(const std::string& roll, bool running) {
  RETURN_IF_ERROR(check_name("roll", roll));
  if (running) RETURN_IF_ERROR(registry_.host(host_).status());
  Membership& membership = registry_.membership();
  const std::string before = membership.memo().hook();
  membership.note_hook(roll, running);
  const bool news = membership.memo().hook() != before;
  writer_.flush(1s);
  return news;
}

// It changes often and is small, so it is overwritten in place, by one call.
void MemoFile::write() {
  const records::Memo memo = registry_.membership().memo();
  const std::string essence = fmt::format("{} {} {}", memo.stamp().generation(),
                                          memo.registration().incarnation(), memo.hook());
  if (std::error_code unknown; essence != durable_ && !exists(file_, unknown) && !unknown) {
    make_folder(file_.parent_path()).IgnoreError();
    replace_file(file_, "", 0600).IgnoreError();  // So that its name is on the disk too.
  }
  const Result<Fd> file = open_file(file_, O_WRONLY | O_CREAT | O_NONBLOCK);
  if (file.ok() && google::protobuf::util::SerializeDelimitedToFileDescriptor(memo, file->get()) &&
      essence != durable_ && ::fsync(file->get()) == 0)
    durable_ = essence;
}

}  // namespace caravan
