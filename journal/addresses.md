# Addresses: a port must not come to mean another guest

## The problem

The kernel chose each guest's port, and it reuses ports freely. After a cancel and a retry, an address that
`MOVED` had given for one guest belonged to another in 8 of 99 retries with 40 guests. A client read another
guest's secret, and its write landed there. A guest's protocol has no handshake in which to check a name, so
the address itself has to stay true.

## The options

Only the last two were built.

| option | why not |
| --- | --- |
| Keep each old socket bound | It takes a descriptor for each copy that ever ran, and ends with the agent. |
| Always give a VM the same port | It does nothing for deleted VMs. And a client could no longer tell a retried copy from one that ran on after its abort, which the fault tests' check of P3 relies on. |
| A cursor in a range of our own | Two agents on one IP walk into each other's old ports. |
| A ledger for each IP in shared memory | It is lost at a reboot. |
| A write to etcd for each port | It puts etcd in the way of every launch. |
| Giving out no port for ten minutes after a start with a doubtful state folder | An agent cannot tell that a folder is old, and a host that has just rebooted is the very one that VMs are sent back to. |
| A cursor and a list of blocks in the state folder | We shipped this first, and it was wrong: see below. |
| Blocks that are reserved ahead in etcd | Chosen. |

## Why the state folder failed

An agent must start even if it cannot write its state folder, so the file was written on a best-effort basis. We reckoned
with a missing file, which leads to a random place in the range, and overlooked a stale one, which leads to the same place
every time. An independent check restarted an agent whose folder was full or read-only. One address served five guests in
turn, and a client read another guest's data, in 5 of 5 trials. A folder that is restored from a backup does the same, and
no care in writing the file can prevent that. That design can be read at d3c40a5.

## The design

`hypervisor/simulated/guest_ports.h` takes ports in order from a range that the kernel does not choose from, in blocks of 16.
No port is given out until etcd has acknowledged that its block is this agent's. There is one key for each IP address, which is
changed by compare-and-swap, so agents that share an address keep apart even while one of them is down. The agent holds a block until
ten minutes after its last guest has gone. A new agent cannot know when its predecessor last used a block, so it starts the ten
minutes afresh for all of them, [by the monotonic clock](bug-wall-clock-trusted.md#addresses). The state folder plays no part.

etcd stays out of the way. The agent keeps up to a 128th of the range in reserve, which is 120 ports by default, and refills it in the
background. A larger group waits for one read and one write for each further 120. Adopting a guest, or replacing its
process, uses a port that the agent holds already, so VMs that are not moving still never depend on etcd. A restart wastes the
reserve, so none is kept once half of the range is taken.

The agent also keeps the first port of each block bound, without listening. That keeps out the agents of another cluster
on the same address, such as a second local one. The other ports simply close with their guests, so an aborted copy refuses connections.

The default range has 15,360 usable ports. A group of 1,000 would use those up in 16 attempts, so once half of the
blocks are held, a VM gets its own last port again. If there is still none, the launch fails: we would rather
refuse a guest than misdirect a client.

With 200 guests and 8 retries, and with 8 rounds of creating and deleting 150, `test_addresses.py` found a reused
address before the change and finds none after it.

## What remains

- If etcd loses its data and the host loses [its own copy](bug-address-reused-after-a-restore.md), the next agent knows only the blocks of living guests. The
  guide to a restore therefore says to wait ten minutes before VMs are created on such a host or moved there.
- If etcd fails while a destination is starting more guests than it has ports in reserve, the drain aborts.
- Two clusters on one IP address keep apart only for the blocks that a running agent holds.
- Other programs that bind a port of the range on purpose are not stopped.
