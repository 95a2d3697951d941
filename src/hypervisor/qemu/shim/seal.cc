#include "hypervisor/qemu/shim/seal.h"

#include <fcntl.h>
#include <grp.h>
#include <linux/kvm.h>
#include <sched.h>
#include <seccomp.h>
#include <semaphore.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <initializer_list>

#include "hypervisor/qemu/shim/orders.h"

namespace caravan::qemu {
namespace {

bool limit(int resource, rlim_t most) {
  const rlimit both{most, most};
  return ::setrlimit(resource, &both) == 0;
}

// A change of user cancels the signal that ends QEMU with its keeper. The first thread must be the
// one to ask for it again, since any other could take the request with it by exiting.
bool die_with_keeper() {
  static sem_t asked;
  ::sem_init(&asked, 0, 0);
  const auto ask = [](int) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::sem_post(&asked);
  };
  if (::signal(SIGRTMAX, ask) == SIG_ERR || ::tgkill(::getpid(), ::getpid(), SIGRTMAX) != 0)
    return false;
  while (::sem_wait(&asked) != 0) continue;
  return true;
}

// Whatever it is not told to allow fails with EPERM.
class Filter {
 public:
  Filter() {
    note(::seccomp_attr_set(rules_, SCMP_FLTATR_CTL_TSYNC, 1));
    note(::seccomp_attr_set(rules_, SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_KILL_PROCESS));
  }
  Filter(const Filter&) = delete;
  Filter& operator=(const Filter&) = delete;
  ~Filter() { ::seccomp_release(rules_); }

  void allow(std::initializer_list<int> calls, std::initializer_list<scmp_arg_cmp> when = {}) {
    for (const int call : calls)
      note(::seccomp_rule_add_array(rules_, SCMP_ACT_ALLOW, call, when.size(), when.begin()));
  }
  void hide(int call) { note(::seccomp_rule_add(rules_, SCMP_ACT_ERRNO(ENOSYS), call, 0)); }
  bool install() {
    if (failure_ == 0) note(::seccomp_load(rules_));
    errno = failure_;
    return failure_ == 0;
  }

 private:
  void note(int result) { failure_ = result < 0 ? -result : failure_; }

  scmp_filter_ctx rules_ = ::seccomp_init(SCMP_ACT_ERRNO(EPERM));
  int failure_ = 0;
};

scmp_arg_cmp is(unsigned argument, scmp_datum_t value) { return {argument, SCMP_CMP_EQ, value, 0}; }

// Its RAM lies over frames that are not its own, and only the userfaultfd hides those. So no
// mapping may grow, move or be inherited, and no advice may fill one.
void allow_memory(Filter& filter) {
  filter.allow({SYS_brk, SYS_mmap, SYS_mprotect, SYS_munmap, SYS_membarrier});
  filter.allow({SYS_madvise}, {is(2, MADV_DONTNEED)});
}

void allow_threads(Filter& filter) {
  constexpr scmp_datum_t kAsLibcDoes = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND |
                                       CLONE_THREAD | CLONE_SYSVSEM | CLONE_SETTLS |
                                       CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID;
  filter.hide(SYS_clone3);  // A filter cannot see its flags. The C library then falls back.
  filter.allow({SYS_clone}, {is(0, kAsLibcDoes)});
  filter.allow({SYS_futex, SYS_set_robust_list, SYS_rseq, SYS_sched_yield, SYS_getpid, SYS_gettid,
                SYS_exit, SYS_exit_group, SYS_restart_syscall});
  filter.allow({SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending,
                SYS_rt_sigtimedwait, SYS_rt_sigsuspend, SYS_sigaltstack});
  filter.allow({SYS_kill, SYS_tgkill}, {is(0, ::getpid())});
  filter.allow({SYS_prctl}, {is(0, PR_SET_NAME)});
  filter.allow({SYS_clock_gettime, SYS_clock_getres, SYS_gettimeofday, SYS_time,
                SYS_clock_nanosleep, SYS_nanosleep, SYS_getrandom});
}

// It keeps its userfaultfd, and can do nothing with it, not even close it. So what that hides stays
// hidden for as long as QEMU lives, whatever becomes of the keeper.
void allow_descriptors(Filter& filter) {
  const scmp_arg_cmp ordinary{0, SCMP_CMP_LT, kFaultsFd, 0};
  filter.allow({SYS_poll, SYS_ppoll, SYS_eventfd2});
  filter.allow({SYS_read, SYS_readv, SYS_write, SYS_writev, SYS_close, SYS_dup}, {ordinary});
  filter.allow({SYS_recvfrom, SYS_recvmsg, SYS_sendto, SYS_sendmsg}, {ordinary});
  filter.allow({SYS_pread64, SYS_preadv, SYS_pwrite64, SYS_pwritev, SYS_lseek, SYS_fdatasync,
                SYS_fsync, SYS_fallocate, SYS_ftruncate, SYS_fstat, SYS_fstatfs},
               {ordinary});
  filter.allow({SYS_newfstatat}, {ordinary, is(3, AT_EMPTY_PATH)});  // The C library's fstat.
  for (const int command :
       {F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_OFD_GETLK, F_OFD_SETLK})
    filter.allow({SYS_fcntl}, {ordinary, is(1, command)});
  filter.allow({SYS_ioctl},
               {ordinary, {1, SCMP_CMP_MASKED_EQ, _IOC(0, _IOC_TYPEMASK, 0, 0), _IO(KVMIO, 0)}});
}

}  // namespace

// The C library repeats each of these calls in every thread.
bool become_user(uid_t user) {
  constexpr rlim_t kMostThreads = 256;
  return limit(RLIMIT_NPROC, kMostThreads) && ::setgroups(0, nullptr) == 0 &&
         ::setresgid(user, user, user) == 0 && ::setresuid(user, user, user) == 0 &&
         die_with_keeper();
}

bool filter_system_calls() {
  Filter filter;
  allow_memory(filter);
  allow_threads(filter);
  allow_descriptors(filter);
  return limit(RLIMIT_CORE, 0) && limit(RLIMIT_NOFILE, kFaultsFd) && filter.install();
}

}  // namespace caravan::qemu
