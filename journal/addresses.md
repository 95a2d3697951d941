# Addresses: a port must not come to mean another guest

## The problem

The kernel chose each guest's port, and it reuses ports freely. After a cancel and a retry, an address that
`MOVED` had given for one guest belonged to another in 8 of 99 retries with 40 guests. A client read another
guest's secret, and its write landed there. A guest's protocol has no handshake in which to check a name, so
the address itself has to stay true.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Keep each old socket bound | It takes a descriptor for each copy that ever ran, and ends with the agent. |
| Always give a VM the same port | It does nothing for deleted VMs. And a client could no longer tell a retried copy from one that ran on after its abort, which the fault tests' check of P3 relies on. |
| A cursor in a range of our own | Two agents on one IP walk into each other's old ports. |
| A ledger for each IP in shared memory, or in etcd | The first is lost at a reboot, and the second puts etcd in the way of replacing a process. |
| A cursor, and blocks that are claimed from the kernel | Chosen. |

## The design

`agent/daemon/guest_ports.h` takes ports in order from a range that the kernel does not choose from, in blocks of 16. The
agent keeps the first port of a block bound, without listening, until ten minutes after the block's last guest has
gone. That one socket keeps every other agent on the IP out of the block, with no protocol between them. The other
ports simply close with their guests, so an aborted copy refuses connections as before. The state folder lists the blocks, and the
next agent claims them again.

The default range has 15,360 usable ports. A group of 1,000 would use those up in 16 attempts, so once half of the
blocks are held, a VM gets its own last port again. If there is still none, the launch fails: we would rather
refuse a guest than misdirect a client.

With 200 guests and 8 retries, and with 8 rounds of creating and deleting 150, `test_addresses.py` found a reused
address before the change and finds none after it.

## What remains

- Without its state folder, an agent knows only the blocks of living guests. It goes on from a random one of the 1,024,
  so it is unlikely, and not impossible, that it meets a block in its cooldown.
- While an agent is down its claims are gone, and another agent on the same IP may take one of those blocks.
- Other programs that bind a port of the range on purpose are not stopped.
