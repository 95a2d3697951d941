# A drain that waited for etcd slowed its VMs, and blamed the link

An independent check of 411e67d reported it.

Cases: `endings:slowed_to_a_halt_while_waiting_for_etcd`, `endings:link_is_blamed_for_the_destinations_etcd`, `endings:reason_quotes_figures_that_the_link_does_not_have` and `rest:destination_in_doubt_raises_no_alert`.

| how it showed | cause | fix | test in `Hindered` |
| --- | --- | --- | --- |
| VMs fell to a step a second while the source waited for etcd, and `vms_throttled` was 0. | The throttle stayed on. Its ration follows what the link carries, which was only what the ration allowed. A suspended migration's figure was cleared. | Nothing is throttled while the commit waits for etcd, on either host, and the figure stays. | `GuestsAreNotSlowed…` |
| A destination without etcd ended a drain with advice about bandwidth. | Only the planner was asked what was in the way. | A leave that has stood for 2 s on a working link is named, in the status and in the abort. | `ADestinationWithoutEtcd…` |
| A reason quoted a round trip of 1 ms for 450, and a rate that the way back never had. | Those were the planner's figures: the shortest round trip ever, and an assumed rate. | It quotes the latest round trip, and the bytes of the last seconds. | `AReasonQuotes…` |
| `caravan_migrations_in_doubt` was 0 on a destination that could not list its arrivals. | Only the wait for the outcome counted as doubt. | The wait for the list counts too. | `ADestinationThatCannotList…` |

**Cost.** While a drain waits for etcd its copy falls behind, and has to converge again afterwards.

**Checked.** An independent check read the fix and ran fresh seeds of the simulator over it, and found no way to break it.
