# What no member list shows

Earlier trials by models found both of these.

**One person in two rows** with different names or addresses has two votes. This lies outside the assumptions, since the list is what defines the members, and the security page states it. The same rows could be two people, so no program can refuse them without refusing those. The import stops only at rows that share a name and an address. `TestOnePersonInTwoRowsHasOneVote` is expected to fail.

**Two namesakes** could be swapped between registrars' lists that share no address, and then neither could vote. The right list and the swapped one agree equally well with the first registrar's.
The import now names every such member, and a person must give their number as `--namesakes`. They are asked again only if that member's details change. The slot file also marks postal addresses beside email addresses, so lists that share either kind need no question. That adds 23 bytes and two hashes for each member who has both. Where the lists share neither, the question can name much of a large roll.
`TestNamesakesAreNotSwappedBetweenListsThatShareNoAddress` shows it.
