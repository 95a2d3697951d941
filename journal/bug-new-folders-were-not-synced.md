# New folders were not synced, and a failed listing passed for an empty one

**Who found it.** A review of the rules.

**How it showed.** By reading. A power cut could take a member's new folder or a host's first memo. An agent that could not list its notes of unmade VMs left those listed as lost.

**The cause.** Only the files were synced, and not the folders that name them. The listing's failure was dropped.

**The fix.** `make_folder` syncs each folder to which it adds one, and the first memo is made as any other durable file. The notes are tried again until they can be read.

**What it cost.** One sync for each new folder.

**The tests.** `test_a_members_new_folder_and_a_hosts_first_memo_are_synced` and `test_nor_if_the_next_agent_cannot_list_its_notes_at_first`.
