# Nothing fenced the drain of a host without VMs

**Who found it.** Independent checks of orders and of the API.

**How it showed.** Such a drain cordoned its host after the command had said that it was called off, and it committed although a proviso was false.

**The cause.** Both are checked as a migration's record is opened, and this drain opened none.

**The fix.** It makes the same call before it cordons. The registry checks the same conditions, and writes only the outcome that closing the drain would write, after which nobody can call it off. A whole record would have needed a destination, and would have had to be settled after a crash.

**What it cost.** One more write. An agent that dies just after it leaves one small key behind.

**The tests.** `test_a_drain_of_an_empty_host_that_was_called_off_sets_no_cordon` and `test_the_drain_of_an_empty_host_keeps_to_its_provisos`.
