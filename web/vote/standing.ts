/** Works out how a member's vote stands, from what the browser has stored and what the board says. */
import { useRef, useState } from "preact/hooks";
import type { Poll } from "../client/poll.ts";
import { LONGEST_GAP_MS } from "../client/casting.ts";
import { Used } from "../client/claiming.ts";
import type { Encryption } from "../client/encryption.ts";
import { Refusal, sleep } from "../client/nodes.ts";
import { onChange } from "../client/tabs.ts";
import type { Saved, Voter } from "../client/voter.ts";
import type { Marks } from "../protocol/marks.ts";
import { useListeners, useTask } from "../ui/watch.ts";

/** While `casting`, `waitMs` is absent until the credential has come. */
export type Standing =
  | { readonly is: "arriving" | "marking" }
  | { readonly is: "casting"; readonly waitMs?: number }
  | { readonly is: "saved"; readonly saved: Saved }
  | { readonly is: "stopped"; readonly error: unknown };

export const isLate = (standing: Standing) =>
  standing.is === "stopped" && standing.error instanceof Refusal && standing.error.reason === "too-late";

/** The standing, and the ways in which a screen can change it. */
export interface Vote {
  readonly voter: Voter;
  readonly standing: Standing;
  readonly mark: (marks: Marks) => void;
  readonly claim: () => Promise<void>;
  readonly cast: (encryption: Encryption) => void;
  /** Asks the board for the member's ballot, and tells whether it has one. */
  readonly lookUp: () => Promise<boolean>;
  readonly stop: (error: unknown) => void;
  /** Works the standing out again. */
  readonly refresh: () => void;
}

/** The standing is worked out again when another tab writes, the member returns, the phase changes or the review opens. */
export function useVote(voter: Voter, phase: Poll["phase"] | undefined, reviewing: boolean): Vote {
  const [standing, setStanding] = useState<Standing>({ is: "arriving" });
  const [refreshes, setRefreshes] = useState(0);
  const casting = useRef(false);
  const refresh = () => setRefreshes((count) => count + 1);
  const redraw = () => setStanding((now) => ({ ...now }));
  /** A result that comes late never takes a receipt off the screen. */
  const show = (next: Standing) => setStanding((now) => (now.is === "saved" ? now : next));

  function stop(error: unknown) {
    if (!casting.current) show({ is: "stopped", error });
  }

  function cast(encryption: Encryption) {
    if (casting.current) return;
    casting.current = true;
    show({ is: "casting" });
    voter
      .cast(encryption, (waitMs) => show({ is: "casting", waitMs }))
      .finally(() => (casting.current = false))
      .then(
        (saved) => show({ is: "saved", saved }),
        (error: unknown) => {
          show({ is: "stopped", error });
          if (error instanceof Used) refresh(); // Another tab may hold the receipt by now.
        },
      );
  }

  async function workOut(signal: AbortSignal) {
    const superseded = () => signal.aborted || casting.current;
    if (superseded()) return;
    await voter.load();
    if (superseded()) return;
    const [saved, confirmed] = [voter.saved(), voter.confirmed()];
    if (saved) {
      show({ is: "saved", saved });
    } else if (confirmed) {
      // A second tab leaves the cast to the one in which Cast was pressed, so that it does not cut the wait short.
      const elsewhere = standing.is === "marking" || standing.is === "casting";
      show({ is: "casting" });
      if (elsewhere) await sleep(2 * LONGEST_GAP_MS, signal);
      cast(confirmed);
    } else {
      redraw();
      await voter.checkSlot(signal);
      // A member whose ballot came too late keeps that news, unless an extension has opened the poll again.
      if (!superseded() && !(isLate(standing) && phase !== "open")) show({ is: "marking" });
    }
  }
  useTask(workOut, stop, [refreshes, phase, reviewing]);
  useListeners((signal) => onChange(refresh, signal), []);

  return {
    voter,
    standing,
    mark(marks) {
      voter.keepMarks(marks).catch(stop);
      redraw();
    },
    claim: () => voter.claim().then(redraw, stop),
    cast,
    async lookUp() {
      const saved = await voter.findBallot();
      if (saved) show({ is: "saved", saved });
      return !!saved;
    },
    stop,
    refresh() {
      setStanding({ is: "arriving" });
      refresh();
    },
  };
}
