# Renewing and revoking certificates

## The problem

Up to f70948f every certificate lasted ten years, none could be revoked, and an agent read its own once, at its start. When one expired the agent said nothing,
and would not start again. Shorter lives are safe only if renewing 600 hosts is one command, and if forgetting to do so costs no VM.

## What we chose

**A renewal keeps the key.** It is then one public file, which can travel by any way and is replaced in one step. The seal on a roll, which is made with the operator's key, also outlasts it.
A new key is the answer to a theft, and still takes a copy by hand.

**etcd carries renewals and revocations, and is not believed.** On Debian's etcd [a host can write any key](etcd-access.md). So an agent takes a certificate only if the authority signed it, for the agent's own key, and it
lasts longer, and a list only if the authority signed it and it is longer. The worst that a forger can do is to keep news back, and the command then names the agents that have not confirmed.

| other ways | why not |
| --- | --- |
| Files alone, copied by the operator | That is 600 copies for each revocation. It is kept for when etcd is down, or a host's certificate has expired. |
| A call to each agent | A host that is down would miss it for good. It would also let a host's identity be replaced through the API. |
| Agents ask an authority that is always running, as kubelets do | Caravan has no central process, and `ca.key` would have to be online. |
| Lives of hours, and no revocation | The same. |
| Revoking a name, or a key's fingerprint | It needs no record of what was issued. But etcd and `openssl` understand only a list of serial numbers, and without one etcd accepts a stolen certificate as soon as its name is given out again. |
| Watching etcd, in place of a look every 5 s | Our client of etcd has only single requests, which it races between members. The look adds 0.2 requests a second for each host, to some 0.8. |

**An expired certificate no longer keeps an agent from starting.** Without an agent, a VM waits at its first write to a shared page. With a life of one year, that would have been how most people learned of the expiry.

**A viewer's calls are listed, and all others are refused,** so a call that is added later is closed until somebody opens it. `GetWorkload` is not listed, because a simulated VM's memory follows from its seed.

## What surprised us

- gRPC 1.51's C++ interface can reload a server's certificate only from two fixed paths, and a renewal from etcd is not at the path of the file that it replaces. Its C interface asks a callback before each handshake, so we use that.
- etcd lets anybody renew a lease, even a user whom it has deleted. A revoked host would have looked alive to placement, so revoking it also ends its lease.
- etcd reads its own certificate and its list of revocations at each handshake, so neither needs a restart. `test_certificates.py` holds it to both.
