#include "agent/daemon/peers.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/ids.h"

namespace caravan {
namespace {

constexpr size_t kMostPeers = 10'000;  // Without certificates, a caller can give any name.
constexpr const char* kUnknown = "-";

}  // namespace

Peers::Peers(std::string host, std::filesystem::path file)
    : host_(std::move(host)), file_(std::move(file)) {
  std::ifstream lines(file_);
  for (std::string name, address; lines >> name >> address;) {
    if (check_name("host", name).ok()) addresses_[name] = address == kUnknown ? "" : address;
  }
}

Result<Fd> Peers::listen(Endpoint on) {
  const uint16_t last = Endpoint::parse(own_address()).value_or(Endpoint()).port();
  Result<Fd> listener = listen_on(on.with_port(last));
  if (!listener.ok()) listener = listen_on(on.with_port(0));
  const MutexLock lock(mutex_);
  if (listener.ok()) addresses_[host_] = Endpoint::of_socket(*listener).to_string();
  return listener;
}

void Peers::note(const std::string& peer, const std::string& address) {
  const Result<Endpoint> said = Endpoint::parse(address);
  const std::string text = said.ok() ? said->to_string() : "";
  MutexLock lock(mutex_);
  const bool known = addresses_.contains(peer);
  if (peer == host_ || (!known && addresses_.size() > kMostPeers)) return;
  callers_.insert(peer);
  if (std::exchange(addresses_[peer], text) != text || !known) writer_.request();
  lock.unlock();
  writer_.flush();
}

void Peers::introduce(const std::string& peer, const std::string& address) {
  const Result<Endpoint> said = Endpoint::parse(address);
  const MutexLock lock(mutex_);
  if (addresses_.size() > kMostPeers) return;
  const auto [entry, added] = addresses_.try_emplace(peer);
  const bool news = entry->second.empty() && said.ok();
  if (news) entry->second = said->to_string();
  if (added || news) writer_.request();
}

void Peers::forget(const std::string& peer) {
  const MutexLock lock(mutex_);
  if (peer != host_ && !callers_.contains(peer) && addresses_.erase(peer) > 0) writer_.request();
}

std::set<std::string> Peers::names() const {
  const MutexLock lock(mutex_);
  std::set<std::string> names;
  for (const auto& [name, address] : addresses_) {
    if (name != host_) names.insert(name);
  }
  return names;
}

std::string Peers::address_of(const std::string& peer) const {
  const MutexLock lock(mutex_);
  return addresses_.contains(peer) ? addresses_.at(peer) : "";
}

void Peers::save() {
  writer_.request();
  writer_.flush();
}

void Peers::write() const {
  MutexLock lock(mutex_);
  const std::map<std::string, std::string> addresses = addresses_;
  lock.unlock();
  const std::string draft = file_.string() + "~";
  std::ofstream lines(draft);
  for (const auto& [name, address] : addresses)
    lines << name << ' ' << (address.empty() ? kUnknown : address) << '\n';
  if (lines.flush() && std::rename(draft.c_str(), file_.c_str()) == 0) return;
  std::remove(draft.c_str());
  spdlog::warn("cannot write {}, so the next agent will need etcd to find other hosts",
               file_.string());
}

}  // namespace caravan
