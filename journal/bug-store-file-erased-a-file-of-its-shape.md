# `--store-file` erased a file of a store's shape

An independent check of earlier fixes found it.

**How it showed.** A page of zeros and 1 MiB of data were emptied.

**Cause.** The shape was the only mark.

**Fix.** A store gets an extended attribute. Without it, a file with data is emptied only if it has the size of the present cap, as one of 0.1.0 has, or if its file system keeps no attributes.

**Cost.** A store of 0.1.0 must be removed if the cap changes at the upgrade.

**Test.** `StoreFile.AnyOtherFileIsLeftWhole`.
