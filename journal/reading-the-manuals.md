# The code, read against what it relies on

This is one reading, with no power cut staged. The manual pages are those of Debian 12: QEMU 7.2, systemd 252 and Linux's 6.03. Of the other sources only excerpts were read, from stored copies of no fixed version.

## Mismatches

| where | the source says | what the code did | now |
| --- | --- | --- | --- |
| `replace_file` | `fsync(2)`: a file's entry needs a sync of its folder. | It promised "durably", but synced only the draft, and not the rename. After a power cut, a new key, a list of revocations or a member's pledge could be missing or old. `VmFolder::write` synced its folders itself. | Mended. `tests/cluster/test_syncing.py` traces the calls. |
| `MemoFile::write` | The same. | It syncs the memo, but not its folder when the file is new. | Open. It concerns only a host's first memo. |
| `make_folder`, for certificates and a member's data | The same. | A new folder's own entry is not synced. Templates and saves use `make_durable_folder`. | Open. |
| The disk's server | NBD's `proto.md`: the oldstyle handshake is no longer developed, and the reference implementation has dropped it. | It speaks only that. | Left. QEMU 7.2 takes it, and is the only client. Check it before allowing another QEMU. |
| `EtcdWatch` | etcd's API: a watch may end with `canceled` and no `compact_revision`. | It reads only the second. | Left. Such a watch runs into its time limit, so this costs time and gives no wrong answer. |
| The agent's `ExecStop=` | `systemd.service(5)`: it should wait for the stop, since the kill signal follows at once. | It only sends SIGPWR. | Harmless. The agent takes both signals in either order, and `TimeoutStopSec=` is infinite. |

## What was compared, and agrees

| subject | compared | not compared |
| --- | --- | --- |
| Syncing | The order of sync, rename and folder's sync for templates, saves, bases, VMs' files, a disk's log and a member's `move_file`. An overlay's data is synced before its bitmap. | Direct I/O of saves. Any one file system's behaviour after a failed sync. |
| QMP | The arguments of `add-fd`, `getfd`, `set-action`, `migrate-incoming` and the two `xen-*-devices-state` commands, and the meaning of `x-ignore-shared`. QEMU's source truncates the file of a saved state, so a shorter state leaves no tail. | The format of the migration stream, which the keeper splices and no manual promises. Devices' properties, the command line and the guest agent's protocol. |
| NBD | The greeting, the layout of requests and simple replies, and that a flush covers every write answered before it. Flags and type are read as one word, which holds since no flag is offered. | The error values and the limits on sizes. |
| cloud-init | `status` exits with 2 for warnings since 23.4, and with 0 before that and in some distributions. User data that cannot be parsed is only a warning, with the words that the keeper looks for in the log. | The NoCloud seed's label and files, and the network's configuration. |
| systemd | `systemctl kill --kill-whom`, and that `MemoryDenyWriteExecute=` rules out a JIT, for which `qemu.conf` lifts it. | The other sandbox settings, and the order of units at a shutdown. |
| etcd | The field numbers of a watch and its events. A transaction with no operations counts as serializable, which `EtcdSocket::send` prevents. | The other field numbers, leases, the log's format, the tokens and the flags. |
