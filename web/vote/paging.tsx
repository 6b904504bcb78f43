/** How a ballot falls into screens. A short ballot has one. Otherwise motions that follow one another share one, and any other contest has its own. */
import { at, sum } from "../protocol/lists.ts";
import { Action } from "../ui/parts.tsx";
import type { Question } from "./ballot.tsx";
import type { Navigation } from "./place.ts";

/** Two contests with this many options between them take about two screenfuls of a phone. */
const SHORT_BALLOT = 12;

/** A screen's contests, and where it stands among the member's. Positions count the member's own contests, from 0. */
export interface Part {
  readonly questions: readonly Question[];
  /** From 1. */
  readonly number: number;
  readonly total: number;
  /** The positions at which the screens before and after it begin. */
  readonly previous?: number;
  readonly next?: number;
  /** It was opened from the review, and leads straight back to it. */
  readonly changing: boolean;
}

/** Returns the screen that holds a position. To change one contest, a member sees that one alone. */
export function partAt(all: readonly Question[], position: number, changing: boolean): Part {
  const isMotion = (i: number) => all[i]?.contest.rule === "motion";
  const isShort = all.length === 2 && sum(all.map(({ shape }) => shape.options)) <= SHORT_BALLOT;
  const starts = isShort ? [0] : [...all.keys()].filter((i) => !isMotion(i) || !isMotion(i - 1));
  const index = starts.findLastIndex((start) => start <= position);
  const next = starts[index + 1];
  const questions = changing ? [at(all, position)] : all.slice(starts[index], next);
  return { questions, number: index + 1, total: starts.length, previous: starts[index - 1], next, changing };
}

/** The buttons that leave a screen. `mayLeave` is asked before the member goes on. */
export function WayOn({ part, go, mayLeave }: { part: Part; go: Navigation["go"]; mayLeave?: () => boolean }) {
  const { previous, next, changing } = part;
  function goOn() {
    if (mayLeave?.() === false) return;
    if (changing) go({ is: "review" }, "back");
    else go(next === undefined ? { is: "review" } : { is: "contest", index: next });
  }
  const goBack = () => go(previous === undefined ? { is: "start" } : { is: "contest", index: previous }, "back");
  return (
    <>
      {!changing && <Action label="back" onClick={goBack} />}
      <Action label={changing ? "backToReview" : next === undefined ? "toReview" : "next"} primary onClick={goOn} />
    </>
  );
}
