# Three slips of the interface

Independent checks of the commands and the API found these.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| `PauseVms` with `uids` and no `names` succeeded, and paused nothing. So did the other orders. | The uids only qualify the names. | Such an order is refused. To act on the uids would surprise a caller who passes all that `CreateVms` returned. | `test_an_order_with_uids_and_no_names_is_refused` |
| `vm dump` and `vm pagemap` printed raw bytes under `-o json`. | They did not look at the flag. | They refuse it, so a script that gave it must leave it out. | `test_raw_bytes_are_not_passed_off_as_json` |
| Only `migration set` took `--bandwidth unlimited`. | It had a parser of its own. | All commands share one. | `CommandTest.TakesTheDefaultBandwidthByItsName` |

`template prune` was also reported for exiting with 1 when a host is silent. It names that host and prunes the others, which is what the guide says, so it stays.
