/** A member's visit. It works out where they were, and moves them from screen to screen. */
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Board, Poll } from "../client/board.ts";
import type { Encryption } from "../client/encryption.ts";
import { persist, Refusal, sleep } from "../client/nodes.ts";
import { Voter, type Saved } from "../client/voter.ts";
import type { Code } from "../protocol/code.ts";
import type { Marks } from "../protocol/marks.ts";
import { Busy, Icon, Notice, useTask } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { ContestScreen } from "./contest.tsx";
import { Early, EarlyClaim } from "./early.tsx";
import { Casting, SavedScreen } from "./saved.tsx";
import { Review } from "./review.tsx";
import { Closed, Stopped } from "./stopped.tsx";

/** How often a member who is early asks whether the poll has opened. */
const OPENING_CHECK_MS = 5000;

type Stage =
  | { readonly is: "arriving" | "review" | "casting" | "closed" }
  | { readonly is: "early"; readonly poll: Poll }
  | { readonly is: "marking"; readonly contest: number; readonly resumed?: boolean }
  | { readonly is: "saved"; readonly saved: Saved }
  | { readonly is: "stopped"; readonly error: unknown };

interface VisitProps {
  board: Board;
  codes: readonly Code[];
  onLeave: (forgotten: boolean) => void;
}

export function Visit({ board, codes, onLeave }: VisitProps) {
  const { t } = useText();
  const { contests } = board.election.manifest;
  const life = useMemo(() => new AbortController(), []);
  useLayoutEffect(() => () => life.abort(), []);
  const voter = useMemo(() => new Voter(board, codes, life.signal), []);
  const [stage, setStage] = useState<Stage>({ is: "arriving" });
  const [arrivals, setArrivals] = useState(0);
  const [claimed, setClaimed] = useState(false);
  const [marks, setMarks] = useState<Marks>(contests.map(() => []));

  const stop = (error: unknown) => setStage({ is: "stopped", error });
  const mark = (contest: number) => setStage(contest < contests.length ? { is: "marking", contest } : { is: "review" });

  async function cast(ballot: Promise<Uint8Array> | Uint8Array) {
    setStage({ is: "casting" });
    setStage({ is: "saved", saved: await voter.cast(await ballot) });
  }

  async function arrive(signal: AbortSignal) {
    setStage({ is: "arriving" });
    const saved = await voter.saved();
    if (saved) {
      setStage({ is: "saved", saved });
      return;
    }
    const pending = await voter.pending();
    if (pending) return cast(pending);

    await voter.loadOrder();
    const readPoll = () => persist(() => board.poll(signal), signal);
    const [hasClaimed, first] = await Promise.all([voter.hasClaimed(), readPoll()]);
    setClaimed(hasClaimed);
    let poll = first;
    if (poll.phase === "early") setStage({ is: "early", poll });
    for (; poll.phase === "early"; poll = await readPoll()) await sleep(OPENING_CHECK_MS, signal);
    if (poll.phase === "closed" || (poll.phase === "closing" && !hasClaimed)) {
      setStage({ is: "closed" });
      return;
    }

    const draft = await voter.draft();
    if (draft) setMarks(draft);
    // Go on at the first contest with no marks, but never straight to the review, which claims.
    const unmarked = draft?.findIndex((each) => each.length === 0) ?? 0;
    if (unmarked < 0 && hasClaimed) {
      mark(contests.length);
      return;
    }
    setStage({ is: "marking", contest: unmarked < 0 ? contests.length - 1 : unmarked, resumed: !!draft });
  }
  useTask(arrive, stop, [arrivals]);

  function change(contest: number, marked: readonly number[]) {
    const next = marks.map((each, i) => (i === contest ? marked : each));
    setMarks(next);
    voter.keepDraft(next).catch(stop);
  }

  async function claim() {
    await voter.claim();
    setClaimed(true);
  }

  function screen() {
    switch (stage.is) {
      case "arriving":
        return (
          <div class="stack narrow">
            <h1 class="unseen">{t("welcomeTitle")}</h1>
            <Busy label="checking" />
          </div>
        );
      case "early":
        return (
          <Early voter={voter} poll={stage.poll}>
            <EarlyClaim voter={voter} claimed={claimed} claim={claim} onError={stop} />
          </Early>
        );
      case "marking":
        return (
          <ContestScreen
            key={stage.contest}
            voter={voter}
            index={stage.contest}
            marked={marks[stage.contest] ?? []}
            onChange={(marked) => change(stage.contest, marked)}
            onGo={mark}
            before={stage.resumed && <Notice tone="info">{t("resumed")}</Notice>}
            after={stage.contest === 0 && <EarlyClaim voter={voter} claimed={claimed} claim={claim} onError={stop} />}
          />
        );
      case "review":
        return (
          <Review
            voter={voter}
            marks={marks}
            claim={claim}
            onChange={mark}
            onCast={(encryption: Encryption) => void cast(voter.seal(encryption)).catch(stop)}
            onError={stop}
          />
        );
      case "casting":
        return <Casting />;
      case "saved":
        return (
          <SavedScreen
            board={board}
            saved={stage.saved}
            onForget={() => void voter.forget().then(() => onLeave(true), stop)}
          />
        );
      case "closed":
        return <Closed board={board} text="closedText" />;
      case "stopped":
        if (stage.error instanceof Refusal && stage.error.reason === "too-late")
          return <Closed board={board} text="lateText" />;
        return <Stopped voter={voter} error={stage.error} onRetry={() => setArrivals(arrivals + 1)} />;
    }
  }

  return (
    <div class="stack">
      {screen()}
      <div
        class={stage.is === "marking" && contests[stage.contest]?.rule === "scottish-stv" ? "leave" : "leave narrow"}
      >
        <button class="link" onClick={() => onLeave(false)}>
          <Icon name="lock" /> {t("leave")}
        </button>
      </div>
    </div>
  );
}
