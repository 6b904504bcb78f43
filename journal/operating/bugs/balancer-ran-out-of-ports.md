# The shipped balancer ran out of ports

**Found by** a tester of the connectors, a model. Each closed connection to a front held a port for 60 s, which allows 470 members a second.

**Cause.** HAProxy closes first when a member leaves, so its side waits.

**Fix.** `option nolinger` on the fronts' side resets those connections. HAProxy's manual warns against that option, because of cut-off answers and lost resets. On this side the member has already gone, and a front closes an idle connection itself. The tester proposed `net.ipv4.tcp_tw_reuse`, but that is a second file which an operator can forget.

**Test.** A new step of `TestBalancer`, which failed before. The tester's script now has 9,180 connections served and none refused, with 7,058 ports.
