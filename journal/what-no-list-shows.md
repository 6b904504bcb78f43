# What no member list shows

Earlier trials by models found both of these, and both are open.

**One person in two rows** with different names or addresses has two votes. The same rows could be two people, so no program can refuse them without refusing those. The import stops only at rows that share a name and an address.

**Two namesakes** can be swapped between registrars' lists that share no address. The right list and the swapped one then agree equally well with the first registrar's.
To ask about every such namesake was considered and not built: where one registrar has only postal addresses, that is much of a large roll, and the person who confirms has nothing to go by either.

`TestNamesakesAreNotSwappedBetweenListsThatShareNoAddress` is expected to fail.
