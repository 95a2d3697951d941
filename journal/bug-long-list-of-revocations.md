# A long list of revocations ruined the authority's folder

**How it showed.** An independent check of certificates revoked 1,000 hosts after 28 renewals. No command could use the folder from then on.

**The cause.** Every serial number was listed, and the file was read only up to 1 MiB.

**The fix.** Caravan goes by one entry for each revocation, so it adds serial numbers only up to 2,048. A file is read whole. One that is too long for etcd loses the serial numbers that other entries cover, and is not written if it is still too long.

**The tests.** `LongLedgerTest` and `RevocationsTest.AListThatTheFleetCouldNotTakeIsNotWritten`.

**What it cost.** Other programs that read `ca.crl`, such as OpenSSL, do not see revocations beyond those 2,048 certificates. The limit in the guide is 1,408 KiB, less those, divided by the 72 bytes of an entry.
