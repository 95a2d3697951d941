# A stray member answered for the fleet

**Who found it.** An independent check of operators' mistakes, as `stray-etcd-member-answers-for-the-fleet`.

**How it showed.** A listed member was reinstalled with only itself in `--members`. Commands listed an empty fleet with exit code 0, and agents rejoined it as a registry that had lost its data.

**The cause.** A caller believed whichever URL answered first.

**The fix.** `src/registry/recovery/strays.h`. A call says how many URLs its caller lists. A cluster with at most half as many members does nothing until the caller has chosen it, having heard from the other URLs. `etcd status` and `etcd snapshot` pass over a stray too.

| other options, rejected on paper | why not |
| --- | --- |
| A caller remembers its cluster's id. | A restore changes it, and a command has nowhere to keep it. |
| A small cluster is always refused. | Agents would need a restart after a restore on fewer members, and a member could not have two addresses. |
| A member refuses a certificate with more addresses than `--members` has. | One member may have several. |

**What it cost.** Nothing for a list of the members. Several URLs for one member cost a round of calls, and a second if one is silent. A lone member that has never had a host is refused if the list also has a dead URL. A stray on which a snapshot was restored is followed while every other member is silent, since it then looks just like a restore on fewer members.

**The tests.** `strays_test.cc` and `test_strays.py`.
