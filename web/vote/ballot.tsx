/** A member's ballot as it now stands: their own class's contests, without the candidates who have withdrawn. */
import type { Poll } from "../client/poll.ts";
import type { Voter } from "../client/voter.ts";
import { at } from "../protocol/lists.ts";
import type { Contest } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";
import { Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import type { Navigation } from "./place.ts";
import type { Vote } from "./standing.ts";

/** What each screen of the ballot is given. */
export interface BallotProps {
  vote: Vote;
  poll: Poll;
  go: Navigation["go"];
}

/** One contest on a member's ballot. Options are numbered from 1. */
export interface Question {
  readonly contest: Contest;
  /** The contest's index in the manifest. */
  readonly index: number;
  readonly marked: readonly number[];
  readonly withdrawn: readonly number[];
}

/** Returns the member's contests, and the marks to encrypt, which are indexed as the manifest's contests are. */
export function ballotOf(voter: Voter, { changes }: Poll): { questions: Question[]; marks: Marks } {
  const all = voter.marks().map((stored, index): Question => {
    const withdrawn = changes.withdrawn(index);
    return {
      contest: at(voter.election.manifest.contests, index),
      index,
      marked: stored.filter((option) => !withdrawn.includes(option)),
      withdrawn,
    };
  });
  return { questions: voter.class.contests.map((index) => at(all, index)), marks: all.map(({ marked }) => marked) };
}

/** Returns the options that are still on offer, in the order to show them. */
export function offered(voter: Voter, { index, withdrawn }: Question): number[] {
  return voter.order(index).filter((option) => !withdrawn.includes(option));
}

/** Says what is special about the member's class: that their vote has a weight, or may not be secret. */
export function ClassNotices({ voter }: { voter: Voter }) {
  const { t } = useText();
  const { weight, openVotes } = voter.class;
  return (
    <>
      {weight > 1 && <Notice tone="info">{t("weighted", { n: weight })}</Notice>}
      {openVotes && (
        <Notice tone="warn" title={t("openVotesTitle")}>
          {t("openVotesText")}
        </Notice>
      )}
    </>
  );
}
