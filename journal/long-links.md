# Long links

## Problem

The lab had no delay and inherited a 32 MiB receive buffer from its machine, which hid a limit: with Debian's buffers, one connection carries about 250 Mbit/s at 80 ms.
With both corrected, a remote site of one server used 27% of a 1 Gbit link (3.68 floors with 2 GB, measured).

The kernel that we measure on has no netem, so the lab delays frames between two tap devices in user space. Keeping segmentation offload on them makes that cheap: the lab used about half a core in that run.

## Options

| Option | Result |
|---|---|
| `SO_SNDBUF` and `SO_RCVBUF` | Not tried: an unprivileged process is capped at `wmem_max`, 208 KiB by default, which is below what autotuning reaches. |
| More importers per rack | Does nothing for a site of one server. |
| One byte stream striped over several connections | Keeps the order of answers, but a loss on any connection stalls all, and it needs a reassembly buffer. |
| **Whole requests spread over connections** | 1.19 floors for one server and 1.17 for a rack of three, with 3 GB (measured, one run each, before the scheduler's redesign). About 3 s of that is fixed: ramp-up and tail. |

The number of connections follows from the bytes that the scheduler keeps outstanding and from TCP's minimum round trip, so it needs no rate estimate and no ramp of its own.
Filling the first connection before the next keeps congestion windows warm, and leaves nearby peers on one connection.

# The bound

`sweep` judges the scheduler against a bound that knows nothing of it. A linear program over rack-to-rack flows would be tightest, but has 6,400 variables at 80 racks.
The bound instead checks every cut around a set of sites, and whether each rack and set can be fed by its own ports and its inward links. It ignores static routes, headers and delay, so it can only be too low, which counts against the scheduler.
