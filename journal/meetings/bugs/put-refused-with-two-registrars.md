# Half of all rounds could not be put

With two registrars, the board often refused the chair's approval as one for another roll. The first tests had one registrar, and a run in a real browser found it.

The chair repeated the meeting's approval, which hashes the registrars' entries in the log's order. The replicas copied those entries into the round side by side, so their order varied.

Copying them in order hid the fault, but any party could still have posted them in another order, and so blocked every round. The chair now approves the round's own roll. That is safe, since the round's manifest already names each registrar's blob.
