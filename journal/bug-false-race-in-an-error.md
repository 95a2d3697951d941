# ThreadSanitizer now and then reported a race that is none

## How it showed

An independent check of CI's steadiness found it. Under ThreadSanitizer, `SecuredEtcd.AdmittingHostsFailsNoRequestOfThoseThatRun` once ended with a data race on the text of an error from etcd.
Any test of that preset could have, if etcd refused one request while another thread was using the connection.

## The cause

The fault lay in how we set up ThreadSanitizer, and not in the system. Whichever thread reads the connection allocates the text, through the C++ library, and ThreadSanitizer takes that for a write.
gRPC then hands the text to the caller through a completion queue, which is ordered by atomic operations in a library that is not instrumented. The function that copies the text is in gRPC's headers, so it is instrumented.
ThreadSanitizer saw the write and the read, and nothing between them, unless the two threads happened to take one lock in the meantime.

## The fix

`tests/tsan/runtime.cc` exempts that one function, `CallOpClientRecvStatus::FinishOp`.

## The test

`ThreadSanitizerTest.IsQuietAboutAnErrorThatAnotherThreadHasReceived` failed in 29 of 30 runs without the fix, and in none of 150 with it.

## What it cost

ThreadSanitizer would no longer report a race between that function and a thread of ours that used a call's status before the call had ended. The system did not change.
