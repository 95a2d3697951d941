#include "sim/scheduler.h"

#include <utility>

namespace caravan::sim {

bool WaitList::wait_until(absl::FunctionRef<bool()> done, Duration timeout) {
  const Time deadline = scheduler_.deadline(timeout);
  Task* const self = scheduler_.current_;
  while (!done()) {
    if (scheduler_.now_ >= deadline) return false;
    waiting_.push_back(self);
    scheduler_.schedule(*self, deadline);
    scheduler_.suspend();
    std::erase(waiting_, self);
  }
  return true;
}

void WaitList::wake_one() {
  if (waiting_.empty()) return;
  scheduler_.schedule(*waiting_.front(), scheduler_.now_);
  waiting_.erase(waiting_.begin());
}

void WaitList::wake_all() {
  while (!waiting_.empty()) wake_one();
}

void Scheduler::spawn(Process& process, std::string_view name, std::function<void()> body) {
  if (idle_.empty()) {
    idle_.push_back(&tasks_.emplace_back());
    idle_.back()->fiber.emplace();
  }
  Task& task = *idle_.back();
  idle_.pop_back();
  task.process = &process;
  task.name = name;
  task.fiber->assign(std::move(body));
  schedule(task, now_);
}

void Scheduler::thaw(Process& process) {
  --process.freezes;
  for (const Turn& missed : std::exchange(frozen_, {})) {
    if (missed.task->turn == missed.number) schedule(*missed.task, now_);
  }
}

void Scheduler::sleep(Duration duration) {
  schedule(*current_, deadline(duration));
  suspend();
}

Time Scheduler::deadline(Duration timeout) const {
  return now_ + std::chrono::duration_cast<Duration>(timeout / process().clock.rate);
}

void Scheduler::schedule(Task& task, Time at) {
  const Duration lag =
      dice_.chance(hiccup_chance_) ? dice_.scale(100us, 10ms) : dice_.between(1'000, 30'000) * 1ns;
  task.turn = ++turns_given_;
  turns_.push({at + lag, task.turn, &task});
}

void Scheduler::suspend() {
  if (current_ != &creator_) return current_->fiber->suspend();
  while (true) {
    const Turn turn = turns_.top();
    turns_.pop();
    Task& task = *turn.task;
    if (task.turn != turn.number || task.process->dead) continue;
    if (task.process->freezes > 0) {
      frozen_.push_back(turn);
      continue;
    }
    now_ = turn.at;
    digest_ = mix(digest_, now_.count() + turn.number);
    current_ = &task;
    if (current_ == &creator_) return;
    task.fiber->resume();
    if (task.fiber->idle()) idle_.push_back(&task);
  }
}

}  // namespace caravan::sim
