# A fault test did not restart a host that it had killed

## How it showed

CI found it. `test_a_drain_whose_guests_both_hosts_have_lost_does_not_succeed` failed once, after waiting a minute for every host to be reachable. The destination had been killed, and its log and its state folder showed no later agent.

## The cause

The fault lay in the tests, and not in the system. `Daemon.kill` waited until `/proc` called each process a zombie, which it does as soon as the first thread has ended. `Daemon.running` asks `waitid`, which says so only after the last.
This test heals straight after it kills. In between those two moments the harness took the agent for alive, so it started no other. With a process of 41 threads, `running` was still true after 65 of 100 kills.

Every test that waits for a process to die had the same gap, in which the process may still hold its locks and its ports.

## The fix

`process_state` calls a process a zombie only when it has no other thread. After that, `running` was true after none of 100 kills. The fault test, its limits and its timing are as they were.

## The test

`test_a_process_is_not_dead_until_its_last_thread_is` has a process whose first thread ends alone, and fails every time without the fix.

## What it cost

Nothing. The system did not change.
