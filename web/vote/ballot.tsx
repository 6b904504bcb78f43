/** A member's ballot as it now stands: their own class's contests, without the candidates who have withdrawn. */
import { useLayoutEffect } from "preact/hooks";
import type { Poll } from "../client/poll.ts";
import type { Voter } from "../client/voter.ts";
import { at } from "../protocol/lists.ts";
import type { Contest } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";
import { Notice } from "../ui/parts.tsx";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import type { Place } from "./place.ts";
import type { Vote } from "./standing.ts";

/** What each screen of the ballot is given. */
export interface BallotProps {
  vote: Vote;
  poll: Poll;
  go: (place: Place) => void;
}

/** One contest on a member's ballot. Options are numbered from 1. */
export interface Question {
  readonly contest: Contest;
  /** The contest's index in the manifest. */
  readonly index: number;
  readonly marked: readonly number[];
  readonly withdrawn: readonly number[];
  /** Those whom the member had marked before they withdrew. */
  readonly dropped: readonly number[];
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
      dropped: stored.filter((option) => withdrawn.includes(option)),
    };
  });
  return { questions: voter.class.contests.map((index) => at(all, index)), marks: all.map(({ marked }) => marked) };
}

/** Returns the options that are still on offer, in the order to show them. */
export function offered(voter: Voter, { index, withdrawn }: Question): number[] {
  return voter.order(index).filter((option) => !withdrawn.includes(option));
}

/** Tells a member whom a withdrawal has taken out of their marks. */
export function Dropped({ questions }: { questions: readonly Question[] }) {
  const { t, list, option: optionName } = useText();
  const names = questions.flatMap(({ contest, dropped }) => dropped.map((option) => optionName(contest, option).text));
  // A withdrawal moves the rows under the member's finger.
  useLayoutEffect(guardTaps, [questions.flatMap(({ withdrawn }) => withdrawn).length]);
  return (
    <div role="status">{names.length > 0 && <Notice tone="warn">{t("dropped", { names: list(names) })}</Notice>}</div>
  );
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
