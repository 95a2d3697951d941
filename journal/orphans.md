# What a destination's copies need when their agent dies

An independent check at f70948f killed only the destination's agent, and found two faults.

## A template's frames were forgotten

Only the `Importer` knew which of the frames that had arrived were a template's, and it entered them in the host's index at the very end.
If the agent restarted between the leave and that end, the guests lived on and the knowledge did not. Three VMs that then moved back
one at a time took 32,768 frames instead of 18,023. A copy that was revived from quarantine had the same fault.

| option | why not |
| --- | --- |
| Index the frames as they land. | Another group could link frames that no audit has passed. And of two groups that bring the same page, the one that aborts could take the place of the one that commits. |
| Index them on taking leave. | It is a walk of the template in the commit's path, and an agent can die half way through it. |
| Have the next agent ask the source. | The source may be gone for good. |
| **Note a claim in the ledger, and accept it later.** | This was chosen. |

A frame is marked with its template and page as soon as it is allocated, with a flag that says that this is only a claim. The flag took spare bytes
of the existing mark, so an arena of the earlier version is still adopted. A claim ends with its frame's life, as an entry of the index does. It is accepted
at the end of the migration, as before, or by a new agent as it recounts the frames of a guest that is past its audit. Neither depends on how the guest then
becomes a resident. The price is one more walk of each template before the destination accepts, which we have not measured.

## The copies held their memory for 29 s after the abort

A copy without leave exits at an instant that its agent keeps putting off, to `--resume-within` and 3.5 s ahead. It must be that far ahead, because
an agent that was only frozen resumes its migration. But a new agent ends such copies anyway, so after a death there is nothing to wait for.
A shorter expiry would have given up resumption after a freeze. Instead each guest now gets a pidfd of its agent, which tells the two apart,
and brings its exit forward to 3 s after the death. A copy with leave has no expiry, and is not affected.

We considered having a copy punch its own frames out of the arena. It cannot know which of its read-only frames a resident shares, and it would race with
the next agent's recount. So on a host with residents the memory still waits for the next agent, and P5 says so.
