#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "agent/daemon/template_stream.h"

namespace caravan {

// Makes the fleet's templates this host's, and this host's the fleet's. Thread-safe; call it
// without the lock.
class TemplateExchange {
 public:
  using CalledOff = std::function<bool()>;

  TemplateExchange(Host& host, Templates& templates, TlsContext tls)
      : host_(host), templates_(templates), tls_(std::move(tls)) {
    templates.ask_holders_with(std::bind_front(&TemplateExchange::vouches, this));
  }

  // If the host holds the template, it only sees to it that the file is sound.
  Result<api::Template> fetch(const api::FetchTemplateRequest& request,
                              const CalledOff& called_off);
  // Runs `work` once the host holds the template. If it was fetched for work that fails, it goes.
  Status with_template(const std::string& name, const CalledOff& called_off,
                       const std::function<Status()>& work);

  // Whether that host has just read a sound file of these bytes.
  bool vouches(const std::string& host, const records::Template& record);

  // Answers a host that fetches, in a thread of its own unless it is turned away.
  Status serve(Caller caller);

 private:
  // Those who are turned away try a host that has just got its copy, so copies spread as a tree.
  static constexpr size_t kMostSentAtOnce = 4;
  static constexpr size_t kMostSentToOne = 2;  // So that no host can keep the others waiting.

  Result<api::Template> fetch_unless_held(const api::FetchTemplateRequest& request,
                                          const CalledOff& called_off);
  Result<api::Template> fetch_from_any(const TemplateIdentity& meant,
                                       const api::FetchTemplateRequest& request,
                                       const CalledOff& called_off);
  Result<std::vector<HostEntry>> nearest_holders(const api::FetchTemplateRequest& request);
  Result<Fetched> fetch_from(const records::Host& holder, TemplateOrder order);
  bool take_place(const std::string& fetcher);

  Host& host_;
  Templates& templates_;
  const TlsContext tls_;
  std::set<std::string> fetching_ GUARDED_BY(host_lock);
  Mutex mutex_;
  std::multiset<std::string> fetchers_ GUARDED_BY(mutex_);  // One for each that is being sent.
};

}  // namespace caravan
