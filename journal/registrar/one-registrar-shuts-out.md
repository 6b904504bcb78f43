# One registrar can keep a member from voting

This is open. A member needs every registrar's code, so one registrar can withhold its own, or replace it and send the new one to nobody. A replacement is on the record, and the member knows that they have no receipt.

It is the other side of "one honest registrar is enough". If the codes of all but registrar R let a member vote, then all but R can vote for that member, though R is honest. With two registrars, each
could then do so alone. So no rule has both properties. With three or more, asking for a majority of the codes would stop any one registrar from doing either, at the price of letting a majority forge votes.

We kept the rule. A forged vote voids the election and may never be noticed, while a member who is shut out knows it, and can complain before the close.

`TestOneRegistrarCannotShutAMemberOut` shows it on a running cluster, and is expected to fail.

The review of the third release reported it.

**Checked.** A second reader, who wrote neither the code nor this argument, found no gap. The servers cannot tell a registrar who withholds a code from other registrars who falsely say that it has.
To make a replacement need every registrar would pass the test and mend nothing, since the same registrar can send a wrong code to begin with.
