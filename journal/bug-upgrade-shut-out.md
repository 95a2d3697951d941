# An upgrade left a host without an agent

An independent check of 411e67d reported it.

Case: `guests:upgraded_agent_is_shut_out_of_etcd`.

**How it showed.** An agent that was upgraded as the guide said waited for ever, because etcd did not let it read keys that were new. After an upgrade from e3a8a32 it refused the VMs.

**Cause.** The guide did not say to run `caravan etcd secure` again. The package replaced the agent whatever layout its VMs' shared memory had.

**Fix.** The guide begins with `etcd secure`. The package's `preinst` refuses while the user `caravan` has a VM of another layout.

**Tests.** `tests/cluster/test_package_upgrade.py`. It gives the script a stand-in for such a VM, and does not install over a real e3a8a32.

**Cost.** An upgrade has one more step, and a host with VMs of an older layout must be drained first.

An independent check read the script, and found no fault. It ran nothing.
