# A renewal was promised to a host that had another key

**Who found it.** An independent check of certificates.

**How it showed.** After a second `certs issue` whose files were never copied, `certs renew` exited with 0 and said that a host which was down would get its renewal. It was of the new key, so the host never took it.

**The cause.** Only a live agent was asked what it has.

**The fix.** The date that the host last published is looked up in the folder's ledger. Unless that certificate has the renewal's key, the host is `unconfirmed`, and the command fails and says to copy its files.

**What it cost.** It also fails for a host that is down and was last renewed from another copy of the folder, though that host will take the renewal.

**The test.** `test_no_renewal_is_promised_to_a_host_that_went_down_with_another_key`.
