# The declaration blamed an outage for every end

The declaration said of the officer's end that issuers or intake nodes were out. From version 7 on, an end also skips the wait for members who began and left, and every rehearsal posts one after its stop. So a poll in which nothing had failed, and everyone had finished, carried a false warning.

The text now says only what the record shows. If the officer had stopped the poll, the replicas reported that no stamp was unused, and every claim has its ballot, then nobody was cut off. Otherwise the warning stays, without naming an outage as a fact.
An end without a stop always warns, since it can have prevented an extension, unless the officer then extended the poll, which undoes it.

A rehearsal could instead wait for the quiet close, but one voter who abandons a credential would add over a minute to every run.
