# The officers' desk

## The problem

With [standing servers](standing-servers.md) a second election needed no operator, but its officer still needed a terminal, a key folder and a file in TOML. A federation has hundreds of branch secretaries who have none of those. Members also had no place at which to find their elections.

## Choices

**Where the key lives.** A key in the officer's browser would trust the page's host just as much, and would be lost with the laptop. So the desk signs, and people have links. It signs with whatever key its folder has. The secretary's folder is the short way. An appointed key takes a command for each office, and can be revoked without ending the charter. The record names the key's owner and not the person, so the desk notes who did what.

**A cookie, and not the link's secret in each request.** The officer's page sends its secret in a header. That cannot carry a download, or the chair's page, which is another document. The help desk had sessions already, so both now use `server/signin`. The officers' sessions are on disk, by their hashes, since a chair in the hall must not be signed out by a restart. Every request reads the list of people again, so a revocation holds at once.

**The draft is the election file.** A second model of an election, in JSON, would have needed a second set of checks. The desk reuses the officer's editor, in which the text is the only state. That editor trusted its user with the machine: a file may name any path as its logo or spreadsheet, and a mistake in a spreadsheet is quoted back. At the desk every name is therefore rooted in the draft's own folder.

**The charter's rules are among the draft's mistakes.** The desk signs a trial call at each edit, and shows the rule that it breaks. Rules that need a group's state, such as the year's allowance, come only as a refusal.

**A call names the version of the text that the officer read,** since two people may hold one office. Numbers came from the groups' lists alone, so two calls in one second took the same one. The desk now counts its own too.

**The groups are the desk's backup.** It has no journal. Any one group gives an accepted call back with the addresses, so a new desk with the old key takes up every election. That is also how it finds the addresses for an extension: `Gather` needs every group, and a poll is extended just when one is down.

**The public page is each group's,** and not the desk's, so it is up whenever members can vote. A group lists only what all have accepted and the officer has approved, and gives only results that it has checked. The closing time is the replicas' latest word, since the manifest does not know of an extension.

**A withdrawal waits at the desk** until the registrars agree, and is then made. They still agree in a terminal, since their consent is what keeps a stolen desk from changing what ballots mean.

## Left out

Corrections and changes to the roll need the call's folder and a terminal. The desk and the public page are in English only. The desk checks a record in its own process, two at a time. Links cannot be limited in time, and the desk sends no mail.
