#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// An operator's commands on a host's templates. Thread-safe.
class Templates {
 public:
  // `holding` is told, without the host's lock, whether any template is held.
  explicit Templates(
      Host& host, std::function<void(bool)> holding = [](bool) {})
      : host_(host), holding_(std::move(holding)) {}

  // `read` gives the request's next piece, or false at its end.
  Result<api::Template> create(const std::function<bool(api::TemplatePiece&)>& read);
  api::TemplateList list() const;
  Status remove(const std::string& name);
  // Makes the registry agree with what this agent found when it started.
  Status reconcile();

 private:
  // `frames` has one for each page, unless the template is held already.
  Result<api::Template> hold(const TemplateIdentity& identity, const Pins& frames);
  api::Template describe(TemplateSlot slot) const;
  void release(TemplateSlot slot);
  void report_holding();

  Host& host_;
  const std::function<void(bool)> holding_;
  // Keeps the registry's holds and `holding_` in step with ours. Taken before the host's lock.
  std::mutex changing_;
};

}  // namespace caravan
