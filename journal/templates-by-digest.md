# A template's file is named by its digest, and its name is a tag

**The problem.** A file had its template's name, so a host that found other bytes under that name in etcd had to decide alone which was out of date.
[bug-template-refused-after-a-restore.md](bug-template-refused-after-a-restore.md) tells how refusals, disputes and marks each mended one case. Two were left: a true file was refused, and a stale one made VMs.
No host can decide this, since an old etcd looks to it just like an old folder. The registry now knows the difference, because a restore begins a generation.

**The rule** is in `registry/records/template_tag.cc`. A host reports every copy that it has, and none is refused.

- If an operator has created or picked the template in this generation, that stands. The registry has lost nothing since, so all other bytes are older. They are kept, untagged.
- Otherwise the name means what hosts report. If that differs, it is conflicted until an operator picks.
- A snapshot's tag yields to the first report, unless it lists those bytes as replaced. That is a conflict too: the folder may be older still, or the operator may have gone back.

**Options.** These were weighed by their cases, and none was timed.

| option | why not |
| --- | --- |
| Every disagreement is a conflict. | One host with an old disk, or one that lies, could stop the whole fleet from making VMs, again and again. Now it can do so once in a generation, until the first pick. |
| After a restore, any difference from the snapshot is a conflict. | It asks for a pick although only one version is left and nothing speaks against it. |
| No tag: work the meaning out from the holders' records. | Each new VM would read a key for every holder, and a sole holder's old folder would change the name in silence. |
| Only the registry remembers a pick. | The next restore would undo it, and every `~refused` file of 0.1.0 would make a conflict at the upgrade. So a host renames the file to end in `~untagged`, and back if it is picked. |
| The file's name is the digest alone. | Two names may have the same bytes, and operators look for files by name. |
| Templates travel in the inventory of `Sync`. | An inventory can be overtaken by a creation or a deletion. A report of one name is made in that name's turn, behind the fences that those have already. `Sync` only says in which generation all were reported. |

**The upgrade.** A holder's record of 0.1.0 reads as a list of one copy, and a name without a tag gets one from its holders. An agent renames each file, and the folder means the same before and after each step.
A `~refused` file becomes untagged. One that was still in dispute is tagged, so that it wins or conflicts. Marks are not read.
`ReleasedFolder` in `tests/sim/templates_test.cc` cuts the power at every step.

**What no rule can tell.** If the only file of the latest bytes is lost together with etcd's record of them, and the snapshot does not know the surviving bytes to be older, those get the name.
The same holds while the host with the latest bytes is given up. The name is conflicted when it returns.

**Copies to many hosts.** `--to` takes its copies back if one host fails. `--selector` does not, since some hosts of a large fleet are always away.
Agents preferred holders of their own site already, but hosts that began together found none, and each fetched from afar. So one host in each site goes first.
