#pragma once

// An agent's log is logfmt, one event a line:
//
//   time=2027-01-04T15:32:37.104Z level=info host=h1 migration=m-1f3a msg="etcd says commit"
//
// A message may begin with fields, as in spdlog::info("migration={} etcd says {}", ...). Their
// values must be names or numbers. The rest of it becomes `msg`, and may hold anything.

#include <string>
#include <string_view>

namespace caravan {

// Sends spdlog's messages to standard error in that form. Logging never waits for it, so call
// `spdlog::default_logger()->flush()` before the process ends or stops. This starts a thread.
void start_logging(const std::string& host);

// What a line has after its host.
std::string to_logfmt(std::string_view message);

}  // namespace caravan
