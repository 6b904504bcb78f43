# Eight tests failed under the race detector on shared cores

**Found by.** A model that ran `make race` on 387ceafa, on 11 cores that a whole `.ci/run` and other tests also used. The load was over 300.

**How it showed.** Five tests of the board timed out, three of them before their replicas had committed anything. `TestEnvelopes`, `TestALateEnvelopeIsASecond` and `TestHonestReplicasDoNotHandOutAGroupsTags` failed too, each after about three minutes. No race was reported. The registrar's tests were stopped after 17 minutes.

**Cause.** It was probably starvation, but that is not proven. The same packages then passed on cb6038c1 with 28 cores, in a third of the time.

**Fix.** None, and no test was changed.
