# The last check of the shared reproductions

All 298 shared reproductions ran as they are written at a2aba742, on 32 processors whose load was mostly 50 to 170. None showed a regression.

| cases | `holds` | `BROKEN` | `ERROR` |
| --- | ---: | ---: | ---: |
| The 145 older ones, which held in 0.1.0 | 107 | 3 | 35 |
| `found`, 136 | 113 | 2 | 21 |
| `field`, 13 | 11 | 1 | 1 |
| `stress`, 4 | 2 | 1 | 1 |
| All | 233 | 7 | 58 |

Of the 65 that did not hold, 45 hold once they are staged for today's design, 15 were left unstaged, 4 show known defects, and 1 fails under load.
The four cases that build a commit from before 0.1.0 were given the programs of 0.1.0 in its place.

The 233 and the 45 ran again at a09351a4, and all held. `failed-revival-stops-the-running-vm` took a second run there, since its own proxy had died when it called a member that did not listen yet.

## Known defects, and the load

| case | what it showed |
| --- | --- |
| `roll-without-a-spare` | None of three hosts was serviced. It is a known issue. |
| `memory-in-gaps-returns-slowly` | Memory went back at 400 to 581 MiB/s. It is a known issue. |
| `many_migrations_at_once_abort_with_no_fault` | 451 links were lost at a load of about 135, which is a known issue. **Two of the 120 migrations also aborted,** which the four runs in [its entry](bug-many-migrations-abort.md) did not show. Every VM ran on. |
| `upgrade-by-the-guide-installs-nothing` | Two commits between releases still have one version, so `apt-get` skips the later package. That is [left alone](open.md#left-alone), and has no test. The upgrade from 0.1.0 is not affected. |
| `thousand_lent_vms_starve_their_leases` | It allows 5,000 further handovers. There were 6,498 at a load of 100. In alternate runs at loads of 380 to 500, to which the case itself adds, 0.1.0 had 43,445 and 33,000, and a2aba742 had 3,000 and 40,000. Each timed out once. We had no quiet machine for it. |

## Cases that hold once they are staged again

These ran from a changed copy. We did not see the changed cases fail on an earlier build, so their `holds` says less.

| why they print `ERROR` | what was changed | cases |
| --- | --- | --- |
| They tell a loan by `MOVED`. | They ask `vms_lent`, and the VM's own address. | `a_source_without_an_agent_names_an_address_that_is_gone`, both `damage_that_is_found_*`, `destination_in_doubt_raises_no_alert`, `repeated_checkpoint_carries_damage_home`, `cluster-pipeline-is-reordered-by-a-recall`, `deep-queue-breaks-a-lent-vms-requests`, `given-up-write-lands-last-after-a-loan`, `restarted-agent-without-etcd-keeps-its-second-copy-running`, `transaction-runs-behind-a-moved-multi` |
| A proxy reads etcd's keys in plain text. | It speaks TLS, and looks for the registry's calls. | `agents_death_while_noting_the_leave_parts_the_group`, `deleting_a_dead_source_ends_the_only_copies`, `revival_ignores_the_other_hosts_word`, `failed_delete_gives_a_template_name_other_bytes`, `failed_fetch_takes_the_last_copy_with_it`, `host_begins_outside_the_window`, `new_vm_is_called_lost`, `failed_delete_ends_the_vm_later`, `failed-uncordon-takes-effect` |
| They take a snapshot with `etcdctl`, which fails or hangs. | They use `caravan etcd snapshot` and `restore`. | `restore_brings_back_a_finished_roll`, `a_deleted_vm_stays_unknown_behind_its_namesake`, `dump-of-a-quarantined-vm-hangs`, `prune-after-a-restore-deletes-a-last-copy-that-a-vm-maps`, `restore-makes-a-restarted-agent-exit`, `restore-undoes-a-revocation-that-every-agent-has`, `restored-record-of-a-host-deletion-hides-a-running-vm` |
| They use a key through `etcdctl`. | They use the member's socket. | `events_since_leaves_out_recent_events`, `host_without_its_token_is_called_empty`, `host_with_an_old_disk_vouches_for_a_template`, `one-damaged-rule-stops-the-list-of-rules` |
| They find the data port in etcd. | They use the fixed port. | `flapping_link_runs_the_group_on_two_hosts`, both cases of `links`, `renewal_undoes_a_revocation`, `second_folder_undoes_a_revocation`, `revoked_host_keeps_templates_from_others` |
| They start three bare etcds. | They start members, and the confirmed write must survive. | Both `member_with_an_*_disk_undoes_a_commit`, `etcd_goes_back_unnoticed` |
| They lack a member's certificate. | They issue one. | `agent-sleeps-on-after-dns-returns`, `new-authority-brings-a-deleted-vm-back` |
| A template's file or a class has another name. | They use that name. | `drain_says_empty_with_a_template_only_in_memory`, `hook_reboots_a_host_whose_template_file_is_gone`, `vm_whose_agent_died_as_it_was_made_never_runs` |
| With libfaketime 40 days ahead, an agent says that it "cannot start gRPC's threads". | The false clock also shifts absolute waits on a futex, as a real one does. | `two-wrong-clocks-erase-the-fleets-events` |

With the member's clock 40 days ahead as well, that last case erased all five events, as [its entry](bug-wall-clock-trusted.md) allows. No test shows that.

Six cases printed `holds` although their fault missed, and hold when it strikes. Three of `clients` struck after the commit, the two `etcd-secure-*` ran a command that is gone (now `certs publish`), and the agent of `one_wrong_clock_erases_the_fleets_events` never started.
We did not trace every other `holds` to its fault. One of `memory_returns_slowly_from_a_used_arena` says nothing, since it timed 0.01 s or less of the agent's processor.

## Cases that were left unstaged

The tests in this table exist, and this check did not run them.

| case | why | the project's test |
| --- | --- | --- |
| `upgraded_source_ends_the_only_copies` and `upgrade_after_leave_leaves_the_vms_stopped`, both `BROKEN` | The registry refuses an earlier agent. | None for an upgrade in mid-commit, which step 1 of the upgrade rules out. The nearest is `test_a_migration_with_copies_in_quarantine_keeps_its_figures`. |
| `upgraded_agent_is_shut_out_of_etcd` | It follows a guide's section that is gone. | `test_a_secured_cluster_of_the_first_release_opens_whole` |
| `vm-that-an-earlier-release-lent-runs-twice` | The registry refuses an earlier agent. | `test_a_copy_is_stopped_though_nothing_on_its_host_shows_that_it_was_lent` |
| `offer_is_awaited_for_ever` | It catches idle workers. They now start with the job, and the drain committed. | `Waiting.AnOfferThatIsNeverAnsweredEndsTheMigrationThoughHeartbeatsGoOn` |
| `revoked_operator_ends_a_vm` | It calls etcd's own API. | `test_a_revocation_holds_at_the_next_call_on_every_members_open_connections` |
| `host_turns_a_deletion_against_another_vm` | So does this. | `test_a_deletion_cannot_be_turned_against_another_vm` |
| `viewer_runs_a_command_as_the_operator` | So does this. | `test_a_viewer_writes_nothing_at_any_depth` |
| `host_takes_many_times_anothers_cap` | So does this. | `HostilePeers.TheTablesOfAllOffersTogetherAreBounded` |
| `full-etcd-looks-healthy` | It fills etcd from outside. | `test_a_full_etcd_says_so_until_there_is_room` |
| `leftover-vouch-lets-an-old-disk-undo-a-write` | It needs the guard's script. | `test_a_vouch_that_was_left_over_lets_no_old_disk_vote` |
| `stray-etcd-member-answers-for-the-fleet` | So does this. | `test_commands_and_agents_pass_over_a_stray_member` |
| `removed-package-keeps-etcd-from-starting` | It sets a bare etcd up by the old guide. | `test_a_member_runs_in_its_unit_and_keeps_the_package_from_being_removed` |
| `host-delete-ends-vms-that-came-after-the-host-returned` | It stops a deletion between two writes, and there is now one. | `test_vms_that_come_to_a_host_while_its_deletion_stands_still_stay` |
| `revocation-misses-a-host-that-etcd-secure-half-admitted` | `etcd secure` and etcd's users are gone. | None, since nobody can be half admitted. |
