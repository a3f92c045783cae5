# berths-1: ending very many leases at once runs every node out of memory

**Found by** a tester, as berths-1. It is [fixed](../room-to-end.md), and this is how it stood in 0.5.1. The code before the [limits](k-4.md) has it too.

**Showed.** On nodes with 600 MiB, retiring a source of 1.1 million `until_released` leases or 800,000 claims killed all three, and again at each start. So did a listing that left them out, and a restore with 700,000 leases of an ended source.

**Cause.** Each of those adds one or two records for every lease, in one entry, and lists them all first. No limit weighs that.

**Left to try.** Weigh each lease that holds with the records that would end it, or end them over several entries. There was no time for either. The nodes need more memory to apply the entry.

**Test.** `test/known/zones/full-table.py retire`, which is expected to fail.
