# The upgrade stopped at a question about `agent.toml`

**Who found it.** An independent check of the upgrade.

**How it showed.** On a stock Debian, `apt-get install -y` exited with 100 on every configured host, and the old agent ran on.

**The cause.** dpkg asks whenever both the operator and the package have changed a conffile, and the package had changed its comments and its last lines.

**The fix.** The released files stay byte for byte as they are. A maintainer script could have made them from examples, but dpkg would then no longer look after them.

**What it cost.** Their comments cannot be improved. So `agent.toml` omits `migration_listen`, allows 1% for page tables where the guide is to be followed, and ends in `[label]`, under which a setting is refused with its reason.

**The test.** `test_a_released_file_of_settings_never_changes`, and `test_an_upgrade_shelters_the_vms_of_the_release_and_strands_no_member`, which installs without any answer for dpkg.
