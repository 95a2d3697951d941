// Linked into every program of the `tsan` preset.
//
// Debian's gRPC, Abseil and OpenSSL are not instrumented. ThreadSanitizer sees their calls
// to memcpy and free but not their locks, so left alone it reports thousands of races that are
// none. Three things cure that without hiding any access made by our own code:
//
//  1. It is told to ignore the C library calls that those libraries make.
//  2. It is shown Abseil's locks, which are gRPC's too, and which order what gRPC hands to us.
//  3. exports.map keeps those libraries from calling our instrumented copies of templates.
//
// One function of gRPC's own headers is exempt, since it is compiled with our code. It copies the
// text of an error, which another thread may have handed over through a queue that has no lock.
//
// Mutex::LockWhen and reader locks are not covered: use the standard library's instead.

#include <absl/synchronization/mutex.h>
#include <absl/time/clock.h>
#include <dlfcn.h>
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

// Abseil's own definition of the function that calls this one.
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
