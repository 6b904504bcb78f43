# All the registrars together can vote for members

This is open. A member proves who they are with one code from each registrar, so all the registrars together hold everything that a member does.

It cannot be fixed for members who have no key of their own beforehand. The servers know a member only through what the registrars publish and send. Colluding registrars can run a member's
whole part themselves, with any enrolment or any secret that the member would choose, and no other party's view differs from an honest vote. They could as well add members who do not exist,
since nothing on the record shows the true membership. Only a source of identity outside the election would help, and the brief has none.

One honest registrar is enough to prevent it, and an election can name up to eight. A member who later tries to vote learns that their slot was used.

`TestAllTheRegistrarsTogetherCannotVoteForAMember` casts such a ballot on a running cluster, and is expected to fail.

The review of the third release reported it.

**Checked.** A second reader, who wrote neither the code nor this argument, found no gap. A secret that the member enrols first does not help, since the enrolment itself can rest only on what the registrars sent.
