/** A member's ballot as it now stands: their own class's contests, without the candidates who have withdrawn. */
import type { ComponentChildren } from "preact";
import type { Poll } from "../client/poll.ts";
import type { Voter } from "../client/voter.ts";
import { at } from "../protocol/lists.ts";
import type { Contest, Election } from "../protocol/manifest.ts";
import { candidatesIn, isShort, leastMarks, type Marks, type Shape } from "../protocol/marks.ts";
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

/** As much of a voter as it takes to mark a ballot. */
export interface Marker extends Pick<Voter, "class" | "marks" | "order"> {
  readonly election: Pick<Election, "manifest" | "shapes">;
}

/** The screens on which a ballot is marked need no more than this, so the officer's page can show them for a draft. */
export interface Sheet {
  vote: { readonly voter: Marker; readonly mark: Vote["mark"] };
  poll: Pick<Poll, "phase" | "deadline" | "stopped" | "changes">;
  go: Navigation["go"];
  /** A warning that stands above the options. */
  children?: ComponentChildren;
}

/** One contest on a member's ballot. Options are numbered from 1. */
export interface Question {
  readonly contest: Contest;
  readonly shape: Shape;
  /** The contest's index in the manifest. */
  readonly index: number;
  readonly marked: readonly number[];
  readonly withdrawn: readonly number[];
}

/** Returns the member's contests, and the marks to encrypt, which are indexed as the manifest's contests are. */
export function ballotOf(voter: Marker, { changes }: Pick<Poll, "changes">): { questions: Question[]; marks: Marks } {
  const marks = [...voter.marks()];
  const questions = voter.class.contests.map((index): Question => {
    const withdrawn = changes.withdrawn(index);
    const marked = (marks[index] = at(marks, index).filter((option) => !withdrawn.includes(option)));
    return {
      contest: at(voter.election.manifest.contests, index),
      shape: at(voter.election.shapes, index),
      index,
      marked,
      withdrawn,
    };
  });
  return { questions, marks };
}

/** Returns the options that are still on offer, in the order to show them. "Re-open nominations" is always last. */
export function offered(voter: Marker, { index, shape, withdrawn }: Question): number[] {
  const candidates = voter.order(index).filter((each) => each <= candidatesIn(shape) && !withdrawn.includes(each));
  return shape.reopen ? [...candidates, shape.options] : candidates;
}

/** Returns the member's marks, with those of one contest replaced. */
export function withMarks(voter: Marker, { index }: Question, marked: readonly number[]): Marks {
  return voter.marks().map((each, i) => (i === index ? marked : each));
}

export const hasTooFew = ({ shape, marked, withdrawn }: Question) => isShort(shape, marked, withdrawn.length);

/** Names each contest that has too few marks. No such ballot is cast, since that contest would be spoiled. */
export function TooFew({ questions }: { questions: readonly Question[] }) {
  const { t, wording } = useText();
  return (
    <Notice tone="bad">
      {questions.filter(hasTooFew).map(({ contest, shape, withdrawn }) => (
        <p key={contest.id}>
          {t("tooFew", { name: wording({ contest }).text })}{" "}
          {t("leastMarks", { n: leastMarks(shape, withdrawn.length) })}
        </p>
      ))}
    </Notice>
  );
}

/** Says what is special about the member's class: that their vote has a weight, or may not be secret. */
export function ClassNotices({ voter }: { voter: Marker }) {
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
