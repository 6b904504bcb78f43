import { sha256 } from "@noble/hashes/sha2.js";
import type { Poll } from "../client/poll.ts";
import type { Told } from "../client/press.ts";
import type { Voter } from "../client/voter.ts";
import { hex } from "../protocol/bytes.ts";
import type { Entry } from "../protocol/entry.ts";

export type Change = Entry<"withdraw"> | Entry<"correct">;

/** Names a change by all that it says, since a club's restore can give its number and its place to another. */
export const nameOf = (change: Change) => hex(sha256(change.body));

/** Returns the changes to a member's own contests, in their language and in the log's order. */
export function changesFor(voter: Voter, { changes }: Poll, language: string): Change[] {
  return changes.ballot.filter(
    (change) =>
      voter.class.contests.includes(change.contest) &&
      (change.kind === "withdraw" || change.language === "" || change.language === language),
  );
}

/** Returns the changes that are not among some stored names. Those of release 5 and earlier hold only until a restore. */
export function changesBeyond(voter: Voter, poll: Poll, language: string, names: readonly string[]): Change[] {
  const oldName = (change: Change) =>
    change.kind === "correct" ? `${change.number}` : `${change.contest}.${change.candidate}`;
  const isNamed = (change: Change) =>
    names.includes(nameOf(change)) || (!poll.history && names.includes(oldName(change)));
  return changesFor(voter, poll, language).filter((change) => !isNamed(change));
}

/** Returns the changes of which a member was not told. Their number alone says nothing after a restore. */
export function unseenChanges(voter: Voter, poll: Poll, { language, changes, names }: Told): Change[] {
  if (names) return changesBeyond(voter, poll, language, names);
  return changesFor(voter, poll, language).slice(poll.history ? 0 : changes);
}

/** Returns those of some names whose changes a club's restore has undone. */
export function undone(poll: Poll, names: readonly string[] = []): string[] {
  if (!poll.history) return [];
  const standing = poll.changes.ballot.map(nameOf);
  return names.filter((name) => name && !standing.includes(name));
}
