# A closed folder hid an operator's settings

**Who found it.** An independent check of the settings.

**How it showed.** An `operator.toml` in a folder that its user could not enter was passed over, so a command went to the fleet of `/etc/caravan` or to the local cluster.

**The cause.** [An earlier fix](bug-settings-led-to-another-fleet.md) refused every closed folder. That shut out users who run with another's `HOME`, and was undone.

**The fix.** The closed folder's owner tells the two apart. If it or its parent is the user's own, the file is an error. Otherwise it is another user's, and is passed over. For root the parent does not count, since root owns `/home`: our first version missed that, and failed root with another's `HOME` on NFS.

**What it cost.** A user whose `~/.config` belongs to root and is closed must mend that, or give `--etcd`.

**The test.** `Settings.AClosedFolderIsPassedOverOnlyIfItIsAnotherUsers`.
