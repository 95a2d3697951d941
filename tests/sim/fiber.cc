#include "sim/fiber.h"

#include <sanitizer/asan_interface.h>

#include <boost/context/protected_fixedsize_stack.hpp>

#ifdef __SANITIZE_ADDRESS__
// What a killed agent held is never freed.
extern "C" int __lsan_is_turned_off() { return 1; }
#endif

namespace caravan::sim {
namespace {

constexpr size_t kStackBytes = 256 << 10;
using StackAllocator = boost::context::protected_fixedsize_stack;
using Stack = std::span<const std::byte>;

Stack span_of(const boost::context::stack_context& stack) {
  return {static_cast<const std::byte*>(stack.sp) - stack.size, stack.size};
}

// The address sanitizer has to be told of each switch, before it and after it.
class Switch {
 public:
  void leave_for([[maybe_unused]] Stack stack) {
#ifdef __SANITIZE_ADDRESS__
    __sanitizer_start_switch_fiber(&saved_, stack.data(), stack.size());
#endif
  }

  // Returns the stack that was left.
  Stack arrive() {
    const void* bottom = nullptr;
    size_t size = 0;
#ifdef __SANITIZE_ADDRESS__
    __sanitizer_finish_switch_fiber(saved_, &bottom, &size);
#endif
    return {static_cast<const std::byte*>(bottom), size};
  }

 private:
  [[maybe_unused]] void* saved_ = nullptr;
};

}  // namespace

Fiber::Fiber() : stack_(StackAllocator(kStackBytes).allocate()) {
  new (&other_side_) boost::context::fiber(
      std::allocator_arg, boost::context::preallocated(stack_.sp, stack_.size, stack_),
      StackAllocator(), [this](boost::context::fiber&& resumer) -> boost::context::fiber {
        resumers_stack_ = Switch().arrive();
        other_side_ = std::move(resumer);
        while (true) {
          body_();
          body_ = nullptr;
          suspend();
        }
      });
}

Fiber::~Fiber() {
  ASAN_UNPOISON_MEMORY_REGION(span_of(stack_).data(), stack_.size);
  StackAllocator().deallocate(stack_);
}

void Fiber::resume() {
  Switch there_and_back;
  there_and_back.leave_for(span_of(stack_));
  other_side_ = std::move(other_side_).resume();
  there_and_back.arrive();
}

void Fiber::suspend() {
  Switch there_and_back;
  there_and_back.leave_for(resumers_stack_);
  other_side_ = std::move(other_side_).resume();
  there_and_back.arrive();
}

}  // namespace caravan::sim
