#pragma once

#include <condition_variable>
#include <stop_token>
#include <vector>

#include "base/mutex.h"
#include "base/threads.h"
#include "control/client/agent_client.h"

namespace caravan {

// Has a drain's source read its templates' files, at once and then again and again, since its agent
// may be gone when the drain ends. The drain does not wait for it.
class FileWatch {
 public:
  explicit FileWatch(const AgentClient& source) : task_([this, source] { run(source); }) {}
  ~FileWatch() { stop_.request_stop(); }

  // Ends the watch, and gives the templates as the last whole reading found them.
  std::vector<api::Template> finish();

 private:
  void run(const AgentClient& source);

  std::stop_source stop_;
  Mutex mutex_;
  std::condition_variable_any idle_;
  std::vector<api::Template> latest_ GUARDED_BY(mutex_);
  Task task_;
};

}  // namespace caravan
