# Ports, addresses, and reasons that name their cause

## The problem

An independent check ran Caravan on networks as operators have them. The port for migrations changed with each start, so a firewall
could admit other hosts only by address. A host with two addresses called from the one that routing chose, and such a firewall
dropped 248 of its packets. IPv6 was refused, and so was a member's name of over 63 bytes.

## The port

| option | verdict |
| --- | --- |
| The API's port plus 1 | Several agents on one address are started with neighbouring ports. |
| One fixed number | Only one agent of an address could have it. |
| The API's own port, told apart by the first packet | It can never collide. But a firewall could not tell operators from hosts, and the API's accepting thread would have to read strangers' handshakes. Not built. |
| The API's port plus 1500 | Chosen. 1000 was passed over since people number their own ports in thousands. |

If the port is taken, the agent warns and takes any. To refuse would keep an upgraded agent from its running VMs.

## Where a connection leaves from

Always binding to the address of `--listen` would cut off a host whose members are on a management network with no route to that
address, which worked before. The first rule was to bind unless the machine shares another network with the peer. An independent check put
the members behind that network's router, and the agent never joined. So it also asks the kernel by which interface a packet from that address
would leave, and binds only if that one has the address. Asking for the kernel's own choice of address would have missed routing rules by source. gRPC 1.51 has no setting for
this. It has a hook for its sockets, whose header it does not install, so `security/dialling.cc` declares the structure.

## IPv6 beside a running guest

A guest's shared memory held an address in one word, and its layout must stay. An IPv6 address is kept in bytes that were zero, and
the word only says so. A guest of 0.1.0 reads that word as `0.0.0.0:0`. A real port there would have sent its clients to whatever
listens on their own machine. `MOVED` has no brackets, because Redis writes none and its clients split at the last colon.

## A host whose address changes

Starting a new process for each guest would work for those of 0.1.0 too, but an agent that died between the two processes would
lose the VM. So the guest opens a second listener when its new agent asks. One of 0.1.0 cannot, and gets its new address by a migration.

## A path that drops large packets

The first guess was to pad the greeting message. It was never sent: the answering side's TLS handshake is itself large enough to be
dropped, and the caller, whose own packets had all been acknowledged, blamed a frozen agent. So the very first message is padded,
on one stream of each link. The second guess was that the caller would then time out. The other end's 3 s begin earlier, so the
caller saw a closed connection. It now asks the kernel in either case: nothing acknowledged after several tries means the path.

## Linux 6.1

Two options of TCP came with 6.15, and their failure was ignored. Without the cap on the timer, a link that was cut is still
replaced by a new one. Without the floor, a lost packet with none behind it waits 200 ms, where 20 ms was meant. There the stream
now sends an empty message after that time, whose acknowledgement shows the gap. A test with those options refused checks when the
message is due. Nothing was run on a real 6.1, and the gain in stalls was not measured.
