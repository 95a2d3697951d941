#include "agent/host/trails.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/file.h"
#include "base/ids.h"

namespace caravan {
namespace {

constexpr const char* kAnyVm = "*";
// One of these ends each line, so a line that was cut short does not count.
constexpr const char* kAnswered = "answered";
constexpr const char* kOpen = "open";
constexpr const char* kLeft = "left";
constexpr const char* kDeleted = "deleted";
constexpr const char* kEnded = "ended";
constexpr const char* kOffered = "offered";  // The migration follows, and then a full stop.

constexpr size_t kMostUnwrittenBytes = 4 << 20;

std::string line_of(const auto& key, uint64_t epoch, const char* state) {
  return fmt::format("{} {} {} {} {}\n", key.name, key.uid, key.host, epoch, state);
}

Status sync(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const Fd file, open_file(path, O_RDONLY | O_NONBLOCK));
  return ::fsync(file.get()) == 0 ? ok() : os_error("cannot sync {}", path.string());
}

}  // namespace

Trails::Trails(std::filesystem::path file, size_t most) : file_(std::move(file)), most_(most) {
  const MutexLock lock(mutex_);
  std::ifstream lines(file_);
  for (std::string line; std::getline(lines, line);) {
    Key key;
    uint64_t epoch = 0;
    std::string state;
    std::istringstream words(line);
    if (!(words >> key.name >> key.uid >> key.host >> epoch >> state) ||
        !check_name("host", key.host).ok())
      continue;
    if (state == kAnswered || state == kOpen) set(key, epoch, state == kAnswered);
    if (state == kLeft) set_left(key, epoch);
    if (state == kDeleted) set_deleted(key);
    if (state == kEnded) offers_.erase({key.name, key.uid});
    if (std::string id, stop; state == kOffered && words >> id >> stop)
      set_offer(key.name, key.uid, {key.host, epoch, id});
  }
}

void Trails::note_departure(const records::Migration& move) {
  const api::Migration& status = move.status();
  MutexLock lock(mutex_);
  std::string lines;
  for (const records::Vm& vm : move.vms()) {
    if (check_name("VM", vm.name()).ok())
      lines += set_offer(vm.name(), vm.uid(), {status.destination(), vm.epoch(), status.id()});
  }
  append(lines);
  lock.unlock();
  note(status.destination(), move, 1);
}

void Trails::note_end(const records::Migration& move) {
  const MutexLock lock(mutex_);
  std::string lines;
  for (const records::Vm& vm : move.vms()) {
    const auto found = offers_.find({vm.name(), vm.uid()});
    if (found == offers_.end() || found->second.migration != move.status().id()) continue;
    lines += line_of(Key{vm.name(), vm.uid(), found->second.host}, found->second.epoch, kEnded);
    offers_.erase(found);
    ++changes_;
  }
  append(lines);
}

std::vector<records::Migration> Trails::unended() const {
  const MutexLock lock(mutex_);
  std::vector<records::Migration> moves;
  for (const auto& [key, offer] : offers_) {
    records::Migration& move = moves.emplace_back();
    move.mutable_status()->set_id(offer.migration);
    move.mutable_status()->set_destination(offer.host);
    records::Vm& vm = *move.add_vms();
    vm.set_name(key.first);
    vm.set_uid(key.second);
    vm.set_epoch(offer.epoch);
  }
  return moves;
}

void Trails::note_arrival(const records::Migration& move) { note(move.status().source(), move, 0); }

void Trails::note(const std::string& host, const records::Migration& move, uint64_t moves) {
  MutexLock lock(mutex_);
  std::string lines;
  for (const records::Vm& vm : move.vms()) {
    if (check_name("VM", vm.name()).ok())
      lines += set({vm.name(), vm.uid(), host}, vm.epoch() + moves, /*answered=*/false);
  }
  append(lines);
  lock.unlock();
  flush();
}

void Trails::note_commit(const records::Migration& move, const api::Migration& status) {
  const std::set<std::string_view> committed(status.committed_vms().begin(),
                                             status.committed_vms().end());
  const std::string& host = move.status().destination();
  if (committed.empty() || !check_name("host", host).ok()) return;
  const MutexLock lock(mutex_);
  std::string lines;
  for (const records::Vm& vm : move.vms()) {
    if (committed.contains(vm.name()) && check_name("VM", vm.name()).ok())
      lines += set_left({vm.name(), vm.uid(), host}, vm.epoch());
  }
  append(lines);
}

void Trails::note_deletions(const std::vector<records::Vm>& vms) {
  const MutexLock lock(mutex_);
  std::string lines;
  for (const records::Vm& vm : vms) {
    if (check_name("VM", vm.name()).ok()) lines += set_deleted({vm.name(), vm.uid(), vm.host()});
  }
  append(lines);
}

std::vector<api::VmList::Lead> Trails::leads(const std::string& name) const {
  const MutexLock lock(mutex_);
  std::vector<api::VmList::Lead> leads;
  for (const std::string& each : {name, std::string(kAnyVm)}) {
    for (const auto& [key, entry] : trail_of(each)) {
      api::VmList::Lead& lead = leads.emplace_back();
      lead.set_uid(key.uid);
      lead.set_host(key.host);
      lead.set_epoch(entry.epoch);
    }
  }
  return leads;
}

std::vector<api::VmList::Departure> Trails::departures(const std::string& name) const {
  const MutexLock lock(mutex_);
  std::vector<api::VmList::Departure> departures;
  for (const auto& [key, entry] : trail_of(name)) {
    if (!entry.left_in_epoch) continue;
    if (departures.empty() || departures.back().uid() != key.uid) departures.emplace_back();
    api::VmList::Departure& last = departures.back();
    if (*entry.left_in_epoch < last.epoch()) continue;
    last.set_name(name);
    last.set_uid(key.uid);
    last.set_epoch(*entry.left_in_epoch);
    last.set_destination(key.host);
  }
  return departures;
}

std::set<uint64_t> Trails::remembered(const std::string& name) const {
  const MutexLock lock(mutex_);
  std::set<uint64_t> uids;
  for (const auto& [key, entry] : trail_of(name)) uids.insert(key.uid);
  return uids;
}

std::set<uint64_t> Trails::deleted(const std::string& name) const {
  const MutexLock lock(mutex_);
  std::set<uint64_t> uids;
  for (auto each = deleted_.lower_bound({name}); each != deleted_.end() && each->first.name == name;
       ++each)
    uids.insert(each->first.uid);
  return uids;
}

std::set<std::string> Trails::hosts() const {
  const MutexLock lock(mutex_);
  std::set<std::string> hosts;
  for (const auto& [key, entry] : entries_) hosts.insert(key.host);
  return hosts;
}

void Trails::note_answer(const std::string& host, const records::Migration& claim) {
  const MutexLock lock(mutex_);
  std::string lines;
  for (const records::Vm& vm : claim.vms()) {
    const auto found = entries_.find({vm.name(), vm.uid(), host});
    if (found == entries_.end()) continue;
    Entry& entry = found->second;
    entry.asked_in_epoch = vm.epoch();
    // A host that has been offered a later epoch may yet get the VM.
    if (!entry.answered && entry.epoch < vm.epoch())
      lines += set(found->first, entry.epoch, /*answered=*/true);
  }
  append(lines);
}

std::vector<std::string> Trails::unanswered(const records::Vm& vm) const {
  const MutexLock lock(mutex_);
  std::vector<std::string> hosts;
  for (const auto& [key, entry] : trail_of(vm.name())) {
    if (key.uid == vm.uid() && !entry.answered) hosts.push_back(key.host);
  }
  return hosts;
}

void Trails::hand_on(const records::Migration& move, wire::Hello& hello) const {
  std::map<std::string, std::string> bits;
  for (size_t index = 0; const records::Vm& vm : move.vms()) {
    for (const std::string& host : unanswered(vm)) {
      bits[host].resize(index / 8 + 1);
      bits[host].back() = static_cast<char>(bits[host].back() | 1 << index % 8);
    }
    ++index;
  }
  bits.erase(move.status().destination());
  for (const auto& [host, vms] : bits) {
    wire::Hello::Lead& lead = *hello.add_leads();
    lead.set_host(host);
    lead.set_vms(vms);
  }
}

void Trails::take_over(const records::Migration& move, const wire::Hello& hello) {
  const MutexLock lock(mutex_);
  std::string lines;
  for (const wire::Hello::Lead& lead : hello.leads()) {
    if (lead.host() == move.status().destination() || !check_name("host", lead.host()).ok())
      continue;
    for (size_t index = 0; const records::Vm& vm : move.vms()) {
      if (index / 8 < lead.vms().size() && (lead.vms()[index / 8] >> index % 8 & 1) != 0 &&
          check_name("VM", vm.name()).ok())
        lines += set({vm.name(), vm.uid(), lead.host()}, 0, /*answered=*/false);
      ++index;
    }
  }
  append(lines);
}

bool Trails::follow(const std::string& host, const records::Vm& vm) {
  const MutexLock lock(mutex_);
  const Key key{vm.name(), vm.uid(), host};
  const auto found = entries_.find(key);
  if (found != entries_.end() && found->second.asked_in_epoch == vm.epoch()) return false;
  if (found == entries_.end() || found->second.answered) append(set(key, 0, /*answered=*/false));
  due_.insert(host);
  return true;
}

void Trails::retrace(const records::Vm& vm) {
  const MutexLock lock(mutex_);
  for (const auto& [key, entry] : trail_of(vm.name())) {
    if (key.uid == vm.uid()) due_.insert(key.host);
  }
}

std::set<std::string> Trails::take_due() {
  const MutexLock lock(mutex_);
  return std::exchange(due_, {});
}

void Trails::make_durable() {
  changed_.wait(10s);
  MutexLock lock(mutex_);
  if (!std::exchange(unsynced_, false) && !incomplete_) return;
  const bool anew = incomplete_ || changes_ - compacted_ > most_;
  const std::string text = anew ? compact() : "";
  const uint64_t written = changes_;
  lock.unlock();
  Status status = anew ? replace_file(file_, text, 0600) : sync(file_);
  if (status.ok() && !anew) status = sync(std::filesystem::absolute(file_).parent_path());
  lock.lock();
  if (status.ok()) {
    // What was appended meanwhile may have gone with the old file.
    if (anew) incomplete_ = changes_ != written;
  } else {
    if (!anew) spdlog::warn("{}; it will be written anew", message_of(status));
    incomplete_ = true;
  }
}

std::string Trails::set(const Key& key, uint64_t epoch, bool answered) {
  Entry& entry = entries_[key];
  entry.epoch = std::max(entry.epoch, epoch);
  entry.answered = answered;
  entry.serial = ++changes_;
  return line_of(key, entry.epoch, answered ? kAnswered : kOpen);
}

std::string Trails::set_left(const Key& key, uint64_t epoch) {
  Entry& entry = entries_[key];
  // A migration may be reported on for long after its VM has come back, and has left again.
  if (entry.left_in_epoch >= epoch) return "";
  entry.left_in_epoch = epoch;
  entry.epoch = std::max(entry.epoch, epoch + 1);
  entry.serial = ++changes_;
  return line_of(key, epoch, kLeft);
}

std::string Trails::set_deleted(const Key& key) {
  if (deleted_.contains(key)) return "";
  deleted_[key] = ++changes_;
  return line_of(key, 0, kDeleted);
}

std::string Trails::set_offer(const std::string& name, uint64_t uid, const Offer& offer) {
  offers_[{name, uid}] = offer;
  ++changes_;
  return fmt::format("{} {} {} {} {} {} .\n", name, uid, offer.host, offer.epoch, kOffered,
                     offer.migration);
}

void Trails::append(const std::string& lines) {
  if (lines.empty()) return;
  if (unwritten_.size() < kMostUnwrittenBytes) {
    unwritten_ += lines;
  } else {
    incomplete_ = true;
  }
  writer_.request();
}

void Trails::write_appended() {
  MutexLock lock(mutex_);
  // The last write may have been cut short.
  const std::string text = '\n' + std::exchange(unwritten_, {});
  lock.unlock();
  const Result<Fd> file = open_file(file_, O_WRONLY | O_CREAT | O_APPEND);
  const bool whole =
      file.ok() && ::write(file->get(), text.data(), text.size()) == std::ssize(text);
  lock.lock();
  unsynced_ = true;
  if (!whole && !std::exchange(incomplete_, true)) {
    spdlog::warn("cannot write {}, so the next agent may not know where VMs have gone",
                 file_.string());
  }
  changed_.signal();
}

std::string Trails::compact() {
  std::vector<std::pair<Key, Entry>> all(entries_.begin(), entries_.end());
  std::erase_if(all, [](const auto& each) { return each.first.name == kAnyVm; });
  std::ranges::sort(all, {}, [](const auto& each) { return each.second.serial; });
  std::string text;
  for (size_t left = all.size(); const auto& [key, entry] : all) {
    if (left-- <= most_) {
      text += set(key, entry.epoch, entry.answered);
      if (entry.left_in_epoch) text += line_of(key, *entry.left_in_epoch, kLeft);
    } else {
      entries_.erase(key);
      set({kAnyVm, 0, key.host}, 0, /*answered=*/true);
    }
  }
  for (const auto& [key, entry] : trail_of(kAnyVm)) text += set(key, 0, /*answered=*/true);
  std::map<uint64_t, Key> deletions;
  for (const auto& [key, serial] : deleted_) deletions[serial] = key;
  for (size_t left = deletions.size(); const auto& [serial, key] : deletions) {
    if (left-- <= most_) {
      text += line_of(key, 0, kDeleted);
    } else {
      deleted_.erase(key);
    }
  }
  for (const auto& [vm, offer] : offers_) text += set_offer(vm.first, vm.second, offer);
  compacted_ = changes_;
  return text;
}

std::vector<std::pair<Trails::Key, Trails::Entry>> Trails::trail_of(const std::string& name) const {
  std::vector<std::pair<Key, Entry>> trail;
  for (auto each = entries_.lower_bound({name}); each != entries_.end() && each->first.name == name;
       ++each)
    trail.emplace_back(*each);
  return trail;
}

}  // namespace caravan
