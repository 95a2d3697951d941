#include "agent/host/departures.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <map>
#include <set>
#include <utility>

#include "base/ids.h"

namespace caravan {
namespace {

constexpr size_t kMostKept = 5000;

}  // namespace

DepartureLog::DepartureLog(std::filesystem::path file) : file_(std::move(file)) {
  std::error_code failure;
  if (!std::filesystem::is_regular_file(file_, failure)) return;
  std::ifstream lines(file_);
  std::string name;
  std::string destination;
  for (uint64_t uid = 0, epoch = 0;
       departures_.size() < kMostKept && lines >> name >> uid >> epoch >> destination;) {
    if (!check_name("VM", name).ok() || !check_name("host", destination).ok()) continue;
    Departure& departure = departures_.emplace_back();
    departure.set_name(name);
    departure.set_uid(uid);
    departure.set_epoch(epoch);
    departure.set_destination(destination);
  }
}

void DepartureLog::note(const records::Migration& move, const api::Migration& status) {
  if (status.committed_vms().empty()) return;
  const std::set<std::string_view> committed(status.committed_vms().begin(),
                                             status.committed_vms().end());
  std::map<std::string_view, const records::Vm*> news;
  for (const records::Vm& vm : move.vms()) {
    if (committed.contains(vm.name())) news[vm.name()] = &vm;
  }
  const MutexLock lock(mutex_);
  // A migration may be reported on for long after its VM has come back, and has left again.
  std::erase_if(departures_, [&](const Departure& earlier) {
    const auto found = news.find(earlier.name());
    if (found == news.end()) return false;
    if (earlier.uid() != found->second->uid() || earlier.epoch() < found->second->epoch())
      return true;
    news.erase(found);
    return false;
  });
  for (const auto& [name, vm] : news) {
    Departure& departure = departures_.emplace_back();
    departure.set_name(vm->name());
    departure.set_uid(vm->uid());
    departure.set_epoch(vm->epoch());
    departure.set_destination(move.status().destination());
    if (departures_.size() > kMostKept) departures_.pop_front();
    unsaved_ = true;
  }
}

std::optional<DepartureLog::Departure> DepartureLog::find(const std::string& vm) const {
  const MutexLock lock(mutex_);
  const auto found = std::ranges::find(departures_, vm, &Departure::name);
  return found == departures_.end() ? std::nullopt : std::optional(*found);
}

// The report of a migration's end waits for this, so it does not wait for the disk.
void DepartureLog::save() {
  const MutexLock turn(saving_);
  MutexLock lock(mutex_);
  if (!std::exchange(unsaved_, false)) return;
  const std::deque<Departure> all = departures_;
  lock.unlock();
  const std::string draft = file_.string() + "~";
  std::ofstream lines(draft);
  for (const Departure& each : all)
    lines << fmt::format("{} {} {} {}\n", each.name(), each.uid(), each.epoch(),
                         each.destination());
  if (lines.flush() && std::rename(draft.c_str(), file_.c_str()) == 0) return;
  std::remove(draft.c_str());
  spdlog::warn("cannot write {}, so the next agent will not know where VMs have gone",
               file_.string());
}

}  // namespace caravan
