# A front that was cut off kept its members

**Who found it.** A tester of whole elections, a model.

**How it showed.** One of a group's ballot fronts lost its route to the replicas, while the other group was down. A member retried on their connection to that front until the poll had closed.

**Cause.** `/alive`, which is all that the balancer asks, stayed `ok` for good once a front had been admitted.

**Fix.** It now fails while the front reaches no healthy replica, or while a claim front does not reach its issuer. The balancer then closes its connections. Having the front close them itself would not do, since the balancer sends newcomers to the front that has fewest.

**Test.** `TestAliveIgnoresHealth`.

**Cost.** In an outage of the whole board, the balancer drops every ballot front, and members connect again afterwards.
