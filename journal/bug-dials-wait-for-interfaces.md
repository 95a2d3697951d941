# A dial waited while any interface of the machine was changing

**How it showed.** During one minute of the fault suite, on a machine that had lost half of its processor time, the drains of seven workers waited 4 to 19 s for their first link. The median wait was 0.15 s.

**Cause.** Each dial lists the machine's addresses, to choose the one to leave from. That takes a lock which the kernel holds while it makes or ends any interface or network namespace.
Over 100 s of that suite `getifaddrs` took up to 0.34 s, and a plain `connect` up to 0.02 s. We infer that the long waits had this cause, and did not trace them.

**Fix.** The list is not read if the host's address is on loopback, or is the one that the kernel would choose anyway. A datagram socket that is connected to the peer shows that choice, and sends nothing.

**Test.** `faults/test_addresses_of_hosts.py` and `test_networks.py` hold the choice of address to what it was. No test holds the kernel's lock, and the gain was not measured.
