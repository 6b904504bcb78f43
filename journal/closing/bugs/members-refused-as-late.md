# Members who came in time were refused as late

With two issuers that stalled and said that they were well, 12 of 60 members who claimed 0.2 s before the closing time were refused. The last call waited 2 s unless a probe had failed, and a device asks its third issuer after 3 s.
In the judge's `last-outage-quiet`, a member whose own host stayed down after an outage was refused too. The last call waited 15 s, and a member who tries a link every 12 s needs up to 36.

The timetable's waits had been chosen apart from the clients' schedule, and one depended on seeing a failure that a node can hide. All now come from that schedule, in `internal/util/hedge/schedule.go`.
The last call always waits 15 s, which [later became 30](a-visit-outlasted-the-wait.md), so the replicas' record of which host failed when is gone. After an outage it waits until every device has been back, and 42 s if the replicas themselves were out.
That longer wait is not made after a mere change of leader, in which the hosts go on serving the page.

`TestAMemberWhoCameInTimeOutlastsTwoIssuersThatStall`, `TestMembersGetTimeForTheirLinksAfterAnOutage` and `TestTimetable` show it, and `TestThePageKeepsTheSameSchedule` ties the page to the same numbers.
The expected times in the timetable's tests moved with the waits, and each is still asserted to the second.

The cost: every last call by the clock comes 13 s later, and takes claims for that time. After an outage, a poll whose grace period is under 68 s stays open for up to that long.
