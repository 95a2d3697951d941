# SIGHUP ended an agent or a member

An independent check of 0.1.0 found it.

**How it showed.** The process died. The agent's unit had since been made to restart it, but systemd takes that death for a clean one, so a member stayed down.

**The cause.** Only SIGTERM, SIGINT and SIGPIPE were handled.

**The fix.** Both block SIGHUP, SIGUSR1, SIGUSR2 and SIGXFSZ. So one that runs in a terminal outlives that terminal. SIGQUIT still ends it with a core dump, which is what that signal is for.

**Test.** `test_only_sigterm_and_sigint_ask_a_service_to_end`.
