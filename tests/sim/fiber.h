#pragma once

#include <boost/context/fiber.hpp>
#include <cstddef>
#include <functional>
#include <span>

namespace caravan::sim {

// A stack of its own, on which one body after another runs. A body that has not returned when this
// is destroyed is abandoned as if killed: none of its destructors run.
class Fiber {
 public:
  Fiber();
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  void assign(std::function<void()> body) { body_ = std::move(body); }
  bool idle() const { return !body_; }

  // Runs the body until it suspends itself or returns.
  void resume();
  void suspend();

 private:
  boost::context::stack_context stack_;
  std::span<const std::byte> resumers_stack_;
  std::function<void()> body_;
  union {
    boost::context::fiber other_side_;  // In a union because its destructor would unwind the stack.
  };
};

}  // namespace caravan::sim
