# A template that came twice, or moved on early, was no longer shared

An independent check of 411e67d reported it.

**How it showed.** Two VMs of one template moved to one host at the same time (`memory:two_groups_at_once_lose_their_template`), or the host fetched
the template while a VM was on its way (`memory:template_copied_during_a_drain_is_lost`). The VMs shared nothing afterwards, and not even when back
on the template's own host. So did a VM that committed under `--commit each` and moved on before its group had ended
(`memory:commit_each_moves_on_without_its_template`).

**The cause.** A frame that arrives is only *claimed* to be a template's page, until it has been audited. Claims were accepted when the whole migration ended,
and one for a page that had a frame by then was erased. Nothing else remembered what the frame was.

**The fix.** One rule: a resident has passed its audit, so what is claimed of its frames is true. `TemplateMerger` walks each new resident's table in the background, and accepts
the claims. Where the page has a frame already, it compares the bytes, and gives the VM that frame. A VM that sets out before then has its claimed frames offered as the template's.
Claims are in the ledger, so a later agent finishes the work.

Letting one party at a time bring a template was weighed too. A paused drain would then have held up every other drain and `vm create` that needs that template.

**Tests.** `TemplateSharing.*` in `tests/sim`. Every seed now also requires that no claim is left when things have settled.

**The cost.** While two parties bring a template, it is sent twice and needs room twice, as before. A VM is stopped for the time that it takes to change 128 entries of its table,
once for each 128 pages that are merged. Sharing that an older agent has lost does not come back. No format or message changed.

An independent check read the change to the simulator's judge of P7. It excuses two frames only if the host's own index marks both as the same page of the same template, which is the merging that P7 asks for.
So it trusts that index, and leaves a wrong mark to the judge of P1, which compares the bytes.
