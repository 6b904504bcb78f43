# A member was called late just after an extension

**How it showed.** The judge's `reopen` extends a poll after its last call. In one run, a member began 21 ms after `officer extend` had said that the poll was extended, and all five issuers refused them as late. Nothing was lost, and a second try would have passed.

**The cause.** The command returned with the replicas' receipt. The issuers read the log a moment later.

**The fix.** The command and the desk now ask each issuer's door about the new closing time, which an issuer answers once it has read that far, or after a second. A silent issuer delays the command by 3 s. `TestAnExtensionWaitsForEveryIssuer` fails without that.

| option | why not |
| --- | --- |
| An issuer reads the log afresh before each refusal. | A crowd of latecomers would then take the places of those who were in time. |
| The judge allows some slack. | The officer's word would still come before it was true. |

A member who sees the extension in the public log, before the command has returned, can still be refused once.
