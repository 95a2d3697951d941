# `events --follow` showed nothing after etcd was restored

**How it showed.** A follower ran while etcd was restored from a snapshot. It went on running, and showed none of the later events. An independent tester of the clients and metrics found it.

**Cause.** An event's key begins with etcd's revision, and a follower read only keys after its last one. After a restore new events have lower keys, until the revision has caught up.

**Fix.** A follower reads its last key again with each look. If that has gone, it reads the events since a minute before that one was recorded, and leaves out those that it has shown (`EventReader::find_place_again`).

**Test.** `Events.AFollowerGoesOnAfterEtcdIsRestored`.

**Cost.** Each look reads one more key.
