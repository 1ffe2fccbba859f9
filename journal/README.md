# Journal

One file for each design decision, with its measurements and failed attempts. An entry describes its own time, and a later one may
supersede it; [the documentation](../docs/README.md) describes the current product. [bugs](bugs/) has the cause and the fix of each bug.

## Consensus and failover

- [Election and failure detection](election.md)
- [A sequencer that is slow but alive](slow-sequencer.md)
- [Commit path and read barrier](commit-path.md)
- [Alternatives on the commit and read paths, on real sockets](commit-path-alternatives.md)
- [The latency of one commit](commit-latency.md)
- [The time of a change under a moderate load](loaded-commits.md)
- [Log store and recovery](log-recovery.md)
- [The time of a transaction](cluster-time.md)
- [One judge of a peer's health](peer-health.md)
- [Requests that slow replies caused](stable-overload.md)
- [Leaving a node that is slow but answers](slow-nodes.md)
- [Small files without the sequencer's link](shared-commands.md)
- [Client failover: probes decide, hedges only help](client-failover.md)
- [Failover must not amplify an overload](read-overload.md)
- [Where the backlog of an overload waits](admission-control.md)
- [Strict reads through read nodes](read-barriers.md)
- [Fewer barriers in one system call](call-barriers.md)
- [Extending leases without a commit](lease-checks.md)
- [Timeouts that count from the last progress](progress-timeouts.md)
- [Large writes in flight that commit in order](staged-writes.md)
- [Creating and deleting trees without waiting](writeback-metadata.md)
- [Who a node is](identity.md)
- [Reading a node that has no quorum](offline-reads.md)

## The tree and apply

- [Applying a diff](btree-diff.md)
- [A tree larger than its page cache](btree-page-io.md)
- [Page layout and page size of the tree](btree-page-layout.md)
- [Freeing the pages of old roots](btree-page-reclamation.md)
- [Deterministic apply and the record schema](deterministic-apply.md)
- [Prefetching the pages of log entries](apply-prefetch.md)
- [CPU time of apply and queries](apply-speed.md)
- [Recursive directory totals](directory-totals.md)
- [Quotas for xattrs and files without a name](orphan-quotas.md)
- [Changes of a file with many links](many-links.md)
- [A queue for blocking locks](lock-queue.md)
- [Deleting a tree on the masters](recursive-delete.md)
- [Keeping past states readable](pins.md)
- [Versions, and what an older build does with newer data](format-versions.md)
- [Resync from several sources](resync.md)
- [Foreground latency while a master returns](resync-latency.md)
- [Case-insensitive directories](case-insensitive-directories.md)

## File data

- [Direct or buffered I/O for chunks](chunk-io.md)
- [Making the chunk store match the chunk table](chunk-backfill-and-reclamation.md)
- [Proving what a node holds](segment-stamps.md)
- [Pipelining a large write](pipelined-writes.md)
- [Streaming writes, and small writes beside them](streaming-writes.md)
- [Pacing bulk connections](bulk-pacing.md)
- [Backfill over a slow link](slow-link-backfill.md)
- [Backfill beside clients](backfill-rate.md)
- [Segment files that follow the stored bytes](segment-reuse.md)
- [Deleting on a full disk](disk-reserve.md)
- [Space and memory under overwriting](space-use.md)
- [A disk cache on clients](client-disk-cache.md)
- [Matching repeated data](matching.md)
- [Transferring only the changed parts of a file](sync-delta.md)

## Slaves and caches

- [Following by polling, and choosing an upstream](change-feed.md)
- [Where a cache keeps its records](cache-records.md)
- [Snapshots and a full disk on a cache](cache-snapshots-and-space.md)
- [Streaming from a warm cache](cache-streaming.md)
- [A cache node under pressure](cache-under-pressure.md)

## Threads and I/O

- [The event loop and the TLS transport](event-loop.md)
- [One event loop per node](one-loop-per-node.md)
- [Several threads on a busy node](execution-thread.md)
- [Threads for writes, io_uring for direct reads](disk-backend.md)
- [The tail of the headline, and background work](background-work.md)
- [The CPU cost of a request](request-path.md)
- [What limits a busy master](busy-master.md)
- [Connections and file descriptors](connection-limits.md)
- [A profile-guided build](optimized-build.md)

## The client

- [One cache for strict and lagging clients](one-client-cache.md)
- [Keeping the lease cache right under the client's own mutations](client-leases.md)
- [Lease scope: names only, or files too](lease-scope.md)
- [One deadline for all open files](lease-deadline.md)
- [Subtree leases, and one check for all leases](subtree-leases.md)
- [Leases on open files](open-file-leases.md)
- [A lease on the renamed files of a changing directory](renamed-files.md)
- [Directories that several strict mounts change](shared-directories.md)
- [One view for a lagging client](lagging-view.md)
- [Open files on a lagging mount](lagging-open-files.md)
- [Claims and windows](claims-and-windows.md)
- [Fetching ahead](fetching-ahead.md)

## The mount

- [One owner of the kernel's caches](kernel-cache-owner.md)
- [Names and attributes in the kernel of a lagging mount](metadata-grants.md)
- [Names and attributes in the kernel of a strict or writable mount](window-grants.md)
- [Writing mapped pages back](mapped-pages.md)
- [Entries that move during a walk](moving-entries.md)
- [Working directories that another mount moves](working-directories.md)
- [Copies that reach the fence late](late-copies.md)
- [Replies that their callers apply late](late-replies.md)
- [Creates outside the directory's lock](deferred-creates.md)
- [Failed writes](failed-writes.md)
- [The pages of programs](program-pages.md)
- [A host fetches unchanged data once](host-data-cache.md)
- [The cost of an upcall](upcall-cost.md)
- [A busy lagging mount](busy-mount.md)
- [Real programs on the mount](posix-conformance.md)
- [lseek(SEEK_END) and the kernel's cached size](mount-cached-size.md)
- [The fence](mount-fence.md)
- [Kernel caching of directory entries](mount-kernel-caching.md)
- [A failed lookup that detaches mounts](mount-lookup-errors.md)
- [Permissions without default_permissions](mount-permissions.md)
- [A rename that the kernel answered by itself](mount-rename-race.md)
- [What the mount asks of the kernel](mount-requests.md)
- [sendfile and splice](mount-splice.md)
- [The mount's supervisor](mount-supervisor.md)
- [The waits of a mount](mount-waits.md)
- [`--writeback`](mount-writeback.md)
- [Samba on several gateways](samba-gateways.md)

## Permissions

- [ACLs, and one copy of the permission rules](acls.md)
- [Descriptors on a credential that forbids root](credential-limits.md)
- [Confining a credential to a directory](confinement.md)
- [Serving only the bytes that a file refers to](sealed-ranges.md)
- [Revoking credentials](credential-revocation.md)

## Commands

- [`sync`](sync.md)
- [How `cp` replaces a file](copy-replacement.md)
- [Backup streams](backup-streams.md)
- [Backups that keep the sharing](shared-backups.md)
- [Pipelines for backup, scrub and cache warm](pipelined-maintenance.md)
- [The pages that snapshots keep](snapshot-pages.md)
- [From changed records to changed paths](snapshot-diff.md)
- [Change summaries](change-summaries.md)
- [What a watch cursor is](watch-cursors.md)
- [Paths of any length in a diff](long-paths.md)
- [Addresses and processes of a local cluster](local-cluster.md)

## Measurements

- [The baseline](baseline.md)
- [The structure of `quorumfs bench`](bench-workload.md)
- [Runs on one machine](performance-runs.md)
- [The headline through mounts](mount-throughput.md)
- [What still limits a strict mount](strict-mount-runs.md)
- [What the rewrite for correctness cost the jobs of users](user-jobs.md)
- [What the fixes of 0.3.0 cost](cost-of-the-fixes.md)
- [What bends at scale](scale.md)
- [Jobs on one machine after barriers and windows](jobs-after-barriers.md)
- [Runs at scale](scale-runs.md)
- [Why 1,800 mounts collapsed in 0.3.0](fleet-collapse.md)
- [The main job at full size: 0.4.0](fleet-runs.md)
- [Overload, slow nodes and publishing on separate machines](fleet-overload-runs.md)
- [The peak on separate machines](peak-on-separate-machines.md)
- [Publishing and fetching on separate machines](publishing-on-separate-machines.md)

## Tests and audits

- [Fault tests with real processes](fault-tests.md)
- [Whether the tests can fail](planted-bugs.md)
- [What the tests exempt](weakened-tests.md)
- [One queue for the system tests](test-queue.md)
- [Independent audit of the promises](promise-audit.md)
- [Audit of the fast paths](fast-path-audit.md)
- [Audit of copies and of the mount's coherence](copies-and-coherence-audit.md)
- [A precompiled header that ccache does not see](precompiled-header.md)
