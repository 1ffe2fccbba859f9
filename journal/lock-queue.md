# A queue for blocking locks

## Problem

A waiter polled with `TestLock` every 1 to 100 ms and then sent `SetLock`. A holder that unlocks and
relocks needs only the `SetLock`, so it wins. With a holder that did so every 100 ms, seven waiters on
another mount had not all been served after 50 rounds, with `flock` and with `fcntl`.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Poll faster | The waiter still needs two round trips against one |
| A queue in each mount | Does not order two mounts |
| Strict FIFO in the replicated state | Adds deadlocks: a holder that extends its range would wait behind a waiter that waits for it |
| The unlock grants the lock to the next waiter | One unlock could touch any number of records, and a session would hold locks that it has not heard of |
| A replicated queue, in which only a waiter that no held lock blocks excludes later requests | Chosen. That waiter depends on no program, only on its daemon's next poll, so it adds no deadlock |

A waiter is a lock record with a wait ID, so session expiry and the limit per inode cover it with no
further code. A wait still costs two transactions.

## Cost

A free lock is idle until the first waiter polls. So `TestLock` returns the number of earlier waiters,
and when that changes the interval restarts at 1 ms for each of them. The total poll rate of a moving
queue then grows with the logarithm of its length, plus the 100 ms polls of the waiters far behind.
Each poll reads all the locks of the inode. Hand-off throughput and queues of more than eight waiters
have not been measured.

If the first waiter's daemon is dead, the lock stays idle until its session expires, as if it had died
just after acquiring it.
