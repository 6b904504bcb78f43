# A claim that was refused as late can enter the log after an extension

This is open. A tester of the core paused a follower after the last call and extended the poll. Up to 36 claims that every issuer had refused then entered the log, from the copies that the paused replica still held.
Both clients keep the secret, so such a member can vote on the same device. On another they are told that their code was used, and they have been shown no recovery code unless they reviewed the ballot in the command.

A claim names no closing time, so a late copy is a valid claim in the reopened poll, and any issuer or replica that has seen it can post it. Dropping stale submissions would stop the paused replica and not a slow line or a liar.
The whole fix is a claim that is bound to the closing time which its device saw. That changes the entry's format, and makes every claim in flight at an extension start again. It was found too late to be tried.

The command now tells a member who is refused as late to use the same device if the poll is extended. `TestAClaimThatWasRefusedAsLateUsesNoSlot` shows the fault, and is expected to fail.
