# A VM that could not boot was an internal error, and a failed template had no name

**How it showed.** `CreateVms` with a bad `boot`, or with a template too small for a VM, failed with `INTERNAL` and pointed to a log on the host. The event of a failed `CreateTemplate` did not name the template.
An independent tester of the API found both. The command line checks the first two itself.

**Cause.** Only the guest's process looked at them, and it can only exit. The event took the name from the reply, which a failure does not have.

**Fix.** The agent checks both first, and answers `INVALID_ARGUMENT` with the reason. The event takes the name from the request.

**Test.** `test_a_wrong_request_is_refused_with_its_reason_and_recorded_by_name`.

**Cost.** The agent now reads `boot`, which it used only to pass on.

**Left alone.** `CreateTemplate` stops reading when it has the pages that the header announced, and so does not notice further pieces. The template is what was announced, and its digest is returned, so no promise is broken.
