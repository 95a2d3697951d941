# What a roll assumes of its hook

**The problem.** `fleet roll --exec 'ssh "$1" reboot'` exited with 0 and lost every VM. The hook returned before its reboot began, the agent still
answered, and the roll filled the host. `--expect-restart` prevented that, but it was off, and only a bold line in the guide said so. A hook also had no time limit.

**Whether the hook reboots.**

| option | why not |
| --- | --- |
| Expect a restart by default. | Every hook that does not reboot would wait 15 minutes and then fail its host. |
| Wait a while after each hook. | No wait is long enough for `shutdown -r +10`, and each costs every host of every roll. |
| Look for `reboot` in the command. | It is usually inside a script. |
| **Ask.** | Chosen. It breaks scripts that give neither flag, with exit code 2, before anything is done. |

A roll of 0.1.0 that did not expect a restart stored nothing, which could mean either. It still opens, `fleet resume` asks for the flag, and `fleet cancel` leaves
a host cordoned if its hook has just run. A command that takes over a roll which has the answer need not repeat it.

**When the time is up.** The first idea was to leave the hook alone, since a patch that is cut short can break a host. But that host is empty and cordoned, whereas a hook
that is left behind may wake up after an operator has accepted the host, and reboot it under its VMs. So the hook's process group is ended. That does not end what
`ssh` began on the host, so the host is `interrupted` and not `failed`: it counts towards `--max-unavailable`, and its cordon cannot be lifted until somebody has looked.
The default of an hour is a judgement, and was not measured.
