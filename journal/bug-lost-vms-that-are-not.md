# Commands called VMs lost that were not, and one unknown that was lost

Independent checks found these with real processes.

| how it showed | the cause |
| --- | --- |
| A drain's `lost_vms` named VMs that could be revived, and one that another operator had just moved. | It began with every VM that its host lacked, and took only some of them off. |
| `host delete --force` named a VM that ran on another host. | Every copy on the host counted as a loss. |
| A VM that no host had stayed `unknown` while another of its group was in quarantine. | The listing did not heed the `missing_vms` that the source had recorded. |
| `vm delete --force` left a silent host's VM out of `may_still_run`. | It named only those of hosts that it had told. |

**The fix.** A drain and a host's deletion ask the function behind `vm list` (`control/client/sightings.h`), and call a VM lost only if that does. A host's deletion names other copies in `discarded_copies`.

**The tests.** `test_fates.py`.

**What it cost.** `host delete --force` asks the owners of the VMs of which the host had copies.
