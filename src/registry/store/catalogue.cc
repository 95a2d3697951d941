#include "registry/store/catalogue.h"

#include <algorithm>
#include <deque>

#include "base/ids.h"
#include "base/threads.h"
#include "registry/store/etcd_watch.h"
#include "registry/store/write_batches.h"

namespace caravan {
namespace {

constexpr Duration kLongestLag = 500ms;
constexpr Duration kHistory = 30s;  // For a read that goes page by page.
constexpr Duration kGlance = 100ms;

// etcd refuses some other ranges, and has meanings of its own for the rest.
bool has_plain_ranges(const Transaction& transaction) {
  const auto is_plain = [](const auto& step) {
    return !step.range.begin.empty() && step.range.begin < step.range.end;
  };
  return std::ranges::all_of(transaction.conditions, is_plain) &&
         std::ranges::all_of(transaction.reads, is_plain) &&
         std::ranges::all_of(transaction.parts, has_plain_ranges);
}

bool is_a_read(const Transaction& transaction) {
  return !transaction.has_writes() && has_plain_ranges(transaction) &&
         operations_in(transaction) <= Transaction::kMaxOperations;
}

}  // namespace

class Catalogue::OneCall final : public Store {
 public:
  explicit OneCall(Catalogue& whole) : whole_(whole) {}

  Result<Reply> transact(const Transaction& transaction) override {
    Result<Reply> reply =
        is_a_read(transaction)
            ? whole_.answer_read(transaction, transaction.ordered && !passed_the_log_)
            : whole_.ask_etcd(transaction);
    // A write that has failed may have been made all the same, and a later read must show that.
    if (transaction.ordered || transaction.has_writes()) passed_the_log_ = reply.ok();
    return reply;
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return whole_.grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return whole_.renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override {
    passed_the_log_ = false;
    return whole_.revoke_lease(lease);
  }

 private:
  Catalogue& whole_;
  bool passed_the_log_ = false;
};

std::optional<Store::Reply> Catalogue::Copy::answer(const Transaction& transaction) const {
  const bool is_one_read = transaction.conditions.empty() && transaction.parts.empty() &&
                           transaction.reads.size() == 1 &&
                           transaction.reads.front().revision == Revision::kNone;
  if (transaction.pick && is_one_read)
    return hosts.answer(transaction.reads.front(), *transaction.pick, keys);
  return keys.answer(transaction);
}

Catalogue::Catalogue(std::shared_ptr<EtcdSocket> etcd)
    : etcd_(std::move(etcd)),
      following_(own_thread([this](const std::stop_token& stop) { follow(stop); })) {}

Catalogue::~Catalogue() { wanted_.close(); }

std::shared_ptr<Store> Catalogue::for_one_call() { return std::make_shared<OneCall>(*this); }

Result<Store::Reply> Catalogue::transact(const Transaction& transaction) {
  return is_a_read(transaction) ? answer_read(transaction, /*needs_barrier=*/true)
                                : ask_etcd(transaction);
}

Result<Store::Reply> Catalogue::ask_etcd(const Transaction& transaction) {
  ASSIGN_OR_RETURN(Reply reply, etcd_->transact(transaction));
  const MutexLock lock(mutex_);
  heard_ = std::max(heard_, reply.revision);
  if (!copy_) wanted_.signal();
  return reply;
}

bool Catalogue::catch_up(MutexLock& lock, Revision revision) {
  const auto is_over = [&]() REQUIRES(mutex_) {
    return !copy_ || copy_->keys.revision() >= revision;
  };
  return advanced_.wait_for(lock, kLongestLag, is_over) && copy_ != nullptr;
}

Result<Store::Reply> Catalogue::answer_read(const Transaction& transaction, bool needs_barrier) {
  MutexLock lock(mutex_);
  const bool is_loaded = copy_ != nullptr;
  if (is_loaded && needs_barrier) {
    lock.unlock();
    RETURN_IF_ERROR(ask_etcd({.ordered = transaction.ordered}).status());
    lock.lock();
  }
  if (is_loaded && catch_up(lock, heard_)) {
    if (std::optional<Reply> reply = copy_->answer(transaction)) {
      ++reads_from_memory_;
      return *std::move(reply);
    }
  }
  lock.unlock();
  return ask_etcd(transaction);
}

Result<std::vector<Write>> Catalogue::changes(Revision after, Revision until) {
  MutexLock lock(mutex_);
  if (catch_up(lock, until)) return copy_->keys.changes(after, until);
  return error(Code::kUnavailable, "a member is still reading etcd's data");
}

void Catalogue::follow(const std::stop_token& stop) {
  while (wanted_.wait(24h)) {
    Result<EtcdSocket::Everything> all = etcd_->read_everything(stop);
    if (!all.ok()) continue;
    const Revision loaded = all->revision;
    auto copy = std::make_unique<Copy>(*std::move(all));
    const auto exchange = [&] {
      const MutexLock lock(mutex_);
      copy_.swap(copy);
      advanced_.notify_all();
    };
    exchange();
    watch(loaded, stop).IgnoreError();  // The next reply from etcd has it loaded afresh.
    exchange();
  }
}

Status Catalogue::watch(Revision loaded, const std::stop_token& stop) {
  EtcdWatch watch(etcd_->channel(), loaded);
  std::deque<std::pair<Instant, Revision>> past = {
      {Clock::now(), loaded}};  // About a second apart.
  for (Revision reached = loaded; !stop.stop_requested();) {
    ASSIGN_OR_RETURN(EtcdWatch::News news, watch.next(kGlance));
    const Instant now = Clock::now();
    const bool is_a_while = !news.changes.empty() && now > past.back().first + 1s;
    // A watch that lags, or sleeps while its etcd takes another's data, may meet a compaction at
    // the very revision that it reads next. It then lacks that revision's erasures.
    if (news.late || is_a_while) RETURN_IF_ERROR(etcd_->check_uncompacted(reached, stop));

    const MutexLock lock(mutex_);
    for (Change& change : news.changes) {
      copy_->hosts.note(change.write);
      copy_->keys.add(std::move(change));
    }
    reached = copy_->keys.revision();
    if (is_a_while) past.emplace_back(now, reached);
    for (; past.size() > 1 && now > past[1].first + kHistory; past.pop_front())
      copy_->keys.forget_before(past.front().second);
    advanced_.notify_all();
  }
  return ok();
}

}  // namespace caravan
