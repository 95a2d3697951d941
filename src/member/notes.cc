#include "member/notes.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/file.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan::member {

Notes::Notes(const std::filesystem::path& folder, Store& store, Security security)
    : hosts_file_(folder / "noted-hosts"),
      revocations_file_(folder / "noted.crl"),
      store_(store),
      security_(std::move(security)) {
  std::ifstream names(hosts_file_);
  for (std::string name; names >> name;) hosts_.insert(name);
  if (security_) security_->read_revocations(revocations_file_);
}

Status Notes::open(const std::function<Result<MemberStart>()>& describe_start) {
  if (!open_) {
    const MutexLock lock(mutex_);
    if (!open_) {
      ASSIGN_OR_RETURN(const MemberStart start, describe_start());
      RETURN_IF_ERROR(open_generation(store_, start));
      RETURN_IF_ERROR(await_forgotten_hosts());
      open_ = true;
    }
  }
  const size_t known = security_ ? security_->count_revocations() : 0;
  if (revocations_seen_.exchange(known) == known) return ok();
  const MutexLock lock(mutex_);
  keep_revocations().IgnoreError();  // `tend` tries again.
  return ok();
}

void Notes::note_host(const std::string& host) {
  const MutexLock lock(mutex_);
  if (!hosts_.contains(host) && std::ofstream(hosts_file_, std::ios::app) << host << std::endl)
    hosts_.insert(host);
}

bool Notes::has_hosts_to_give_back() {
  const MutexLock lock(mutex_);
  return !open_ && !hosts_.empty();
}

Status Notes::tend() {
  if (!security_) return ok();
  const Result<Snapshot> found = store_.glance({KeyRange::only(keys::revocations())});
  if (!found.ok()) return security_->check_lists();
  const std::string in_etcd = found->value_of(keys::revocations());
  security_->offer_revocations(in_etcd);
  const MutexLock lock(mutex_);
  if (in_etcd != whole_in_etcd_) revocations_kept_ = 0;  // It may be less.
  RETURN_IF_ERROR(keep_revocations());
  return security_->check_lists();
}

// The registry keeps the incarnation even of a host that is deleted.
Status Notes::await_forgotten_hosts() {
  const std::vector<std::string> all(hosts_.begin(), hosts_.end());
  for (const auto some : batches_of(std::span(all), kMaxGroup)) {
    std::vector ranges = {KeyRange::only(keys::generation())};
    for (const std::string& host : some) ranges.push_back(KeyRange::only(keys::incarnation(host)));
    ASSIGN_OR_RETURN(const Snapshot known, store_.glance(ranges));
    std::vector<std::string> forgotten(some.begin(), some.end());
    std::erase_if(forgotten, [&](const auto& host) { return known.has(keys::incarnation(host)); });
    if (!forgotten.empty())
      RETURN_IF_ERROR(await_hosts(store_, GenerationId{generation_in(known).id()}, forgotten));
  }
  return ok();
}

Status Notes::keep_revocations() {
  const size_t count = security_->count_revocations();
  if (count == revocations_kept_) return ok();
  const std::string pem = security_->revocations().pem;
  const Status saved = replace_file(revocations_file_, pem, 0600);
  const KeyRange key = KeyRange::only(keys::revocations());
  std::string whole;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before,
                     store_.glance({key, KeyRange::only(keys::generation())}));
    Keyring sum(*security_->credentials());
    sum.offer_revocations(before.value_of(key.begin));
    whole = before.value_of(key.begin);
    if (!sum.offer_revocations(pem)) return true;
    if (sum.revocations().pem.size() > Revocations::kMaxBytes) {
      spdlog::warn(
          "etcd lacks revocations, and has no room for a second list; run `caravan certs publish` "
          "in each copy of the authority's folder");
      return true;
    }
    whole = sum.revocations().pem;
    // A store that has yet to be opened would no longer pass for an empty one.
    if (!before.has(keys::generation()))
      return error(Code::kUnavailable, "the noted revocations wait for the registry's first call");
    spdlog::info("giving etcd revocations that it lacks");
    return try_write(store_, {.conditions = {Condition::not_written_since(key, before.revision)},
                              .writes = {{key.begin, whole}}});
  }));
  whole_in_etcd_ = whole;
  if (saved.ok()) revocations_kept_ = count;
  return saved;
}

}  // namespace caravan::member
