# Rush hour on many machines, after the changes to hedges and ballots

## The question

One machine cannot show steal on single hosts, nor links that fill with packets, and [those made the slowest 1%](where-the-time-goes.md).
**On the same hosts and in turn with `32b0f75c`, what is the p99 of rush hour with default settings? What is the longest wait when a site is lost and comes back?
Do 28 gateways carry 100,000 a second with no setting, and what gives way first above that?**

The smallest fleet that answers it is the one that showed those faults: 14 servers, eight load hosts, two archives and a checker, of eight cores each. It grows to 28 load hosts only for the last question.
The scripts are first tried on 13 hosts of two cores.
