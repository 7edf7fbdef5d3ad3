# 4.2 Deleting a member by hand hid its orders, and gave its id away

**Found by** the stress tester and the tester of the operator's tools, both models.

**How it showed.** The table of the member with the highest id was deleted from the venue file. A node that had been down then showed none of that member's 100
confirmed orders, and said that it was caught up. The next `venue add` gave the id to another firm.

**Cause.** Tables of chains are sized by the highest id in the roster, retired ones included. A file with the commands' comments could drop a member without
retiring its id, as in [4.1](4.1-cut-venue-file.md).

**Fix.** A node remembers every id that it has seen, retired ones too, with the name and keys of its holder. It refuses a file that lacks one of those ids, or
in which a holder has both another name and other keys. The second check is for an operator who deletes a table and adds a firm before handing out the file.

I considered having the node retire a missing id by itself. Then a node with a new disk would disagree with all the others, and the file would never be mended.

**Cost.** The file `members` holds names and keys, where it held only ids. The form that release 0.2.0 wrote is still read. The test network now retires
the ids of members that leave.

**Tests.** `a_member_leaves_only_through_retired_ids_and_stays_there` and `an_id_never_goes_to_another_firm` in `crates/config/tests/in_force.rs`.
