// Linked into every program of the `tsan` preset.
//
// Debian's gRPC, Abseil and OpenSSL are not instrumented. ThreadSanitizer sees their calls
// to memcpy and free but not their locks, so left alone it reports thousands of races that are
// none. Three things cure that without hiding any access made by our own code:
//
//  1. It is told to ignore the C library calls that those libraries make.
//  2. It is shown Abseil's locks, which are gRPC's too, and which order what gRPC hands to us.
//     gRPC's queues of events have none, so it is shown that an operation begins before it ends.
//  3. exports.map keeps those libraries from calling our instrumented copies of templates.
//
// One function of gRPC's own headers is exempt, since it is compiled with our code. It copies the
// text of an error, which another thread may have handed over through a queue that has no lock.
//
// Mutex::LockWhen and reader locks are not covered: use the standard library's instead.

#include <absl/synchronization/mutex.h>
#include <absl/time/clock.h>
#include <dlfcn.h>
#include <grpc/grpc.h>
#include <sanitizer/tsan_interface.h>

extern "C" const char* __tsan_default_options() {
  return "halt_on_error=1 second_deadlock_stack=1";
}

extern "C" const char* __tsan_default_suppressions() {
  return R"(
called_from_lib:libabsl_cord.so
called_from_lib:libabsl_graphcycles_internal.so
called_from_lib:libabsl_random_internal_pool_urbg.so
called_from_lib:libabsl_status.so
called_from_lib:libabsl_strings.so
called_from_lib:libabsl_time_zone.so
called_from_lib:libcrypto.so
called_from_lib:libgpr.so
called_from_lib:libgrpc.so
called_from_lib:libgrpc++.so
called_from_lib:libssl.so
called_from_lib:libupb.so
race:grpc::internal::CallOpClientRecvStatus::FinishOp
)";
}

namespace {

// The library's own definition of the function that calls this one.
template <typename Function>
[[gnu::noinline]] Function* original() {
  Dl_info caller{};
  ::dladdr(__builtin_return_address(0), &caller);
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, caller.dli_sname));
}

template <typename Wait>
auto while_unlocked(absl::Mutex* mutex, Wait wait) {
  struct Relock {
    ~Relock() { __tsan_acquire(mutex); }
    absl::Mutex* mutex;
  } const relock{mutex};
  __tsan_release(mutex);
  return wait();
}

}  // namespace

// Abseil's variants with a timeout call those with a deadline.

void absl::Mutex::Lock() {
  static auto* const lock = original<void(Mutex*)>();
  lock(this);
  __tsan_acquire(this);
}

bool absl::Mutex::TryLock() {
  static auto* const try_lock = original<bool(Mutex*)>();
  if (!try_lock(this)) return false;
  __tsan_acquire(this);
  return true;
}

void absl::Mutex::Unlock() {
  static auto* const unlock = original<void(Mutex*)>();
  __tsan_release(this);
  unlock(this);
}

// Abseil has whichever thread unlocks evaluate the condition, out of sight. Polling is in plain
// view.
bool absl::Mutex::AwaitWithDeadline(const Condition& condition, Time deadline) {
  while (!condition.Eval()) {
    if (Now() >= deadline) return false;
    Unlock();
    SleepFor(Milliseconds(1));
    Lock();
  }
  return true;
}

void absl::Mutex::Await(const Condition& condition) {
  AwaitWithDeadline(condition, InfiniteFuture());
}

void absl::CondVar::Wait(Mutex* mutex) {
  static auto* const wait = original<void(CondVar*, Mutex*)>();
  while_unlocked(mutex, [&] { wait(this, mutex); });
}

bool absl::CondVar::WaitWithDeadline(Mutex* mutex, Time deadline) {
  static auto* const wait = original<bool(CondVar*, Mutex*, Time)>();
  return while_unlocked(mutex, [&] { return wait(this, mutex, deadline); });
}

// An operation's tag comes back with its event, often on another thread.

grpc_call_error grpc_call_start_batch(grpc_call* call, const grpc_op* operations, size_t count,
                                      void* tag, void* reserved) {
  static auto* const start = original<decltype(grpc_call_start_batch)>();
  __tsan_release(tag);
  return start(call, operations, count, tag, reserved);
}

grpc_call_error grpc_server_request_registered_call(grpc_server* server, void* method,
                                                    grpc_call** call, gpr_timespec* deadline,
                                                    grpc_metadata_array* metadata,
                                                    grpc_byte_buffer** payload,
                                                    grpc_completion_queue* calls_queue,
                                                    grpc_completion_queue* queue, void* tag) {
  static auto* const request = original<decltype(grpc_server_request_registered_call)>();
  __tsan_release(tag);
  return request(server, method, call, deadline, metadata, payload, calls_queue, queue, tag);
}

grpc_event grpc_completion_queue_next(grpc_completion_queue* queue, gpr_timespec deadline,
                                      void* reserved) {
  static auto* const next = original<decltype(grpc_completion_queue_next)>();
  const grpc_event event = next(queue, deadline, reserved);
  if (event.type == GRPC_OP_COMPLETE) __tsan_acquire(event.tag);
  return event;
}
