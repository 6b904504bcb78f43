/** Works out how a member's vote stands, from what the browser has stored and what the board says. */
import { useRef, useState } from "preact/hooks";
import type { Poll } from "../client/poll.ts";
import { LONGEST_GAP_MS } from "../client/casting.ts";
import { Used } from "../client/claiming.ts";
import type { Encryption } from "../client/encryption.ts";
import { persist, Refusal, sleep } from "../client/nodes.ts";
import { onChange } from "../client/tabs.ts";
import type { Saved, Voter } from "../client/voter.ts";
import type { Marks } from "../protocol/marks.ts";
import type { LivePoll } from "../ui/poll.ts";
import { useListeners, useTask } from "../ui/watch.ts";

/** While `casting`, `waitMs` is absent until the credential has come. */
export type Standing =
  | { readonly is: "arriving" | "marking" }
  | { readonly is: "casting"; readonly waitMs?: number }
  | { readonly is: "saved"; readonly saved: Saved }
  | { readonly is: "stopped"; readonly error: unknown };

/** Tells whether it is too late for a member to cast. */
export const isOver = (voter: Voter, poll?: Poll) =>
  poll?.phase === "closed" || (poll?.phase === "closing" && !voter.claimed);

export const isLate = (standing: Standing) =>
  standing.is === "stopped" && standing.error instanceof Refusal && standing.error.reason === "too-late";

/** The standing, and the ways in which a screen can change it. */
export interface Vote {
  readonly voter: Voter;
  readonly standing: Standing;
  readonly mark: (marks: Marks) => void;
  readonly claim: () => Promise<void>;
  /** Asks how the poll stands, and casts if the ballot is `unchanged` by that. Otherwise it goes back to marking. */
  readonly cast: (encryption: Encryption, unchanged: (now: Poll) => boolean) => void;
  /** Asks the board for the member's ballot, and tells whether it has one. */
  readonly lookUp: () => Promise<boolean>;
  readonly stop: (error: unknown) => void;
  /** Works the standing out again. */
  readonly refresh: () => void;
}

/** The standing is worked out again when another tab writes, the member returns or the phase changes. */
export function useVote(voter: Voter, { poll, ask }: LivePoll, reviewing: boolean): Vote {
  const phase = poll?.phase ?? "open";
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

  /** An encryption that an earlier visit confirmed may have been sent, so it goes again whatever has changed. */
  async function send(encryption: Encryption, unchanged?: (now: Poll) => boolean): Promise<Standing> {
    let asked = -Infinity;
    if (unchanged) {
      const now = await persist(() => ask(voter.signal, "two"), voter.signal);
      if (isOver(voter, now)) throw new Refusal("too-late");
      if (!unchanged(now)) return { is: "marking" };
      // In the grace period a wait could miss the close, and every page asks so often that asking shows nothing.
      if (now.phase !== "closing") asked = performance.now();
    }
    return { is: "saved", saved: await voter.cast(encryption, asked, (waitMs) => show({ is: "casting", waitMs })) };
  }

  function cast(encryption: Encryption, unchanged?: (now: Poll) => boolean) {
    if (casting.current) return;
    casting.current = true;
    show({ is: "casting" });
    send(encryption, unchanged)
      .finally(() => (casting.current = false))
      .then(show, (error: unknown) => {
        show({ is: "stopped", error });
        if (error instanceof Used) refresh(); // Another tab may hold the receipt by now.
      });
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
  useTask(workOut, stop, [refreshes, phase]);
  // Cast asks again, and waits for the answer, so a failure here holds nobody up.
  useTask(
    async (signal) => {
      if (reviewing) await ask(signal, "issuer");
    },
    console.warn,
    [reviewing],
  );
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
